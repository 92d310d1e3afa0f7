package dev.tern.core.sight;

import dev.tern.core.ActorId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which actors the sampled calls went to. */
public final class HotActors {
  private static final int MOST_TALLIED = 8 * CallSampler.PICKS_A_PERIOD;
  private static final int SHOWN = 10;

  /** Among many actors that are all lukewarm, some are picked once or twice by chance. */
  private static final int TELLING_PICKS = 4;

  /** An actor, and about how many calls it had in a period. */
  public record Spot(ActorId actor, long calls) {}

  private static final class Tally {
    long calls;
    int picks;
  }

  private final Map<ActorId, Tally> tallies = new HashMap<>();

  /** Whether any call has gone unpicked in this period. */
  private boolean sampled;

  HotActors() {}

  void add(ActorId actor, long weight) {
    sampled |= weight > 1;
    Tally tally =
        tallies.size() < MOST_TALLIED
            ? tallies.computeIfAbsent(actor, _ -> new Tally())
            : tallies.get(actor);
    if (tally != null) {
      tally.calls += weight;
      tally.picks++;
    }
  }

  /** The hottest first. It starts the count afresh. */
  List<Spot> take() {
    List<Spot> hottest =
        tallies.entrySet().stream()
            .filter(it -> !sampled || it.getValue().picks >= TELLING_PICKS)
            .map(it -> new Spot(it.getKey(), it.getValue().calls))
            .sorted(Comparator.comparingLong(Spot::calls).reversed())
            .limit(SHOWN)
            .toList();
    tallies.clear();
    sampled = false;
    return hottest;
  }
}
