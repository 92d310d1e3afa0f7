package dev.tern.testkit.backlog;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;
import java.util.ArrayList;
import java.util.List;

/** A small list whose updates are large. Once one is ordered, none of its bytes is needed. */
@Actor(Instances.MULTI)
public class Chronicle {
  private final List<Integer> tags = new ArrayList<>();

  /** Returns the tag's place in the list. */
  @Update
  public int enter(int tag, byte[] padding) {
    tags.add(tag);
    return tags.size() - 1;
  }

  @Query
  public List<Integer> tags() {
    return tags;
  }
}
