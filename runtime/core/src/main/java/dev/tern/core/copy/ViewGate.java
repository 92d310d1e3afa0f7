package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.activation.Activation;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.Shard;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * Holds verdicts until they are saved, and the tentative view has them too. While it is being
 * rebased it still shows their updates as tentative: a rejected one at all, and a confirmed one in
 * a place that it did not get.
 */
final class ViewGate {
  private record Held(long position, Runnable output) {}

  private final Shard shard;
  private final Activation activation;
  private final Journal journal;
  private final TentativeView view;
  private final LongSupplier decided;
  private final ArrayDeque<Held> held = new ArrayDeque<>(0);

  /** {@code decided} gives the position of the last update whose verdict is on record. */
  ViewGate(
      Shard shard,
      Activation activation,
      Journal journal,
      TentativeView view,
      LongSupplier decided) {
    this.decided = decided;
    this.shard = shard;
    this.activation = activation;
    this.journal = journal;
    this.view = view;
  }

  boolean isEmpty() {
    return held.isEmpty();
  }

  /** Holds an output that tells of verdicts which are in the open batch or an earlier one. */
  void hold(Runnable output) {
    long position = decided.getAsLong();
    shard.afterCommit(
        activation.pinned(
            () -> {
              held.add(new Held(position, output));
              open();
            }));
  }

  /** Keeps the copy awake until the result is run. */
  Runnable pinCopy() {
    return activation.pinned(() -> {});
  }

  /** As {@link #hold}, for one answer. */
  void answer(CallAttempt attempt, Answer verdict) {
    if (journal.isEmpty() || (verdict instanceof Answer.Confirmed it && view.has(it.version()))) {
      attempt.answerAfterCommit(verdict);
    } else {
      hold(() -> attempt.answer(verdict));
    }
  }

  /** Lets out what the view has caught up with. */
  void open() {
    while (held.peek() instanceof Held next && view.restsOn(next.position())) {
      held.remove().output().run();
    }
  }
}
