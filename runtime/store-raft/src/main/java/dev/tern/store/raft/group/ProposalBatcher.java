package dev.tern.store.raft.group;

import dev.tern.core.port.Loop;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gathers requests into rounds. A round of replication costs the same wake-ups and fsyncs whatever
 * it carries, so a busy leader leaves a gap between two; an idle leader does not wait. Nor does one
 * whose requests come one at a time, each after the last was answered.
 *
 * <p>Busy hosts commit on the same beat. So after the first request a leader waits a little for as
 * many as the last rounds had, and goes as soon as it has them.
 */
final class ProposalBatcher {
  /** A leader that has had a round within this many gaps expects more than one host to ask. */
  private static final int BUSY_GAPS = 8;

  private final Loop loop;
  private final long gapNanos;
  private final BooleanSupplier underWay;
  private final Runnable round;
  private long nextNanos;
  private int requests;
  private int requestsLastRound;
  private int expected;
  private Loop.@Nullable Timer gathering;

  /** {@code underWay} tells whether an earlier round still awaits its syncs. */
  ProposalBatcher(Loop loop, long gapNanos, BooleanSupplier underWay, Runnable round) {
    this.loop = loop;
    this.gapNanos = gapNanos;
    this.underWay = underWay;
    this.round = round;
    nextNanos = loop.nanos();
  }

  void request() {
    requests++;
    long gapLeftNanos = nextNanos - loop.nanos();
    if (requests == 1 && expected > 1 && gapLeftNanos > -BUSY_GAPS * gapNanos) {
      gathering = loop.schedule(Math.max(gapLeftNanos, gapNanos * 2 / 3), this::run);
    } else if (requests == 1 || (gathering != null && requests == expected)) {
      if (gathering != null) {
        gathering.cancel();
        gathering = null;
      }
      if (gapLeftNanos > 0 && (expected > 1 || underWay.getAsBoolean())) {
        loop.schedule(gapLeftNanos, this::run);
      } else {
        loop.execute(this::run);
      }
    }
  }

  private void run() {
    gathering = null;
    // Of two rounds, so that one late host does not lower the count for the next.
    expected = Math.max(requests, requestsLastRound);
    requestsLastRound = requests;
    requests = 0;
    nextNanos = loop.nanos() + gapNanos;
    round.run();
  }
}
