package dev.tern.testkit.effects;

import dev.tern.api.Actor;
import dev.tern.api.Context;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;

/** Tells the time only once it has been uncovered. */
@Actor(Instances.SINGLE)
public class Sundial {
  private boolean uncovered;

  @Update
  public void uncover() {
    uncovered = true;
  }

  @Query
  public long seconds(Context context) {
    return uncovered ? context.now().getEpochSecond() : 0;
  }
}
