package dev.tern.testkit.quarantine;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;

/** A lobby. A risky entry is stopped only while it is armed, which a copy may not know. */
@Actor(Instances.MULTI)
public class Hall {
  private long entries;
  private boolean armed;

  @Update
  public void arm(boolean on) {
    armed = on;
  }

  @Update
  public void enter(boolean risky) {
    entries++;
    Fouls.stopIf(risky && armed);
  }

  @Query
  public long entries() {
    return entries;
  }
}
