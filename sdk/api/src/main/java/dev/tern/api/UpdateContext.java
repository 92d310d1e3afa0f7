package dev.tern.api;

import java.time.Duration;

/**
 * What an update may ask for beyond a change of its state. Declare it as the first parameter.
 *
 * <p>All that is asked is saved with the update, and happens only once that is confirmed. An update
 * that throws has asked for nothing, and neither has a tentative run on a copy.
 */
public interface UpdateContext extends Context {
  /**
   * Has another update applied exactly once, wherever its actor lives and however long that takes.
   * Letters from one actor to another are applied in the order sent. A letter to a task starts it,
   * once, and does not wait for its end.
   */
  void send(Letter letter);

  /**
   * Has a letter delivered once the delay has passed, even if its actor has since crashed, moved or
   * gone dormant. It replaces any reminder or timer of this name.
   */
  void remind(String name, Duration delay, Letter letter);

  /**
   * As {@link #remind}, but again and again until it is cancelled or replaced. The letter must be
   * to this actor, and have no fallback. Of the times that pass while the actor has no host, one is
   * made up for.
   */
  void repeat(String name, Recurrence schedule, Letter letter);

  /**
   * As {@link #remind}, but cheaper, more punctual and only in memory: a crash or a move forgets
   * it. The delay is at most ten minutes.
   */
  void startTimer(String name, Duration delay, Letter letter);

  /**
   * A new key that nobody can foresee, and that is the same if the update runs again. It names the
   * region of a single-instance actor, so that using it needs no other. A multi-instance actor's
   * copies must agree, so there it names the region of the actor's own key, if that was minted.
   */
  String mintKey();

  /** Drops the reminder or timer of this name, if there is one. */
  void cancel(String name);

  /**
   * Deletes this actor for good when the update returns. Its letters are still delivered, its
   * reminders are not, and every later call to its key is rejected.
   */
  void delete();

  /**
   * As {@link #delete}, but the key can be used again: the next update finds a new actor, whose
   * version goes on from this one's.
   */
  void clear();

  /** Deletes this actor once the delay has passed. Asking again replaces the delay. */
  void deleteAfter(Duration delay);
}
