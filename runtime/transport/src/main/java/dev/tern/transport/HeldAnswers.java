package dev.tern.transport;

import dev.tern.core.port.Loop;
import org.jspecify.annotations.Nullable;

/**
 * The writes to a loop's clients. After a doze they may be held for a moment, so that the answers
 * which are ready at once share a write with those that wait for the commit.
 */
final class HeldAnswers {
  private final Endpoint loop;
  private final FlushScheduler writes;
  private boolean holding;
  private long untilNanos;
  private long plannedNanos = System.nanoTime();
  private Loop.@Nullable Timer end;

  HeldAnswers(Endpoint loop, long lingerNanos) {
    this.loop = loop;
    this.writes = new FlushScheduler(loop, lingerNanos);
  }

  void add(PackingPeer client) {
    writes.add(client);
  }

  /** Plans to hold writes from the end of the present doze until this time. */
  void plan(long nanos) {
    plannedNanos = nanos;
  }

  /** What the last hold has left is not held again. */
  void dozeEnded() {
    release();
    writes.flush();
    holding = true;
    untilNanos = plannedNanos;
  }

  /** What is held leaves at the end of this turn. */
  void release() {
    holding = false;
    if (end != null) {
      end.cancel();
      end = null;
    }
  }

  private long leftNanos() {
    return holding ? Math.max(0, untilNanos - loop.nanos()) : 0;
  }

  void flush() {
    writes.flush();
  }

  void turnEnded() {
    long leftNanos = writes.isEmpty() ? 0 : leftNanos();
    if (leftNanos == 0) {
      writes.turnEnded();
    } else if (end == null) {
      end = loop.schedule(leftNanos, true, this::release);
    }
  }
}
