package dev.tern.store.raft.group;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets go, one at a time, of files that are about to be deleted together. A file's blocks are freed
 * only when it is closed, and freeing hundreds of megabytes at once stalls every fsync on the disk.
 */
final class PacedFileDeleter {
  private static final Logger LOG = LoggerFactory.getLogger(PacedFileDeleter.class);
  private static final long GAP_NANOS = 150_000_000;
  private static final int MOST_FILES = 100;

  private PacedFileDeleter() {}

  static void prolong(List<Path> doomed) {
    if (doomed.isEmpty()) {
      return;
    }
    List<FileChannel> held = new ArrayList<>();
    for (Path file : doomed.subList(0, Math.min(doomed.size(), MOST_FILES))) {
      try {
        held.add(FileChannel.open(file));
      } catch (IOException e) {
        LOG.debug("{} will be freed with the others", file, e);
      }
    }
    Thread.ofPlatform()
        .daemon()
        .name("raft-farewell")
        .start(() -> held.forEach(PacedFileDeleter::release));
  }

  private static void release(FileChannel file) {
    LockSupport.parkNanos(GAP_NANOS);
    try {
      file.close();
    } catch (IOException e) {
      LOG.debug("A deleted file did not close", e);
    }
  }
}
