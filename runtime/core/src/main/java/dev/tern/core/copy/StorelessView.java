package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.port.Loop;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.RecordedUpdate;
import java.util.Collection;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link StorelessCopy}'s tentative view. It holds so little that a rebase or an undo fits a
 * turn.
 */
final class StorelessView {
  private static final long MOST_NANOS = 20_000_000;

  private final Loop loop;
  private final LiveState state;
  private final Supplier<ConfirmedKeys.OfPrefix> keys;
  private long spentNanos;

  private StorelessView(Loop loop, LiveState prefix, Supplier<ConfirmedKeys.OfPrefix> keys) {
    this.keys = keys;
    this.loop = loop;
    this.state = prefix;
  }

  /** Null if the updates cannot be applied to this prefix, or not soon enough. */
  static @Nullable StorelessView of(
      Loop loop,
      LiveState prefix,
      Supplier<ConfirmedKeys.OfPrefix> keys,
      Collection<StorelessCopy.Accepted> accepted) {
    StorelessView view = new StorelessView(loop, prefix, keys);
    if (prefix.unreadable() != null) {
      return null;
    }
    for (StorelessCopy.Accepted each : accepted) {
      Answer outcome = view.apply(each.update());
      if (outcome instanceof Answer.Refused
          || outcome instanceof Answer.InDoubt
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

  Answer apply(RecordedUpdate update) {
    if (update.id().chosen() && keys.get().insteadOfRunning(update) instanceof Answer instead) {
      return instead;
    }
    long startNanos = loop.nanos();
    Answer outcome = state.apply(update);
    long nanos = loop.nanos() - startNanos;
    if (state.stop() == null) {
      spentNanos += nanos;
    }
    return outcome;
  }
}
