package dev.tern.testkit.economy;

import dev.tern.api.EventLog;
import dev.tern.api.Rejected;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;

/** The state and the updates of a scorecard of either kind. */
public abstract class RoundOfPoints {
  private final EventLog<Integer> points = new EventLog<>(4);

  /** Returns the number of its event. A foul is rejected late, and so has to be undone. */
  @Update
  public long score(UpdateContext context, boolean foul) {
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
