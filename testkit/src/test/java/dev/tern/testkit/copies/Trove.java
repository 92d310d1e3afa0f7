package dev.tern.testkit.copies;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Rejected;
import dev.tern.api.Update;
import java.util.LinkedHashSet;
import java.util.Set;

/** Chests that each give a large result, and only once. */
@Actor(Instances.MULTI)
public class Trove {
  private Set<Integer> opened = new LinkedHashSet<>();

  @Update
  public byte[] open(int chest) {
    if (opened.contains(chest)) {
      throw new Rejected("already open");
    }
    return search(chest);
  }

  /** Finds nothing in a chest that is open. */
  @Update
  public byte[] search(int chest) {
    return new byte[opened.add(chest) ? 500_000 : 0];
  }
}
