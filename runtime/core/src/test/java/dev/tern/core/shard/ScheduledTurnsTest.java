package dev.tern.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class ScheduledTurnsTest {
  private final List<String> ran = new ArrayList<>();
  private final List<Runnable> timers = new ArrayList<>();

  @Test
  void eachTimerRunsItsOwnTurn() {
    ScheduledTurns turns = new ScheduledTurns(Runnable::run);
    timers.add(turns.add(() -> ran.add("first")));
    timers.add(turns.add(() -> ran.add("second")));

    timers.reversed().forEach(Runnable::run);

    assertThat(ran).containsExactly("second", "first");
  }

  @Test
  @Timeout(120)
  void theTimersOfAnEndedEpochKeepNothingOfItAndRunNothing() throws InterruptedException {
    WeakReference<Object> epoch = endedEpochWithTimers();

    while (!epoch.refersTo(null)) {
      System.gc();
      Thread.sleep(10);
    }
    timers.forEach(Runnable::run);

    assertThat(ran).isEmpty();
  }

  private WeakReference<Object> endedEpochWithTimers() {
    Object epoch = new Object();
    ScheduledTurns turns = new ScheduledTurns(_ -> ran.add("in " + epoch));
    timers.add(turns.add(() -> ran.add("before the end of " + epoch)));
    turns.close();
    timers.add(turns.add(() -> ran.add("after the end of " + epoch)));
    return new WeakReference<>(epoch);
  }
}
