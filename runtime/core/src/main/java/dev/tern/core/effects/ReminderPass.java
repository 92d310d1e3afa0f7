package dev.tern.core.effects;

import dev.tern.core.state.Effect.Reminder;
import java.util.HashSet;
import java.util.Set;

/** One going through all of an actor's reminders that were due at a time. */
final class ReminderPass {
  final long atMs;

  /** By name, those that could not run. They hold nobody up. */
  final Set<String> blocked = new HashSet<>(0);

  /** Those that its own firings have set with no delay, which might never end. */
  private final Set<String> chained = new HashSet<>(0);

  boolean takesLazyOnes;
  boolean isThrough;
  long firedInCommit;

  ReminderPass(long atMs) {
    this.atMs = atMs;
  }

  /** Says that one of its firings has set a reminder. */
  void added(Reminder it) {
    blocked.remove(it.name());
    if (it.dueMs() == atMs) {
      chained.add(it.name());
    }
  }

  /** Whether it is not through until this one, which is due, has run. */
  boolean owes(Reminder due) {
    return !blocked.contains(due.name()) && !chained.contains(due.name());
  }
}
