package dev.tern.store.raft.group;

import dev.tern.store.raft.group.guard.Position;
import dev.tern.store.raft.group.guard.Roster;
import dev.tern.store.raft.group.guard.Standing;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The standing of a replica whose disk is closed. Both ways to it block. */
final class ClosedStanding {
  private static final Logger LOG = LoggerFactory.getLogger(ClosedStanding.class);

  private ClosedStanding() {}

  /** From what the run that has just closed the disk remembers. */
  static Standing of(Disk disk, Path folder) {
    return standing(folder, disk.term(), disk.end(), disk.damage, disk.commitMark, disk.roster());
  }

  /** From the files, or null if they cannot even be read. */
  static @Nullable Standing read(Path folder) {
    try {
      Disk.requireReadable(folder);
      Position end = Disk.furthest(folder);
      long term = Math.max(Ballot.storedTerm(folder), end.term());
      return standing(
          folder, term, end, new Damage(folder), new CommitMark(folder), Roster.UNKNOWN);
    } catch (IOException e) {
      LOG.debug("The disk in {} cannot be read", folder, e);
      return null;
    }
  }

  private static Standing standing(
      Path folder, long term, Position log, Damage damage, CommitMark mark, Roster roster) {
    boolean empty = log.max(damage.lost()).equals(Position.NONE) || EmptiedMark.isIn(folder);
    return new Standing(
        Standing.Role.RETURNING,
        term,
        log,
        damage.lost(),
        empty,
        roster,
        List.of(),
        false,
        0,
        false,
        mark.position(),
        new Sightings(folder).latest());
  }
}
