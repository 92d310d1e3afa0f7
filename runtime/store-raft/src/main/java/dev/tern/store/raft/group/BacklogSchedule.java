package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * When a replica works off its {@link Backlog}, and how. A leader applies it soon. A follower lets
 * it grow to a window, and then copies the leader's snapshot, which is much cheaper. If that takes
 * too long it applies the backlog after all, so nothing depends on a copy. It runs on the loop. See
 * journal/late-folding.md.
 */
final class BacklogSchedule {
  private static final Logger LOG = LoggerFactory.getLogger(BacklogSchedule.class);

  /** A copy may have to take all of the data. */
  private static final int WINDOW_OVER_DATA = 4;

  private static final int MOST_INTERVALS = 8;

  /** A promotion waits while as much as twice this is applied. */
  private static final long MOST_WINDOW_BYTES = 2L << 30;

  private static final int FREE_DISK_PARTS = 8;
  private static final int LEADERS_BATCHES_AN_INTERVAL = 8;

  final SnapshotCopier copier;
  private final ReplicaContext context;
  private final ReplicaStorage disk;
  private final Backlog backlog;
  private final LongSupplier usableBytes;
  private final Runnable onWindowApplied;
  private final Consumer<Exception> onFailure;
  private CompletableFuture<Void> applying = CompletableFuture.completedFuture(null);
  private boolean wanted;

  /**
   * @param onWindowApplied runs on the loop once the machine has what a long log held
   * @param onFailure is told on any thread
   */
  BacklogSchedule(
      ReplicaContext context,
      ReplicaStorage disk,
      Backlog backlog,
      LongSupplier usableBytes,
      Runnable onWindowApplied,
      Consumer<Exception> onFailure) {
    this.context = context;
    this.disk = disk;
    this.backlog = backlog;
    this.usableBytes = usableBytes;
    this.onWindowApplied = onWindowApplied;
    this.onFailure = onFailure;
    copier = new SnapshotCopier(context, disk, backlog, onWindowApplied, onFailure);
  }

  /** {@code leader} is null while none is known. */
  void tick(@Nullable Address leader) {
    boolean leads = context.self().equals(leader);
    long weightBytes = backlog.weightBytes();
    long batchBytes = context.settings().snapshotLogBytes() / LEADERS_BATCHES_AN_INTERVAL;
    long windowBytes = weightBytes < batchBytes ? Long.MAX_VALUE : windowBytes(batchBytes);
    if (weightBytes >= batchBytes) {
      backlog.limit(2 * windowBytes);
    }
    // A copy may take as much again as the data, and must leave room for the disk's other users.
    boolean cannotCopy = weightBytes >= windowBytes && usableBytes.getAsLong() < dataBytes();
    boolean overdue = cannotCopy || weightBytes - windowBytes >= windowBytes / 2;
    if (applying.isDone()) {
      if (overdue || (leads && weightBytes >= batchBytes) || (wanted && weightBytes > 0)) {
        apply(!leads && weightBytes >= windowBytes);
      }
      wanted = false;
    }
    if (leads || weightBytes == 0 || cannotCopy) {
      copier.discard();
    }
    disk.log.prepareSegments(leads || weightBytes < batchBytes);
    copier.tick(!leads && applying.isDone() && weightBytes >= windowBytes ? leader : null);
  }

  /** Has the replica apply what waits by itself, and give up what it has copied. */
  void applySoon() {
    wanted = true;
    copier.discard();
  }

  /** Completes once it has let go of the disk. */
  CompletableFuture<Void> close() {
    backlog.close();
    return CompletableFuture.allOf(applying, copier.close());
  }

  private long windowBytes(long leastBytes) {
    long intervalBytes = context.settings().snapshotLogBytes();
    long worthBytes =
        Math.clamp(WINDOW_OVER_DATA * dataBytes(), intervalBytes, MOST_INTERVALS * intervalBytes);
    long roomBytes = Math.min(MOST_WINDOW_BYTES, usableBytes.getAsLong() / FREE_DISK_PARTS);
    return Math.max(leastBytes, Math.min(worthBytes, roomBytes));
  }

  private long dataBytes() {
    return disk.snapshot() instanceof SnapshotManifest last ? last.bytes() : 0;
  }

  private void apply(boolean wholeWindow) {
    if (wholeWindow) {
      LOG.info("Group {} applies its backlog, with no copy", context.settings().name());
    }
    applying =
        CompletableFuture.runAsync(
            () -> {
              try {
                backlog.apply();
                if (wholeWindow) {
                  context.loop().execute(onWindowApplied);
                }
              } catch (IOException | RuntimeException e) {
                onFailure.accept(e);
              }
            },
            context.background());
  }
}
