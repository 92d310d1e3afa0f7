package dev.tern.testkit.backlog;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;

/** Keeps the bytes that it is given. */
@Actor(Instances.SINGLE)
public class Knapsack {
  private byte[] contents = new byte[0];

  @Update
  public void pack(byte[] bytes) {
    contents = bytes;
  }

  @Query
  public int size() {
    return contents.length;
  }
}
