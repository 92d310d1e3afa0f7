package dev.tern.testkit.wayward;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;

/** A shared actor whose results are as large as its callers like. */
@Actor(Instances.MULTI)
public class Atlas {
  @Query
  public byte[] tile(int bytes) {
    return new byte[bytes];
  }
}
