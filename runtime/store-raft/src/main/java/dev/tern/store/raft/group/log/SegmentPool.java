package dev.tern.store.raft.group.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Files whose blocks are already written, ready to become segments. Syncing an overwrite skips the
 * file system's journal, which syncing an append cannot.
 */
final class SegmentPool {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentPool.class);
  private static final String SUFFIX = ".spare";

  /**
   * Zeros must not delay the log. One that outruns them appends, until it has old segments to
   * reuse.
   */
  private static final int FILL_STEP_BYTES = 1 << 20;

  private static final long FILL_REST_NANOS = 100_000_000;

  private final Path folder;
  private final int segmentBytes;
  private final BackgroundJobs background;
  private final Queue<Path> ready = new ConcurrentLinkedQueue<>();
  private final Set<Path> doomed = ConcurrentHashMap.newKeySet();
  private volatile boolean closing;
  private volatile boolean fills = true;

  /**
   * After a purge, a power cut must bring no file back. Its first segment syncs earlier deletions.
   */
  private volatile boolean syncsDeletions;

  /** The log gives its old segments up in one go, and needs as many again before the next time. */
  private int wanted = 1;

  private int recycledTogether;
  private CompletableFuture<Void> filling = CompletableFuture.completedFuture(null);

  SegmentPool(Path folder, int segmentBytes, BackgroundJobs background) throws IOException {
    this.folder = folder;
    this.segmentBytes = segmentBytes;
    this.background = background;
    for (Path path : DurableFolders.list(folder)) {
      if (path.toString().endsWith(SUFFIX)) {
        recycle(path);
      }
    }
    replenish();
  }

  /** Renames a spare to the path, if one is ready. The log never waits for one. */
  void moveTo(Path path) throws IOException {
    if (recycledTogether > 0) {
      wanted = recycledTogether + 1;
      recycledTogether = 0;
    }
    Path spare = ready.poll();
    if (spare != null) {
      Files.move(spare, path);
    }
    // One at a time, because freeing many files together stalls every fsync on the disk.
    if (ready.size() > wanted && ready.poll() instanceof Path surplus) {
      discardLater(surplus);
    }
    replenish();
  }

  void recycle(Path path) throws IOException {
    long size = Files.size(path);
    if (size >= segmentBytes && size <= 2L * segmentBytes) {
      ready.add(Files.move(path, freshName()));
      recycledTogether++;
    } else {
      delete(path);
    }
  }

  void delete(Path segment) throws IOException {
    discardLater(Files.move(segment, freshName()));
  }

  /** Gives up the spares, which hold old entries. */
  void empty() {
    syncsDeletions = true;
    while (ready.poll() instanceof Path spare) {
      discardLater(spare);
    }
  }

  void fillNew(boolean on) {
    fills = on;
  }

  /** Whether every file that it has given up is gone. Any thread may ask. */
  boolean hasDeletedAll() {
    return doomed.isEmpty();
  }

  /** A commit is waiting, and deleting a large file takes milliseconds. */
  private void discardLater(Path surplus) {
    doomed.add(surplus);
    background.execute(() -> discard(surplus));
  }

  void awaitIdle() {
    closing = true;
    background.await(filling);
  }

  private void discard(Path surplus) {
    try {
      Files.deleteIfExists(surplus);
      if (syncsDeletions) {
        DurableFolders.sync(folder);
      }
      doomed.remove(surplus);
    } catch (IOException e) {
      LOG.warn("Could not delete {}; it goes at the next start: {}", surplus, e + "");
    }
  }

  private void replenish() {
    if (fills && ready.isEmpty() && filling.isDone()) {
      filling = CompletableFuture.runAsync(this::fill, background);
    }
  }

  private void fill() {
    Path path = freshName();
    try (FileChannel file = FileChannel.open(path, CREATE, WRITE)) {
      ByteBuffer zeros = ByteBuffer.allocate(Math.min(segmentBytes, SegmentLog.WRITE_BYTES));
      while (file.position() < segmentBytes) {
        file.write(zeros.clear());
        if (file.position() % FILL_STEP_BYTES == 0 && !closing) {
          file.force(false);
          background.rest(FILL_REST_NANOS);
        }
      }
      file.force(false);
      ready.add(path);
    } catch (IOException e) {
      LOG.warn("Could not prepare {}; the log carries on: {}", path, e + "");
      discard(path);
    }
  }

  private Path freshName() {
    return folder.resolve(Long.toHexString(background.random().nextLong()) + SUFFIX);
  }
}
