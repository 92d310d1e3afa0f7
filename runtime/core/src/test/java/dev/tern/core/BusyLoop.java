package dev.tern.core;

import dev.tern.core.port.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A loop whose time the test moves. Timers with a delay never run. */
public final class BusyLoop implements Loop {
  public long nanos;
  public long otherWorkMs;
  private List<Runnable> due = new ArrayList<>();

  public void endTurn() {
    nanos += otherWorkMs * 1_000_000;
    List<Runnable> tasks = due;
    due = new ArrayList<>();
    tasks.forEach(Runnable::run);
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMs() {
    return millis();
  }

  @Override
  public RandomGenerator random() {
    return new SplittableRandom(1);
  }

  @Override
  public void execute(Runnable task) {
    due.add(task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    if (delayNanos == 0) {
      due.add(task);
    }
    return () -> {};
  }
}
