package dev.tern.store.raft.group;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import dev.tern.api.spi.Input;
import dev.tern.core.port.Address;
import dev.tern.store.raft.group.guard.Guard;
import dev.tern.store.raft.group.guard.Position;
import dev.tern.store.raft.group.log.Background;
import dev.tern.store.raft.group.log.Folders;
import dev.tern.store.raft.group.log.Salvage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A replica that does not run, opened in a copy so that its own folder stays as it is. Nobody can
 * say which of its last entries were committed, so all of them count. Every method blocks.
 */
public final class StoppedReplica implements AutoCloseable {
  private final Path copy;
  private final Disk disk;

  /**
   * @param copy a folder that does not exist yet, and is deleted on closing
   */
  public StoppedReplica(Path replica, Path copy, Address self, Machine.Opener opener)
      throws IOException {
    this.copy = copy;
    copyTree(replica, copy);
    GroupSettings settings = GroupSettings.joining("stopped", copy, List.of(self));
    // The machine is rebuilt, since it may be damaged where only a read would find that out.
    disk =
        new Disk(
            settings,
            self,
            Background.threads(),
            new DiskCounters(),
            opener,
            Disk.Doubt.MACHINE,
            _ -> {});
    try {
      salvageFrom(List.of(this));
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private static void copyTree(Path from, Path to) throws IOException {
    Files.createDirectories(to);
    for (Path part : Folders.list(from)) {
      Path target = to.resolve(part.getFileName().toString());
      if (Files.isDirectory(part)) {
        copyTree(part, target);
      } else {
        Files.copy(part, target);
      }
    }
  }

  /**
   * Of a group's replicas, those that hold something which no other does, the furthest first. That
   * is one, unless the group went on from old disks: their later term then stands for nothing that
   * a newer disk has. Damaged logs are first mended from the others.
   */
  public static List<StoppedReplica> histories(List<StoppedReplica> replicas) throws IOException {
    for (StoppedReplica replica : replicas) {
      if (replica.isCutShort()) {
        replica.salvageFrom(Stream.concat(Stream.of(replica), replicas.stream()).toList());
      }
    }
    List<StoppedReplica> histories = new ArrayList<>();
    for (StoppedReplica replica :
        replicas.stream().sorted(Comparator.comparing(StoppedReplica::end).reversed()).toList()) {
      if (!replica.end().equals(Position.NONE) && histories.stream().allMatch(replica::forksFrom)) {
        histories.add(replica);
      }
    }
    return histories;
  }

  private void salvageFrom(List<StoppedReplica> sources) throws IOException {
    for (byte[] found = nextIn(sources); found.length > 0; found = nextIn(sources)) {
      if (disk.log.appendEntries(Salvage.entries(end(), found)) == 0) {
        throw new IOException("cannot write to " + copy + "; check its room");
      }
    }
  }

  private byte[] nextIn(List<StoppedReplica> sources) throws IOException {
    byte[] found = {};
    for (StoppedReplica source : sources) {
      found = found.length > 0 ? found : source.disk.salvage(end());
    }
    return found;
  }

  /**
   * Whether it shows that a replica which goes further lacks something that was committed here. A
   * deposed leader's last entries do not count, and nor does what an operator has given up.
   */
  private boolean forksFrom(StoppedReplica further) {
    if (Guard.predatesLoss(end(), further.end())) {
      return false;
    }
    Position known = disk.everApplied().max(disk.log.notedCommitted());
    Position committed = end().reaches(known) ? known : end();
    Lineage theirs = further.disk.terms.lineage();
    return disk.terms.lineage().forksFrom(theirs, end())
        || Stream.of(
                further.end(),
                further.disk.applied(),
                further.disk.log.positionAt(committed.index()),
                new Position(theirs.termAt(committed.index()), committed.index()))
            .anyMatch(it -> committed.index() > 0 && it.term() > 0 && committed.contradicts(it));
  }

  /** Whether damage keeps it from reaching entries that its disk had. */
  public boolean isCutShort() {
    return !end().reaches(disk.damage.lost());
  }

  /** The last entry that it can apply, or {@code NONE}. */
  public Position end() {
    return disk.end();
  }

  /** Brings the machine to the {@link #end}, and returns it. */
  public Machine replay() throws IOException {
    Machine machine = disk.machine;
    long index = 0;
    if (disk.snapshot() instanceof Snapshot snapshot) {
      index = snapshot.position().index();
      machine.load(Snapshot.machineFiles(Snapshot.folder(disk.snapshots, index)));
    }
    for (index = Math.max(index, machine.appliedIndex()) + 1; index <= end().index(); index++) {
      if (!(disk.log.getEntry(index) instanceof LogEntry entry)) {
        throw new IOException("entry " + index + " in " + copy + " cannot be read; check the disk");
      }
      if (entry.getType() == EntryType.ENTRY_TYPE_DATA) {
        ByteBuffer data = entry.getData();
        Input body =
            new Input(data.array(), data.arrayOffset() + data.position(), data.remaining());
        machine.apply(index, entry.getId().getTerm(), body);
        machine.endBatch();
      }
    }
    return machine;
  }

  @Override
  public void close() throws IOException {
    disk.machine.hurry();
    disk.close();
    Folders.delete(copy);
  }
}
