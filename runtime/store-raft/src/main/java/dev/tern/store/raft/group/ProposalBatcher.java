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
 * many as the last beats had, and goes as soon as it has them. Unhurried ones wait longer.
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

  /** Whether all the requests of the open round are, or of the last if none is open. */
  private boolean unhurried;

  private boolean barriersOnly;

  /** Whether the open round is for those who missed the last, and so belongs to the same beat. */
  private boolean stragglers;

  private int requestsThisBeat;
  private int requestsLastBeat;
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

  /** An unhurried host needs a barrier only now and then, so that is not taken for another host. */
  void barrier() {
    if (!unhurried) {
      request(false);
    } else if (requests == 0 && !barriersOnly) {
      barriersOnly = true;
      loop.execute(this::runBarriers);
    }
  }

  void request(boolean mayWait) {
    long gapLeftNanos = nextNanos - loop.nanos();
    if (++requests == 1) {
      stragglers = mayWait && !stragglers && gapLeftNanos > -gapNanos / 2;
      // Of two beats, so that a host with nothing for one does not lower the count for the next.
      expected = stragglers ? 1 : Math.max(requestsThisBeat, requestsLastBeat);
      unhurried = true;
    }
    unhurried &= mayWait;
    if (requests == 1 && expected > 1 && gapLeftNanos > -BUSY_GAPS * gapNanos) {
      long patienceNanos = mayWait ? gapNanos * 5 / 4 : gapNanos * 2 / 3;
      gathering = loop.schedule(Math.max(gapLeftNanos, patienceNanos), this::run);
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

  /** They need no sync, so they hold up no later round. */
  private void runBarriers() {
    barriersOnly = false;
    if (requests == 0) {
      unhurried &= nextNanos - loop.nanos() > -BUSY_GAPS * gapNanos;
      round.run();
    }
  }

  private void run() {
    gathering = null;
    if (!stragglers) {
      requestsLastBeat = requestsThisBeat;
      requestsThisBeat = 0;
    }
    requestsThisBeat += requests;
    requests = 0;
    nextNanos = loop.nanos() + gapNanos;
    round.run();
  }
}
