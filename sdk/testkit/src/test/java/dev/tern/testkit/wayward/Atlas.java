package dev.tern.testkit.wayward;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;

/** A shared actor whose results are as large as its callers like. */
@Actor(Instances.MULTI)
public class Atlas {
  private int edge;

  @Update
  public void widen() {
    edge++;
  }

  @Query
  public byte[] border() {
    return new byte[edge];
  }

  @Query
  public byte[] tile(int bytes) {
    return new byte[bytes];
  }
}
