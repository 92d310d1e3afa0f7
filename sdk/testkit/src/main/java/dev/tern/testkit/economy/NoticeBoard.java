package dev.tern.testkit.economy;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;
import java.util.ArrayList;
import java.util.List;

/** A list that all regions add to. */
@Actor(Instances.MULTI)
public class NoticeBoard {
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
