package dev.tern.store.raft.group;

import dev.tern.core.port.Loop;

/**
 * Runs a task when asked, but no sooner than a gap after its last run. A round of replication costs
 * the same wake-ups and fsyncs whatever it carries, so a busy leader gathers all that arrives in a
 * gap into one; an idle leader does not wait.
 */
final class Beat {
  /** A leader that has had a round within this many gaps expects more than one host to ask. */
  private static final int BUSY_GAPS = 4;

  /**
   * Busy hosts commit on the same beat, so after the first the rest come within this part of a gap.
   */
  private static final int GATHER_SHARE = 6;

  private final Loop loop;
  private final long gapNanos;
  private final Runnable task;
  private long nextNanos;
  private boolean due;

  Beat(Loop loop, long gapNanos, Runnable task) {
    this.loop = loop;
    this.gapNanos = gapNanos;
    this.task = task;
    nextNanos = loop.nanos();
  }

  void request() {
    if (due) {
      return;
    }
    due = true;
    long waitNanos = nextNanos - loop.nanos();
    if (waitNanos > -BUSY_GAPS * gapNanos) {
      waitNanos = Math.max(waitNanos, gapNanos / GATHER_SHARE);
    }
    if (waitNanos > 0) {
      loop.schedule(waitNanos, this::run);
    } else {
      loop.execute(this::run);
    }
  }

  private void run() {
    due = false;
    nextNanos = loop.nanos() + gapNanos;
    task.run();
  }
}
