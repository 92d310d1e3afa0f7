package dev.tern.local.wan;

import org.jspecify.annotations.Nullable;

/**
 * How one direction of the link between two regions is to behave.
 *
 * @param delayMs one way
 * @param jitterMs a uniform extra on the delay
 * @param lossPct the share of packets that have to be sent again
 * @param mbitS shared by all the connections that cross it
 */
public record LinkPlan(
    String from,
    String to,
    double delayMs,
    double jitterMs,
    double lossPct,
    double mbitS,
    @Nullable Outage outage) {

  /**
   * A cut.
   *
   * @param flapMs if above 0, the link is cut for this long, then whole for this long, and so on
   * @param noDetour whether no third region can relay between the two either
   */
  public record Outage(long sinceEpochMs, long flapMs, boolean noDetour) {
    boolean cutsAt(long epochMs) {
      return flapMs == 0 || (epochMs - sinceEpochMs) / flapMs % 2 == 0;
    }
  }
}
