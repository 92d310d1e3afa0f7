package dev.tern.core.effects;

import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.directory.Location;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.state.Effect.Send;

/**
 * Begins the tasks that no caller asks for. Each gets its log and its mark in the open batch, in
 * which its actor must be saved too, so that the letter or the reminder is used up with that.
 */
public interface TaskStarter {
  /** Where an actor's tasks keep their records, within one of its turns. */
  interface Records {
    void keepForTask(CallId id, StoredOutcome record);

    Location location();
  }

  /** Whether a new task may begin. */
  boolean haveRoomFor(ActorId actor, int method);

  /** Whether so many tasks are awake that some sleepers have to wait. */
  boolean areSleepersHeld();

  /** Whether this one has to. */
  boolean isHeld(byte[] packed);

  void start(Send letter, Records records);

  /**
   * Takes up a task that has slept in its actor's header.
   *
   * @param lateMs how long ago it was due
   * @param mayHaveWoken whether it may have gone on, in a past that a restore has undone
   */
  void wake(byte[] packed, long lateMs, boolean mayHaveWoken, Records records);
}
