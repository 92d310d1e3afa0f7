package dev.tern.store.raft.group;

import dev.tern.store.raft.group.log.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Says that a replica began on an empty disk and has not caught up since. It is a file, since a
 * replica that restarts half filled has forgotten as much as before. Its methods block.
 */
final class EmptiedMark {
  private static final String NAME = "emptied";

  private final Path folder;
  private final Path file;
  private final boolean set;

  /**
   * @param emptiedNow whether the disk has just been found empty, and is not a founder's first
   */
  EmptiedMark(Path folder, boolean emptiedNow) throws IOException {
    this.folder = folder;
    file = folder.resolve(NAME);
    if (emptiedNow) {
      Files.write(file, new byte[0]);
      Folders.sync(folder);
    }
    set = Files.exists(file);
  }

  /** Unless the disk can say that it is not. */
  static boolean isIn(Path folder) {
    return !Files.notExists(folder.resolve(NAME));
  }

  /** Whether the mark was there when the replica opened. */
  boolean wasSet() {
    return set;
  }

  void clear() throws IOException {
    Files.deleteIfExists(file);
    Folders.sync(folder);
  }
}
