package dev.tern.lanternfall;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;

/** Where gold goes that no player is left to own. It rejects nothing, so none is ever lost. */
@Actor(Instances.SINGLE)
public class Treasury {
  /** The key of the only one. */
  public static final String CROWN = "crown";

  private long gold;

  @Update
  public void deposit(long amount) {
    // What cannot be counted fails, and so stays with its sender as a dead letter.
    gold = Math.addExact(gold, amount);
  }

  @Query
  public long gold() {
    return gold;
  }
}
