package dev.tern.local.wan;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;

/** One direction between two regions: says when bytes leave and arrive. Shared by all threads. */
final class Link {
  private static final double PACKET_BYTES = 1448;
  private static final double LEAST_TIMEOUT_MS = 200;
  private static final int MOST_TIMEOUTS = 6;

  private final AtomicLong idleFromNanos = new AtomicLong(Long.MIN_VALUE);
  private final LongAdder deliveredBytes = new LongAdder();
  private volatile LinkPlan plan;

  Link(LinkPlan plan) {
    this.plan = plan;
  }

  void follow(LinkPlan next) {
    plan = next;
  }

  boolean barsDetour() {
    return plan.outage() instanceof LinkPlan.Outage it && it.noDetour();
  }

  boolean isCut() {
    LinkPlan current = plan;
    LinkPlan.Outage outage = current.outage();
    return current.lossPct() >= 100
        || (outage != null && outage.cutsAt(System.currentTimeMillis()));
  }

  /** Takes the link's next free time for these bytes, and says when the last of them has left. */
  long departureNanos(int bytes, long nowNanos) {
    long busyNanos = (long) (bytes * 8e3 / plan.mbitS());
    return idleFromNanos.accumulateAndGet(
        nowNanos, (idleFrom, now) -> Math.max(idleFrom, now) + busyNanos);
  }

  /**
   * Draws the time from leaving to arriving. A lost packet costs what it costs TCP: a round trip to
   * be noticed and sent again, and then a doubling timeout each time that it is lost anew.
   */
  long flightNanos(int bytes, RandomGenerator random) {
    LinkPlan current = plan;
    double loss = current.lossPct() / 100;
    double flightMs = current.delayMs() + random.nextDouble() * current.jitterMs();
    if (loss > 0 && random.nextDouble() >= Math.pow(1 - loss, Math.ceil(bytes / PACKET_BYTES))) {
      double roundTripMs = 2 * current.delayMs();
      flightMs += roundTripMs;
      for (int timeouts = 0; timeouts < MOST_TIMEOUTS && random.nextDouble() < loss; timeouts++) {
        flightMs += (LEAST_TIMEOUT_MS + roundTripMs) * (1 << timeouts);
      }
    }
    return (long) (flightMs * 1e6);
  }

  void delivered(int bytes) {
    deliveredBytes.add(bytes);
  }

  EmulatorControl.Traffic traffic() {
    LinkPlan current = plan;
    return new EmulatorControl.Traffic(current.from(), current.to(), deliveredBytes.sum());
  }
}
