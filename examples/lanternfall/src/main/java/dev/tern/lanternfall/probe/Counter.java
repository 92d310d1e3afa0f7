package dev.tern.lanternfall.probe;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;

/** A single-instance number. However callers race, each of 1 to N is returned exactly once. */
@Actor(Instances.SINGLE)
public class Counter {
  private long value;

  /** Adds one, and returns the new value. */
  @Update
  public long increment() {
    return ++value;
  }

  @Query
  public long value() {
    return value;
  }
}
