package dev.tern.testkit.backlog;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;

/** A single-instance {@link Granary}. */
@Actor(Instances.SINGLE)
public class Silo {
  private byte[] grain = {};

  @Update
  public void fill(int bytes) {
    Effort.allocate(bytes);
    grain = new byte[grain.length + bytes];
  }

  @Query
  public int size() {
    return grain.length;
  }
}
