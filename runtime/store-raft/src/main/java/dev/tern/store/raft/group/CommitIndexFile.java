package dev.tern.store.raft.group;

import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.log.LogSalvage;
import java.io.IOException;
import java.nio.file.Path;

/**
 * A note of an entry that is known to be committed. It lies beside the log and the snapshot, so it
 * outlives damage to them. If no member then has that entry, another disk is old. It is written
 * about once a second, so it may lag, and one that is missing or unreadable says nothing. Each
 * batch of the log has a fresher note, which is read once damage has set that batch aside.
 */
final class CommitIndexFile {
  private final AdvisoryFile file;
  private volatile LogPosition position;

  CommitIndexFile(Path folder) throws IOException {
    file = new AdvisoryFile(folder, "committed");
    LogPosition newest = file.read(LogPosition::read, LogPosition.NONE);
    for (Path log : new DamagedFiles(folder).logs()) {
      newest = newest.max(LogSalvage.committed(log));
    }
    position = newest;
  }

  LogPosition position() {
    return position;
  }

  /** Blocks until the note is durable. It never goes back. */
  void advanceTo(LogPosition committed) throws IOException {
    if (!position.reaches(committed)) {
      file.write(committed::write);
      position = committed;
    }
  }
}
