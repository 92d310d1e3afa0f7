package dev.tern.testkit.effects;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Recurrence;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Duration;

/** {@link Chores} of a guild. */
@Actor(Instances.MULTI)
public class SharedChores {
  private int done;

  @Update
  public void resetAfter(UpdateContext context, Duration delay) {
    context.remind("reset", delay, SharedChoresRef.self().reset());
  }

  @Update
  public void resetLazily(UpdateContext context, Duration period) {
    context.repeat("reset", Recurrence.every(period).lazily(), SharedChoresRef.self().reset());
  }

  @Update
  public void reset() {
    done = 0;
  }

  @Update
  public int finishOne() {
    return ++done;
  }

  @Update
  public void remindWithoutEnd(UpdateContext context) {
    context.remind("again", Duration.ZERO, SharedChoresRef.self().remindWithoutEnd());
  }

  @Query
  public int done() {
    return done;
  }
}
