package dev.tern.store.raft.group;

import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.log.DurableFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says that a replica began on an empty disk, one shown to be old, or a copy that may be, and has
 * not caught up since. It is a file, since a replica that restarts half filled has forgotten as
 * much as before. Its methods block.
 */
final class CatchUpMarker {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUpMarker.class);
  private static final String NAME = "emptied";
  private static final String NEWCOMER = "newcomer";

  private final Path folder;
  private final Path file;
  private final boolean set;
  private final boolean excused;
  private volatile LogPosition joinedAt;

  /**
   * @param mayFound whether this is a founder's first disk, which has forgotten nothing
   * @param unwitnessed whether no other region could tell that a copy of the disk is an old one
   * @param held see {@link HeldCommitMemory}
   */
  CatchUpMarker(
      ReplicaContext context,
      ReplicaStorage disk,
      boolean mayFound,
      boolean unwitnessed,
      HeldCommitMemory.Held held)
      throws IOException {
    folder = context.settings().folder();
    file = folder.resolve(NAME);
    LogPosition reached = disk.end().max(disk.damage.lost());
    boolean empty = reached.equals(LogPosition.NONE);
    CopiedFolderCheck copies = new CopiedFolderCheck(folder);
    if (unwitnessed && copies.isCopy() && !disk.roster().isOnly(context.self())) {
      LOG.warn("{} is a copy, which may be old, so it counts as empty until it catches up", folder);
      set();
    } else if (!empty
        && held.outgrew(reached, disk.terms.lineage())
        && !disk.roster().spansRegions()) {
      // A directory that spans regions is given back by them whatever it lacks.
      LOG.warn(
          "{} is an old copy, for it lacks {}, which this machine has held", folder, held.entry());
      set();
    } else if (empty && !mayFound && !Files.exists(folder.resolve(NEWCOMER))) {
      set();
    }
    copies.adopt();
    set = Files.exists(file);
    excused = Files.exists(folder.resolve(NEWCOMER));
    joinedAt = new AdvisoryFile(folder, NEWCOMER).read(LogPosition::read, LogPosition.NONE);
  }

  /** Unless the disk can say that it is not. */
  static boolean isIn(Path folder) {
    return !Files.notExists(folder.resolve(NAME));
  }

  /** Whether the mark was there when the replica opened. */
  boolean wasSet() {
    return set;
  }

  boolean wasExcused() {
    return excused;
  }

  /** Where the group's log ended when this replica came as a newcomer. It does not block. */
  LogPosition joinedAt() {
    return joinedAt;
  }

  /** It does not block, and {@link #excuse} saves it. */
  void joinAt(LogPosition end) {
    joinedAt = end;
  }

  void set() throws IOException {
    Files.write(file, new byte[0]);
    DurableFolders.sync(folder);
  }

  /** Turns the mark into a note that this replica is empty because it was not a member. */
  void excuse() throws IOException {
    new AdvisoryFile(folder, NAME).write(joinedAt::write);
    Files.move(file, folder.resolve(NEWCOMER), StandardCopyOption.ATOMIC_MOVE);
    DurableFolders.sync(folder);
  }

  void clear() throws IOException {
    Files.deleteIfExists(file);
    Files.deleteIfExists(folder.resolve(NEWCOMER));
    DurableFolders.sync(folder);
  }
}
