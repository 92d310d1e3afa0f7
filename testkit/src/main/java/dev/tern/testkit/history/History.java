package dev.tern.testkit.history;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The record of a finished run.
 *
 * @param heirs for each region that was asked to leave, the region that inherited from it
 * @param duplicating whether the network repeated messages. A repeated attempt may be applied
 *     although its twin was refused.
 */
public record History(
    List<ActorHistory> actors,
    List<Disturbance> disturbances,
    List<Unanswered> unanswered,
    Map<String, String> heirs,
    boolean duplicating) {

  /** Whether none of the disturbances that matter was in force at any time in the span. */
  public boolean spared(long fromNanos, long toNanos, Predicate<Disturbance> matters) {
    for (Disturbance it : disturbances) {
      if (it.overlaps(fromNanos, toNanos) && matters.test(it)) {
        return false;
      }
    }
    return true;
  }

  /** Whether a region is the other, or has inherited from it. */
  public boolean answersFor(String region, String other) {
    String heir = heirs.get(other);
    return region.equals(other) || (heir != null && answersFor(region, heir));
  }
}
