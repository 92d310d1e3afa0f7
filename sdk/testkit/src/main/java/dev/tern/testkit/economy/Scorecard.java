package dev.tern.testkit.economy;

import dev.tern.api.Actor;
import dev.tern.api.EventLog;
import dev.tern.api.Instances;
import dev.tern.api.Rejected;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;

/** Publishes the points of a round, and is cleared after it. */
@Actor(Instances.SINGLE)
public class Scorecard {
  private EventLog<Integer> points = new EventLog<>(4);

  /** Returns the number of its event. A foul is rejected late, and so has to be undone. */
  @Update
  public long score(UpdateContext context, boolean foul) {
    return publish(points, context, foul);
  }

  static long publish(EventLog<Integer> points, UpdateContext context, boolean foul) {
    long number = points.publish(context, 1);
    if (foul) {
      throw new Rejected("foul");
    }
    return number;
  }

  @Update
  public void endRound(UpdateContext context) {
    context.clear();
  }
}
