package dev.tern.testkit.effects;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Duration;

/** Counts chores until a reminder resets the count. */
@Actor(Instances.SINGLE)
public class Chores {
  private int done;
  private int resets;

  @Update
  public void resetAfter(UpdateContext context, Duration delay, int times) {
    for (int i = 0; i < times; i++) {
      context.remind("reset" + i, delay, ChoresRef.self().reset());
    }
  }

  @Update
  public void reset() {
    done = 0;
    resets++;
  }

  @Update
  public void finishOne() {
    done++;
  }

  @Update
  public void tellToFinishOne(UpdateContext context, String other) {
    context.send(ChoresRef.to(other).finishOne());
  }

  @Update
  public void remindWithoutEnd(UpdateContext context) {
    context.remind("again", Duration.ZERO, ChoresRef.self().remindWithoutEnd());
  }

  @Query
  public int done() {
    return done;
  }

  @Query
  public int resets() {
    return resets;
  }
}
