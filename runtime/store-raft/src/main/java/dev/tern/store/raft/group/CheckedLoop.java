package dev.tern.store.raft.group;

import dev.tern.core.Check;
import dev.tern.core.port.Loop;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One replica's use of a shared loop. A check that fails in one of its turns is reported to it. */
record CheckedLoop(Loop shared, Consumer<Check.Failed> onFailure) implements Loop {
  /** Runs a task now. */
  void run(Runnable task) {
    try {
      task.run();
    } catch (Check.Failed e) {
      onFailure.accept(e);
    }
  }

  @Override
  public void execute(Runnable task) {
    shared.execute(() -> run(task));
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return shared.schedule(delayNanos, () -> run(task));
  }

  @Override
  public long nanos() {
    return shared.nanos();
  }

  @Override
  public long wallMs() {
    return shared.wallMs();
  }

  @Override
  public long wallMicros() {
    return shared.wallMicros();
  }

  @Override
  public RandomGenerator random() {
    return shared.random();
  }
}
