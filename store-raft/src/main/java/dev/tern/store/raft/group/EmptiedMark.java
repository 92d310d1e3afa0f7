package dev.tern.store.raft.group;

import dev.tern.store.raft.group.log.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * Says that a replica began on an empty disk, or one shown to be old, and has not caught up since.
 * It is a file, since a replica that restarts half filled has forgotten as much as before. Its
 * methods block.
 */
final class EmptiedMark {
  private static final String NAME = "emptied";
  private static final String NEWCOMER = "newcomer";

  private final Path folder;
  private final Path file;
  private final boolean set;
  private final boolean excused;

  /**
   * @param emptiedNow whether the disk has just been found empty, and is not a founder's first
   */
  EmptiedMark(Path folder, boolean emptiedNow) throws IOException {
    this.folder = folder;
    file = folder.resolve(NAME);
    if (emptiedNow && !Files.exists(folder.resolve(NEWCOMER))) {
      set();
    }
    set = Files.exists(file);
    excused = Files.exists(folder.resolve(NEWCOMER));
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

  void set() throws IOException {
    Files.write(file, new byte[0]);
    Folders.sync(folder);
  }

  /** Turns the mark into a note that this replica is empty because it was never a member. */
  void excuse() throws IOException {
    Files.move(file, folder.resolve(NEWCOMER), StandardCopyOption.ATOMIC_MOVE);
    Folders.sync(folder);
  }

  void clear() throws IOException {
    Files.deleteIfExists(file);
    Files.deleteIfExists(folder.resolve(NEWCOMER));
    Folders.sync(folder);
  }
}
