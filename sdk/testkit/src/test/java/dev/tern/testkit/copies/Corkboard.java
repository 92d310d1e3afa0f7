package dev.tern.testkit.copies;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;

/** Each update moves all of the state, so a delta on the wrong base spoils it. */
@Actor(Instances.MULTI)
public class Corkboard {
  private String text = "";

  @Update
  public void pin(String notice) {
    text = notice + text;
  }

  @Query
  public String text() {
    return text;
  }
}
