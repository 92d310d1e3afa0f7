package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.port.Loop;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.Update;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** A {@link StandIn}'s tentative view. It holds so little that a rebase or an undo fits a turn. */
final class StandInView {
  private static final long MOST_NANOS = 20_000_000;

  private final Loop loop;
  private final LiveState state;
  private long spentNanos;

  private StandInView(Loop loop, LiveState prefix) {
    this.loop = loop;
    this.state = prefix;
  }

  /** Null if the updates cannot be applied to this prefix, or not soon enough. */
  static @Nullable StandInView of(
      Loop loop, LiveState prefix, Collection<StandIn.Accepted> accepted) {
    StandInView view = new StandInView(loop, prefix);
    if (prefix.unreadable() != null) {
      return null;
    }
    for (StandIn.Accepted each : accepted) {
      Answer outcome = view.apply(each.update());
      if (outcome instanceof Answer.Refused
          || prefix.stop() != null
          || view.spentNanos > 2 * MOST_NANOS) {
        return null;
      }
    }
    return view;
  }

  LiveState state() {
    if (state.stop() != null) {
      state.recover();
    }
    return state;
  }

  boolean full() {
    return spentNanos > MOST_NANOS;
  }

  Answer apply(Update update) {
    long startNanos = loop.nanos();
    Answer outcome = state.apply(update);
    long nanos = loop.nanos() - startNanos;
    if (state.stop() == null) {
      spentNanos += nanos;
    }
    return outcome;
  }
}
