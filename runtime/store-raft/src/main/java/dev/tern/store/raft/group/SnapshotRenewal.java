package dev.tern.store.raft.group;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import dev.tern.api.spi.Input;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.log.DurableFolders;
import dev.tern.store.raft.group.log.SegmentLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a snapshot whose files are damaged beyond their parity with one of the replica's own
 * machine. It blocks, and runs before JRaft does. The damaged snapshot is left as it is until the
 * new one has been verified, and after a crash at any step it can be done again.
 */
final class SnapshotRenewal {
  private final Path snapshots;
  private final SnapshotRepair repair;
  private final SegmentLog log;
  private final ReplicatedStateMachine machine;

  SnapshotRenewal(
      Path snapshots, SnapshotRepair repair, SegmentLog log, ReplicatedStateMachine machine) {
    this.snapshots = snapshots;
    this.repair = repair;
    this.log = log;
    this.machine = machine;
  }

  /** Throws unless the machine is sound, and it and the log have all that the snapshot had. */
  SnapshotManifest replace(SnapshotManifest damaged) throws IOException {
    LogPosition at = damaged.position();
    if (damaged.reachIndex() > at.index()
        && !log.holds(new LogPosition(at.term(), damaged.reachIndex()))) {
      throw new CorruptData("the snapshot may hold entries that the log lacks");
    }
    SnapshotMeta meta = metaAt(Math.max(at.index(), machine.appliedIndex()), damaged.meta());
    applyUpTo(at.index());
    Path staged = snapshots.resolve("temp");
    DurableFolders.delete(staged);
    SnapshotManifest renewed = save(meta, Files.createDirectory(staged));
    Path folder = SnapshotManifest.folder(snapshots, renewed.position().index());
    if (Files.exists(folder)) {
      // The folder never lacks a manifest, for the log would then carry on from nothing.
      DurableFolders.delete(SnapshotManifest.machineFiles(folder));
      Files.move(
          SnapshotManifest.machineFiles(staged),
          SnapshotManifest.machineFiles(folder),
          ATOMIC_MOVE);
      Files.move(SnapshotManifest.manifest(staged), SnapshotManifest.manifest(folder), ATOMIC_MOVE);
      renewed.writeListing(folder);
      DurableFolders.sync(folder);
      DurableFolders.delete(staged);
    } else {
      Files.move(staged, folder, ATOMIC_MOVE);
    }
    DurableFolders.sync(snapshots);
    return renewed;
  }

  /** The term and the members at an entry that is not before the snapshot. */
  private SnapshotMeta metaAt(long index, SnapshotMeta earlier) throws CorruptData {
    SnapshotMeta.Builder meta = earlier.toBuilder();
    for (long next = earlier.getLastIncludedIndex() + 1; next <= index; next++) {
      LogEntry entry = entry(next);
      meta.setLastIncludedIndex(next).setLastIncludedTerm(entry.getId().getTerm());
      if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
        meta.clearPeers().addAllPeers(names(entry.getPeers()));
        meta.clearOldPeers().addAllOldPeers(names(entry.getOldPeers()));
      }
    }
    return meta.build();
  }

  /** Only entries that a snapshot stood for are known to be committed. */
  private void applyUpTo(long index) throws IOException {
    for (long next = machine.appliedIndex() + 1; next <= index; next++) {
      LogEntry entry = entry(next);
      if (entry.getType() == EntryType.ENTRY_TYPE_DATA) {
        ByteBuffer data = entry.getData();
        machine.apply(
            next,
            entry.getId().getTerm(),
            new Input(data.array(), data.arrayOffset() + data.position(), data.remaining()));
      }
    }
    machine.endBatch();
  }

  private SnapshotManifest save(SnapshotMeta meta, Path folder) throws IOException {
    Path files = SnapshotManifest.machineFiles(folder);
    machine.save(files);
    Map<String, Integer> checksums = new HashMap<>();
    long bytes = 0;
    for (Path file : DurableFolders.list(files)) {
      DurableFolders.sync(file);
      checksums.put(file.getFileName().toString(), repair.protect(file));
      machine.verify(file); // The machine may share the very file that is damaged.
      bytes += Files.size(file);
    }
    DurableFolders.sync(files);
    SnapshotManifest snapshot =
        new SnapshotManifest(meta, checksums, bytes, meta.getLastIncludedIndex());
    snapshot.writeManifest(folder, repair);
    snapshot.writeListing(folder);
    DurableFolders.sync(folder);
    return snapshot;
  }

  private LogEntry entry(long index) throws CorruptData {
    if (log.getEntry(index) instanceof LogEntry entry) {
      return entry;
    }
    throw new CorruptData("the log lacks entry " + index);
  }

  private static List<String> names(@Nullable List<PeerId> peers) {
    return peers == null ? List.of() : peers.stream().map(PeerId::toString).toList();
  }
}
