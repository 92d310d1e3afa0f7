package dev.tern.store.raft.group;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.store.raft.group.guard.Position;
import dev.tern.store.raft.group.log.Folders;
import dev.tern.store.raft.group.log.Salvage;
import dev.tern.store.raft.group.scrub.UncachedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A note of an entry that is known to be committed. It lies beside the log and the snapshot, so it
 * outlives damage to them. If no member then has that entry, another disk is old. It is written
 * about once a second, so it may lag, and one that is missing or unreadable says nothing. Each
 * batch of the log has a fresher note, which is read once damage has set that batch aside.
 */
final class CommitMark {
  private static final String FILE = "committed";

  private final Path folder;
  private volatile Position position;
  private boolean nameSynced;

  CommitMark(Path folder) throws IOException {
    this.folder = folder;
    Position newest = read(folder.resolve(FILE));
    for (Path log : new Damage(folder).logs()) {
      newest = newest.max(Salvage.committed(log));
    }
    position = newest;
  }

  private static Position read(Path file) {
    try {
      return Files.exists(file)
          ? Position.read(Sealed.open(new Input(UncachedFile.readAll(file))))
          : Position.NONE;
    } catch (IOException | Malformed _) {
      return Position.NONE;
    }
  }

  Position position() {
    return position;
  }

  /** Blocks until the note is durable. It never goes back. */
  void advanceTo(Position committed) throws IOException {
    if (position.reaches(committed)) {
      return;
    }
    try (FileChannel file = FileChannel.open(folder.resolve(FILE), CREATE, WRITE)) {
      file.write(ByteBuffer.wrap(Sealed.write(new Output(), committed::write).toBytes()));
      file.force(false);
    }
    if (!nameSynced) {
      Folders.sync(folder);
      nameSynced = true;
    }
    position = committed;
  }
}
