package dev.tern.server.http;

import dev.tern.core.port.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Runs its timers only when it is told to. */
final class SlowLoop implements Loop {
  private record Due(long atNanos, Runnable task) {}

  private final List<Due> timers = new ArrayList<>();
  long nowMs;

  void turnAt(long ms) {
    nowMs = ms;
    List<Due> due = timers.stream().filter(it -> it.atNanos <= nanos()).toList();
    timers.removeAll(due);
    due.forEach(it -> it.task.run());
  }

  @Override
  public long nanos() {
    return nowMs * 1_000_000;
  }

  @Override
  public long wallMs() {
    return nowMs;
  }

  @Override
  public RandomGenerator random() {
    return RandomGenerator.getDefault();
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Due due = new Due(nanos() + delayNanos, task);
    timers.add(due);
    return () -> timers.remove(due);
  }
}
