package dev.tern.testkit.backlog;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;

/** An actor that a small update makes large. */
@Actor(Instances.MULTI)
public class Granary {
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
