package dev.tern.core.task;

import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.SlowCalls;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Gives one task its answers in order, when {@link SlowCalls} lets its code run. A task that has
 * begun cannot be refused, so to it this is only a slower network.
 */
final class PacedAnswers {
  private final Shard shard;
  private final CallAttempt task;

  /** The first is being given, or awaits its turn. */
  private final Queue<Runnable> waiting = new ArrayDeque<>(1);

  PacedAnswers(Shard shard, CallAttempt task) {
    this.shard = shard;
    this.task = task;
  }

  /** Runs it as {@link Shard#run} does, now or later. */
  void give(Runnable answer) {
    waiting.add(answer);
    if (waiting.size() == 1) {
      giveFirst();
    }
  }

  private void giveFirst() {
    shard.host().slowCalls().pace(task, mayRun -> shard.run(() -> turnCame(mayRun)));
  }

  private void turnCame(boolean mayRun) {
    if (mayRun) {
      waiting.element().run();
      waiting.remove();
    }
    if (!waiting.isEmpty()) {
      shard.schedule(0, this::giveFirst);
    }
  }
}
