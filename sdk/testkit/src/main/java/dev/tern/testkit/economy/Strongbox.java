package dev.tern.testkit.economy;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Survives;
import dev.tern.api.Update;
import java.util.ArrayList;
import java.util.List;

/** A list that shows only what would outlive its region. */
@Actor(Instances.SINGLE)
@Survives(Survives.Loss.REGION)
public class Strongbox {
  private final List<Integer> tags = new ArrayList<>();

  @Update
  public void note(int tag) {
    tags.add(tag);
  }

  @Query
  public List<Integer> tags() {
    return tags;
  }
}
