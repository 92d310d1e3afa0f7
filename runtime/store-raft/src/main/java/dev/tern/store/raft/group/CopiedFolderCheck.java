package dev.tern.store.raft.group;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.concurrent.TimeUnit;

/**
 * Tells a replica's folder from a copy of its files. It notes when an empty file was created, and
 * that file's copy is created later. A snapshot of the whole volume passes for the original. Its
 * methods block, and what cannot be read or written says nothing.
 */
final class CopiedFolderCheck {
  private static final long UNKNOWN = Long.MIN_VALUE;

  private final Path anchor;
  private final AdvisoryFile note;
  private final long notedMs;

  CopiedFolderCheck(Path folder) {
    anchor = folder.resolve("anchor");
    note = new AdvisoryFile(folder, "anchored");
    notedMs = note.read(in -> in.readLong(), UNKNOWN);
  }

  boolean isCopy() {
    long createdMs = createdMs();
    return notedMs != UNKNOWN && createdMs != UNKNOWN && createdMs != notedMs;
  }

  /** Makes this folder the original from now on. */
  void adopt() {
    try {
      if (!Files.exists(anchor)) {
        Files.write(anchor, new byte[0]);
      }
      long createdMs = createdMs();
      if (createdMs != notedMs) {
        note.write(out -> out.writeLong(createdMs));
      }
    } catch (IOException _) {
      // The next run tries again, and the marks report a disk that takes no writes.
    }
  }

  private long createdMs() {
    try {
      return Files.readAttributes(anchor, BasicFileAttributes.class)
          .creationTime()
          .to(TimeUnit.MILLISECONDS);
    } catch (IOException _) {
      return UNKNOWN;
    }
  }
}
