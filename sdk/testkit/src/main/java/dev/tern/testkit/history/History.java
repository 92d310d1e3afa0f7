package dev.tern.testkit.history;

import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The record of a finished run.
 *
 * @param heirs for each region that was asked to leave, the region that inherited from it
 * @param grants of the shards that hold multi-instance actors
 */
public record History(
    List<ActorHistory> actors,
    List<Disturbance> disturbances,
    List<Unanswered> unanswered,
    Map<String, String> heirs,
    List<EpochGrant> grants,
    List<StoreRestart> restarts,
    List<LinkStall> stalls,
    Strains strains) {

  /**
   * What may keep a copy from serving though no fault is in force.
   *
   * @param stops whether runs of actor code were stopped, which brings pauses and bans
   * @param evictions whether memory was so short during the faults that actors were evicted
   */
  public record Strains(boolean stops, boolean evictions) {}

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
