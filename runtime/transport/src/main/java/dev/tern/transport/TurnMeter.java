package dev.tern.transport;

import io.netty.channel.IoHandlerContext;
import java.util.function.LongConsumer;

/**
 * Measures a loop's turns, without the sleep before each. A timer that saw how late it was would
 * wake the loop a hundred times a second. Use it only on its loop.
 */
final class TurnMeter {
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

  void pollEnded(long nowNanos) {
    pollEndedNanos = nowNanos;
  }

  void turnEnded(long nowNanos) {
    listener.accept(readingNanos + nowNanos - pollEndedNanos);
    readingNanos = 0;
    pollEndedNanos = nowNanos;
  }
}
