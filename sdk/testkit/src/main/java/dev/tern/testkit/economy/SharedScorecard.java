package dev.tern.testkit.economy;

import dev.tern.api.Actor;
import dev.tern.api.EventLog;
import dev.tern.api.Instances;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;

/** A {@link Scorecard} that all regions write on. */
@Actor(Instances.MULTI)
public class SharedScorecard {
  private EventLog<Integer> points = new EventLog<>(4);

  @Update
  public long score(UpdateContext context, boolean foul) {
    return Scorecard.publish(points, context, foul);
  }

  @Update
  public void endRound(UpdateContext context) {
    context.clear();
  }
}
