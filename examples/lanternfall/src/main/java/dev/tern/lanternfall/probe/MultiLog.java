package dev.tern.lanternfall.probe;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;
import java.util.ArrayList;
import java.util.List;

/** A multi-instance list, which shows any update that was lost, repeated or reordered. */
@Actor(Instances.MULTI)
public class MultiLog {
  private final List<String> entries = new ArrayList<>();

  /** Adds an entry, and returns the new length. */
  @Update
  public int append(String entry) {
    entries.add(entry);
    return entries.size();
  }

  @Query
  public List<String> entries() {
    return entries;
  }
}
