package dev.tern.testkit.wayward;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;

/** An actor after an upgrade: a field and methods are new, and an old method has changed. */
@Actor(Instances.MULTI)
public class Purse {
  private long gold;
  private long gems;

  @Update
  public long earn(long amount) {
    gold += 100 * amount;
    return gold;
  }

  @Update
  public void findGem() {
    gems++;
  }

  @Query
  public String contents() {
    return gold + " gold, " + gems + " gems";
  }
}
