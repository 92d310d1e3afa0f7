package dev.tern.store.raft.group;

import dev.tern.store.raft.group.guard.GroupMembers;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.guard.ReplicaStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The standing of a replica whose disk is closed. Both ways to it block. */
final class ClosedReplicaStatus {
  private static final Logger LOG = LoggerFactory.getLogger(ClosedReplicaStatus.class);

  private ClosedReplicaStatus() {}

  /** From what the run that has just closed the disk remembers. */
  static ReplicaStatus of(ReplicaStorage disk, Path folder) {
    return standing(folder, disk.term(), disk.end(), disk.damage, disk.commitMark, disk.roster());
  }

  /** From the files, or null if they cannot even be read. */
  static @Nullable ReplicaStatus read(Path folder) {
    try {
      ReplicaStorage.requireReadable(folder);
      LogPosition end = ReplicaStorage.furthest(folder);
      long term = Math.max(HardState.storedTerm(folder), end.term());
      return standing(
          folder,
          term,
          end,
          new DamagedFiles(folder),
          new CommitIndexFile(folder),
          GroupMembers.UNKNOWN);
    } catch (IOException e) {
      LOG.debug("The disk in {} cannot be read", folder, e);
      return null;
    }
  }

  private static ReplicaStatus standing(
      Path folder,
      long term,
      LogPosition log,
      DamagedFiles damage,
      CommitIndexFile mark,
      GroupMembers roster) {
    boolean empty = log.max(damage.lost()).equals(LogPosition.NONE) || CatchUpMarker.isIn(folder);
    return new ReplicaStatus(
        ReplicaStatus.Role.RETURNING,
        term,
        log,
        damage.lost(),
        empty,
        roster,
        List.of(),
        0,
        false,
        mark.position(),
        new PeerCommitFile(folder).latest());
  }
}
