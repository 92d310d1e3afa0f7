package dev.tern.core.sequencer;

import dev.tern.core.link.ShardMessage.Step;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The latest deltas of a state, for as long as they are together smaller than the state itself. */
final class RecentDeltas {
  private static final int MAX_STEPS = 256;

  private final ArrayDeque<Step> steps = new ArrayDeque<>(2);
  private long bytes;

  /** A null delta breaks the chain, so that only a snapshot leads past it. */
  void add(long baseVersion, byte @Nullable [] delta, int stateBytes) {
    if (delta != null) {
      steps.add(new Step(baseVersion, delta));
      bytes += delta.length;
    }
    while (!steps.isEmpty() && (delta == null || bytes > stateBytes || steps.size() > MAX_STEPS)) {
      bytes -= steps.remove().bytes().length;
    }
  }

  /** The steps from a version to the latest, or none if the tail does not reach back to it. */
  List<Step> since(long version) {
    List<Step> later = new ArrayList<>();
    for (Step step : steps.reversed()) {
      later.add(step);
      if (step.baseVersion() == version) {
        return later.reversed();
      }
    }
    return List.of();
  }
}
