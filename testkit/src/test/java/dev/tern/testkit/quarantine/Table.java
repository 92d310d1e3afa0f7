package dev.tern.testkit.quarantine;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;

/** Counts the moves that are not foul. */
@Actor(Instances.SINGLE)
public class Table {
  private long moves;

  @Update
  public void move(boolean foul) {
    moves++;
    Fouls.stopIf(foul);
  }

  @Update
  public void relay(UpdateContext context, String key, boolean foul) {
    context.send(TableRef.to(key).move(foul));
  }

  @Query
  public long moves(boolean foul) {
    Fouls.stopIf(foul);
    return moves;
  }
}
