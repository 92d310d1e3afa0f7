package dev.tern.server;

import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether the region's store can save, by a commit to each group that changes nothing and
 * must still reach the disks. It asks only when it is asked, and those who ask together share one
 * round. Use it only on its loop.
 */
final class StoreProbe {
  /** An election fits in, and so does the answer in the time that an operator's request has. */
  private static final long PATIENCE_MS = 1200;

  /**
   * For a store that is known to be slow. Overload would else make all its nodes unready at once.
   */
  private static final long SLOW_PATIENCE_MS = 8000;

  private static final long FRESH_MS = 250;
  private static final long RETRY_MS = 100;

  private final Loop loop;
  private final Store store;
  private @Nullable CompletableFuture<Boolean> round;
  private long beganAtMs;
  private int unanswered;
  private boolean anyFailed;

  /** Whether the last round that ended was saved late, but within the longer patience. */
  private boolean slow;

  StoreProbe(Loop loop, Store store) {
    this.loop = loop;
    this.store = store;
  }

  CompletableFuture<Boolean> answers() {
    if (round != null && (unanswered > 0 || loop.millis() - beganAtMs < FRESH_MS)) {
      boolean hangs = unanswered > 0 && isOverdue();
      return hangs ? CompletableFuture.completedFuture(false) : round;
    }
    CompletableFuture<Boolean> fresh = new CompletableFuture<>();
    round = fresh;
    beganAtMs = loop.millis();
    anyFailed = false;
    unanswered = store.layout().open();
    for (int group = 0; group < store.layout().open(); group++) {
      check(group, fresh);
    }
    loop.scheduleMs(PATIENCE_MS, () -> fresh.complete(slow && !anyFailed));
    return fresh;
  }

  private boolean isOverdue() {
    return loop.millis() - beganAtMs > SLOW_PATIENCE_MS;
  }

  /** No shard has the epoch of this batch, so the store answers that it is stale. */
  private void check(int group, CompletableFuture<Boolean> outcome) {
    Output batch = new Output(16);
    int shard = Math.ceilDiv(group * Limits.SHARDS, store.layout().open());
    Commit.addBatch(batch, shard, Store.DECLINED, 0, new Output(0));
    store.commit(
        store.groupOf(shard),
        new Commit(batch.toBytes()),
        result -> {
          anyFailed |= !(result instanceof Result.Ok);
          if (!(result instanceof Result.Ok) && !outcome.isDone()) {
            loop.scheduleMs(RETRY_MS, () -> check(group, outcome));
          } else if (--unanswered == 0) {
            slow = !outcome.complete(true) && !anyFailed && !isOverdue();
          }
        });
  }
}
