package dev.tern.store.raft.group;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.store.raft.group.guard.GroupMembers;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.jraft.PeerIds;
import dev.tern.store.raft.group.log.BackgroundJobs;
import dev.tern.store.raft.group.log.DurableFolders;
import dev.tern.store.raft.group.scrub.UncachedFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot's manifest, which adds the checksums that JRaft's snapshots lack.
 *
 * @param checksums of the machine's files, by name
 * @param bytes their size together
 * @param reachIndex the machine is saved while entries are applied, so it may hold those up to this
 *     one too. They are all of the snapshot's term, and none changes the members.
 */
record SnapshotManifest(
    SnapshotMeta meta,
    Map<String, Integer> checksums,
    long bytes,
    long reachIndex,
    GroupMembers roster) {
  private static final String PREFIX = "snapshot_";
  private static final String MANIFEST = "manifest";
  private static final String LISTING = "__raft_snapshot_meta";
  private static final String FILES = "machine";

  /**
   * A folded file is not in the page cache until its checksum is taken, which also serves the reads
   * after a failover. Reading a fold's files back to back held up the disk's fsyncs for 10 ms.
   */
  private static final long REST_NANOS_A_BYTE = 10;

  private static final long LONGEST_REST_NANOS = 40_000_000;

  SnapshotManifest(SnapshotMeta meta, Map<String, Integer> checksums, long bytes, long reachIndex) {
    this(
        meta,
        checksums,
        bytes,
        reachIndex,
        new GroupMembers(addresses(meta.getPeersList()), addresses(meta.getOldPeersList())));
  }

  static Path folder(Path snapshots, long index) {
    return snapshots.resolve(PREFIX + index);
  }

  static Path machineFiles(Path folder) {
    return folder.resolve(FILES);
  }

  static Path manifest(Path folder) {
    return folder.resolve(MANIFEST);
  }

  static long indexOf(Path folder) {
    return Long.parseLong(folder.getFileName().toString().substring(PREFIX.length()));
  }

  /** A position that the newest snapshot is sure to reach, however damaged it is. */
  static LogPosition furthest(Path snapshots) throws IOException {
    long index = newestIndex(snapshots);
    try {
      return index == 0 ? LogPosition.NONE : read(folder(snapshots, index)).position();
    } catch (CorruptData e) {
      return new LogPosition(1, index);
    }
  }

  /** Of the snapshot that JRaft will start from, or 0. */
  static long newestIndex(Path snapshots) throws IOException {
    long newest = 0;
    for (Path path : DurableFolders.list(snapshots)) {
      String name = path.getFileName().toString();
      if (name.matches(PREFIX + "[0-9]{1,18}")) {
        newest = Math.max(newest, Long.parseLong(name.substring(PREFIX.length())));
      }
    }
    return newest;
  }

  /**
   * Has the machine write a snapshot, and makes it durable.
   *
   * @param reachIndex asked as soon as the machine has written
   */
  static SnapshotManifest save(
      ReplicatedStateMachine machine,
      LongSupplier reachIndex,
      SnapshotWriter writer,
      Path folder,
      @Nullable SnapshotManifest previous,
      SnapshotRepair repair,
      BackgroundJobs background)
      throws IOException {
    repair.keepOnly(previous);
    machine.save(machineFiles(folder));
    long reached = reachIndex.getAsLong();
    Map<String, Integer> checksums = new HashMap<>();
    long bytes = 0;
    for (Path file : DurableFolders.list(machineFiles(folder))) {
      String name = file.getFileName().toString();
      Integer known = previous == null ? null : previous.checksumIfShared(folder, name);
      if (known == null) {
        DurableFolders.sync(file);
        background.rest(Math.min(Files.size(file) * REST_NANOS_A_BYTE, LONGEST_REST_NANOS));
        known = repair.protect(file);
        // It may have been damaged before its checksum was taken. The older snapshot and the log,
        // from which it can be made again, are about to be deleted on the strength of it.
        machine.verify(file);
      }
      checksums.put(name, known);
      bytes += Files.size(file);
      writer.addFile(FILES + "/" + name);
    }
    DurableFolders.sync(machineFiles(folder));
    SnapshotManifest snapshot =
        new SnapshotManifest(writer.getCurrentMeta(), checksums, bytes, reached);
    snapshot.writeManifest(folder, repair);
    writer.addFile(MANIFEST);
    if (previous != null) {
      Path oldFiles = machineFiles(folder.resolveSibling(PREFIX + previous.position().index()));
      PacedFileDeleter.prolong(
          previous.checksums.keySet().stream()
              .filter(name -> !checksums.containsKey(name))
              .map(oldFiles::resolve)
              .toList());
    }
    return snapshot;
  }

  /**
   * Durably makes a snapshot of the same files, at the later entry that they have turned out to end
   * with. JRaft deletes this one when it starts, and its own folder for unfinished ones too.
   */
  SnapshotManifest advanceTo(long index, Path snapshots, SnapshotRepair repair) throws IOException {
    SnapshotManifest later =
        new SnapshotManifest(
            meta.toBuilder().setLastIncludedIndex(index).build(), checksums, bytes, index);
    Path staged = snapshots.resolve("temp");
    DurableFolders.delete(staged);
    Path files = Files.createDirectories(machineFiles(staged));
    for (String name : checksums.keySet()) {
      Path file = machineFiles(folder(snapshots, position().index())).resolve(name);
      Files.createLink(files.resolve(name), file);
    }
    DurableFolders.sync(files);
    later.writeManifest(staged, repair);
    later.writeListing(staged);
    DurableFolders.sync(staged);
    Files.move(staged, folder(snapshots, index), StandardCopyOption.ATOMIC_MOVE);
    DurableFolders.sync(snapshots);
    return later;
  }

  void writeManifest(Path folder, SnapshotRepair repair) throws IOException {
    byte[] manifest = ChecksummedBytes.write(new Output(), this::write).toBytes();
    DurableFolders.sync(Files.write(manifest(folder), manifest));
    repair.protectManifest(this, manifest);
  }

  /** A file hard-linked into both snapshots need not be read again. */
  private @Nullable Integer checksumIfShared(Path newFolder, String name) throws IOException {
    Path ownFile =
        machineFiles(newFolder.resolveSibling(PREFIX + position().index())).resolve(name);
    boolean shared =
        Files.exists(ownFile) && Files.isSameFile(ownFile, machineFiles(newFolder).resolve(name));
    return shared ? checksums.get(name) : null;
  }

  private void write(Output out) {
    out.writeBytes(meta.toByteArray()).writeVarLong(checksums.size());
    checksums.forEach((name, checksum) -> out.writeString(name).writeInt(checksum));
    out.writeVarLong(bytes).writeVarLong(reachIndex);
  }

  /** A manifest, or null if it is damaged. */
  static @Nullable SnapshotManifest parse(byte[] manifest) {
    try {
      Input in = ChecksummedBytes.open(new Input(manifest));
      SnapshotMeta meta = SnapshotMeta.parseFrom(in.readBytes());
      Map<String, Integer> checksums = new HashMap<>();
      for (int left = in.readCount(); left > 0; left--) {
        checksums.put(in.readString(), in.readInt());
      }
      return new SnapshotManifest(meta, checksums, in.readVarLong(), in.readVarLong());
    } catch (Malformed | InvalidProtocolBufferException e) {
      return null;
    }
  }

  /** Reads a manifest, and checks JRaft's own list against it. */
  static SnapshotManifest read(Path folder) throws IOException {
    try {
      SnapshotManifest snapshot = parse(UncachedFile.readAll(manifest(folder)));
      if (snapshot == null) {
        throw new Malformed("its manifest fails its checksum");
      }
      Input listing = new Input(UncachedFile.readAll(folder.resolve(LISTING)));
      String type = new String(listing.readRaw(listing.readInt()), UTF_8);
      LocalSnapshotPbMeta listed =
          LocalSnapshotPbMeta.parseFrom(listing.readRaw(listing.readInt()));
      List<String> listedNames = listed.getFilesList().stream().map(it -> it.getName()).toList();
      if (!type.equals(LocalSnapshotPbMeta.getDescriptor().getFullName())
          || !listed.getMeta().equals(snapshot.meta)
          || !snapshot.names().equals(Set.copyOf(listedNames))) {
        throw new Malformed("its two lists of contents differ");
      }
      return snapshot;
    } catch (Malformed | InvalidProtocolBufferException | NoSuchFileException e) {
      throw new CorruptData("the snapshot in " + folder + " is damaged", e);
    }
  }

  /** Writes JRaft's own list anew, as JRaft would. */
  void writeListing(Path folder) throws IOException {
    LocalSnapshotPbMeta.Builder listed = LocalSnapshotPbMeta.newBuilder().setMeta(meta);
    for (String name : names()) {
      listed.addFilesBuilder().setName(name).setMeta(LocalFileMeta.getDefaultInstance());
    }
    byte[] type = LocalSnapshotPbMeta.getDescriptor().getFullName().getBytes(UTF_8);
    byte[] body = listed.build().toByteArray();
    Output out = new Output().writeInt(type.length).writeRaw(type);
    out.writeInt(body.length).writeRaw(body);
    DurableFolders.sync(Files.write(folder.resolve(LISTING), out.toBytes()));
  }

  private Set<String> names() {
    Set<String> names = new TreeSet<>(Set.of(MANIFEST));
    checksums.keySet().forEach(name -> names.add(FILES + "/" + name));
    return names;
  }

  LogPosition position() {
    return new LogPosition(meta.getLastIncludedTerm(), meta.getLastIncludedIndex());
  }

  private static List<Address> addresses(List<String> peers) {
    return PeerIds.addresses(peers.stream().map(PeerId::parsePeer).toList());
  }

  static int checksum(Path file) throws IOException {
    CRC32C crc = new CRC32C();
    byte[] chunk = new byte[256 << 10];
    try (InputStream in = Files.newInputStream(file)) {
      for (int got = in.read(chunk); got >= 0; got = in.read(chunk)) {
        crc.update(chunk, 0, got);
      }
    }
    return (int) crc.getValue();
  }
}
