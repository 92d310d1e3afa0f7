package dev.tern.store.raft.group;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import dev.tern.api.spi.Input;
import dev.tern.core.port.Address;
import dev.tern.store.raft.group.guard.Position;
import dev.tern.store.raft.group.log.Background;
import dev.tern.store.raft.group.log.Folders;
import dev.tern.store.raft.group.log.Salvage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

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
      salvage();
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

  private void salvage() throws IOException {
    for (byte[] found = disk.salvage(end()); found.length > 0; found = disk.salvage(end())) {
      if (disk.log.appendEntries(Salvage.entries(end(), found)) == 0) {
        throw new IOException("cannot write to " + copy + "; check its room");
      }
    }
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
