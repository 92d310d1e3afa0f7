package dev.tern.core.effects;

import dev.tern.core.activation.Activation;
import dev.tern.core.port.Loop;
import dev.tern.core.shard.Shard;
import dev.tern.core.state.Effect.Reminder;
import dev.tern.core.state.Effect.Timer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** One actor's timers. They keep it awake, and end with its activation. */
final class ActorTimers {
  private record Running(Timer timer, Loop.Timer clock, long endsMs) {}

  private final Shard shard;
  private final Activation activation;
  private final Runnable onDue;
  private final Map<String, Running> running = new LinkedHashMap<>();

  /** Those that have run out, and can be cancelled until they are taken. */
  private final SequencedMap<String, Timer> due = new LinkedHashMap<>();

  private @Nullable Runnable letRest;
  private long weightBytes;

  /** {@code onDue} asks for a turn in which to {@link #takeDue}. */
  ActorTimers(Shard shard, Activation activation, Runnable onDue) {
    this.shard = shard;
    this.activation = activation;
    this.onDue = onDue;
  }

  long weightBytes() {
    return weightBytes;
  }

  boolean isEmpty() {
    return running.isEmpty();
  }

  /** Stops them all, and returns reminders for what is left of their delays. */
  List<Reminder> takeAsReminders() {
    List<Reminder> reminders = running.values().stream().map(this::asReminder).toList();
    clear();
    return reminders;
  }

  private Reminder asReminder(Running it) {
    long leftMs = Math.max(0, it.endsMs() - shard.host().loop().millis());
    long dueMs = shard.host().regionClock().nowMs() + leftMs;
    return new Reminder(it.timer().name(), dueMs, leftMs, it.timer().letter());
  }

  boolean anyDue() {
    return !due.isEmpty();
  }

  void start(Timer timer) {
    cancel(timer.name());
    if (letRest == null) {
      letRest = activation.pinned(() -> {});
    }
    Runnable ranOut =
        () -> {
          due.put(timer.name(), timer);
          onDue.run();
        };
    Loop.Timer clock = shard.host().loop().scheduleMs(timer.delayMs(), () -> shard.run(ranOut));
    running.put(
        timer.name(), new Running(timer, clock, shard.host().loop().millis() + timer.delayMs()));
    weightBytes += timer.weightBytes();
  }

  /** Call this only in a turn that itself keeps the activation awake. */
  void cancel(String name) {
    Running stopped = running.remove(name);
    if (stopped == null) {
      return;
    }
    stopped.clock().cancel();
    due.remove(name);
    weightBytes -= stopped.timer().weightBytes();
    if (running.isEmpty() && letRest instanceof Runnable release) {
      letRest = null;
      release.run();
    }
  }

  void clear() {
    List.copyOf(running.keySet()).forEach(this::cancel);
  }

  /** Removes the timer that ran out first, and returns it. */
  Timer takeDue() {
    Timer first = due.firstEntry().getValue();
    cancel(first.name());
    return first;
  }
}
