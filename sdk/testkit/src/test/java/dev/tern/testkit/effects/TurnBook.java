package dev.tern.testkit.effects;

import dev.tern.api.Context;
import dev.tern.api.Letter;
import dev.tern.api.Recurrence;
import dev.tern.api.UpdateContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** An actor's own account of its reminders, against which it holds the time of each turn. */
public final class TurnBook {
  static final String LAZY = "lazy";
  private static final Duration LAZY_PERIOD = Duration.ofSeconds(10);

  private final Map<String, Long> dueMs = new LinkedHashMap<>();
  private final Set<Long> drawn = new LinkedHashSet<>();
  private final List<String> faults = new ArrayList<>();
  private int turns;

  /** A reminder with no delay is due at once, and is not owed to the turns of that same time. */
  void remind(UpdateContext context, String name, long delayMs, Letter letter) {
    dueMs.put(name, context.now().toEpochMilli() + Math.max(1, delayMs));
    context.remind(name, Duration.ofMillis(delayMs), letter);
  }

  void repeatLazily(UpdateContext context, Letter letter) {
    dueMs.put(LAZY, context.now().plus(LAZY_PERIOD).toEpochMilli());
    context.repeat(LAZY, Recurrence.every(LAZY_PERIOD).lazily(), letter);
  }

  void rang(UpdateContext context, String name) {
    long nowMs = context.now().toEpochMilli();
    long wasDueMs = dueMs.remove(name);
    faults.addAll(passed(name, wasDueMs - 2));
    if (name.equals(LAZY)) {
      long periodMs = LAZY_PERIOD.toMillis();
      dueMs.put(LAZY, wasDueMs + ((nowMs - wasDueMs) / periodMs + 1) * periodMs);
    }
  }

  void turn(UpdateContext context, String kind) {
    turns++;
    faults.addAll(passed(kind, context.now().toEpochMilli()));
    if (!drawn.add(context.random().nextLong())) {
      faults.add(kind + " drew another turn's numbers");
    }
  }

  int turns() {
    return turns;
  }

  List<String> faults(Context context) {
    List<String> all = new ArrayList<>(faults);
    all.addAll(passed("query", context.now().toEpochMilli()));
    return all;
  }

  private List<String> passed(String kind, long atMs) {
    return dueMs.entrySet().stream()
        .filter(it -> it.getValue() <= atMs)
        .limit(faults.isEmpty() ? 1 : 0)
        .map(it -> "%s passed %s by %d ms".formatted(kind, it.getKey(), atMs - it.getValue()))
        .toList();
  }
}
