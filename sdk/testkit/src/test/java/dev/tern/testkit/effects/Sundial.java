package dev.tern.testkit.effects;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;

/** Tells the time by a clock that Tern cannot see. */
@Actor(Instances.SINGLE)
public class Sundial {
  private int polished;

  @Update
  public int polish() {
    return ++polished;
  }

  @Query
  public long nanos() {
    return System.nanoTime();
  }
}
