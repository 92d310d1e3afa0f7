package dev.tern.core.shard;

import dev.tern.api.spi.Answer;
import dev.tern.core.store.Store;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;

/**
 * A shard's records of trades, {@link TaskPartner}s and {@link RegionContact}s. They have the form
 * of outcomes, and move as those do. But no call reads them and they last a week, so they are in no
 * filter, and are swept far less often.
 */
public final class TradeRows {
  /** An actor's next record takes the place of its oldest, which bounds its move and its backup. */
  public static final int MOST_OF_AN_ACTOR = 1 << 16;

  /** A timer keeps a shard that has been lost in memory, so none is longer than this. */
  private static final long NAP_MS = 10 * 60_000;

  private static final int NAPS_BEFORE_FIRST_SWEEP = 6;
  private static final int NAPS_BETWEEN_SWEEPS = 72;
  private static final int PAGE_BYTES = 64 << 10;
  private static final long PAGE_EVERY_MS = 5000;

  private final Shard shard;

  /** Keys that may be newer than the page being read shows. */
  private final Set<ByteBuffer> writtenMeanwhile = new HashSet<>(0);

  private boolean reading;
  private boolean sweeping;

  TradeRows(Shard shard) {
    this.shard = shard;
  }

  /** An outcome's form has room for two numbers, and an erasure waits for none without a result. */
  static void keepTime(Shard shard, byte[] key, int what, long wallMs) {
    Answer time = new Answer.Confirmed(wallMs, new byte[0]);
    shard
        .outcomes()
        .keep(key, new StoredOutcome(shard.clockS(), what, time, 0, StoredOutcome.Term.LASTING));
  }

  void keep(byte[] key, StoredOutcome row) {
    shard.meta().markHasMemories();
    shard.put(key, row.toBytes());
    if (reading) {
      writtenMeanwhile.add(ByteBuffer.wrap(key));
    }
    keepSweeping();
  }

  void keepSweeping() {
    if (!sweeping) {
      sweeping = true;
      sweepAfter(NAPS_BEFORE_FIRST_SWEEP);
    }
  }

  private void sweepAfter(int naps) {
    if (naps == 0) {
      sweep(StoreKeys.trades());
    } else {
      shard.schedule(NAP_MS + shard.number(), () -> sweepAfter(naps - 1));
    }
  }

  private void sweep(byte[] from) {
    writtenMeanwhile.clear();
    reading = true;
    shard.afterCommit(
        () ->
            shard.scan(
                from, StoreKeys.beyond(StoreKeys.trades()), PAGE_BYTES, this::deleteExpired));
  }

  private void deleteExpired(Store.Page page) {
    for (Store.Entry row : page.entries()) {
      if (!shard.sealed()
          && !writtenMeanwhile.contains(ByteBuffer.wrap(row.key()))
          && StoredOutcome.read(row.value()).expired(shard.clockS())) {
        shard.delete(row.key());
      }
    }
    reading = false;
    if (page.more()) {
      byte[] next = StoreKeys.after(page.entries().getLast().key());
      shard.schedule(PAGE_EVERY_MS, () -> sweep(next));
    } else {
      sweepAfter(NAPS_BETWEEN_SWEEPS);
    }
  }
}
