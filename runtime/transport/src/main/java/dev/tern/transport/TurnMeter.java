package dev.tern.transport;

import io.netty.channel.IoHandlerContext;
import java.util.function.LongConsumer;

/**
 * Measures a loop's turns, without the sleep before each. A timer that saw how late it was would
 * wake the loop a hundred times a second. Use it only on its loop.
 */
final class TurnMeter {
  private static final long NEGLIGIBLE_NANOS = 2_000_000;

  /** So that one pause, or a loop that is stuck in game code, does not shut the node's doors. */
  private static final long MOST_LAG_NANOS = 250_000_000;

  private volatile long lagsUntilNanos = System.nanoTime();
  private LongConsumer listener = _ -> {};
  private long readingNanos;
  private long pollEndedNanos = System.nanoTime();

  void onTurn(LongConsumer tookNanos) {
    listener = tookNanos;
  }

  /** Has Netty say how long it spends on the sockets that a poll finds ready. */
  IoHandlerContext around(IoHandlerContext loop) {
    return new IoHandlerContext() {
      @Override
      public boolean canBlock() {
        return loop.canBlock();
      }

      @Override
      public long delayNanos(long nowNanos) {
        return loop.delayNanos(nowNanos);
      }

      @Override
      public long deadlineNanos() {
        return loop.deadlineNanos();
      }

      @Override
      public boolean shouldReportActiveIoTime() {
        return true;
      }

      @Override
      public void reportActiveIoTime(long nanos) {
        readingNanos += nanos;
      }
    };
  }

  /** One to two of its latest turns, and none once it has rested as long. Any thread may ask. */
  long lagNanos(long nowNanos) {
    return Math.max(0, lagsUntilNanos - nowNanos);
  }

  void pollEnded(long nowNanos) {
    pollEndedNanos = nowNanos;
  }

  void turnEnded(long nowNanos) {
    long tookNanos = readingNanos + nowNanos - pollEndedNanos;
    long lagNanos = Math.min(2 * tookNanos, MOST_LAG_NANOS);
    if (tookNanos > NEGLIGIBLE_NANOS && lagNanos > lagNanos(nowNanos)) {
      lagsUntilNanos = nowNanos + lagNanos;
    }
    listener.accept(tookNanos);
    readingNanos = 0;
    pollEndedNanos = nowNanos;
  }
}
