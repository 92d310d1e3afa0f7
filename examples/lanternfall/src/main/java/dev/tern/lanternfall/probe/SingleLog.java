package dev.tern.lanternfall.probe;

import static dev.tern.api.Survives.Loss.REGION;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Survives;
import dev.tern.api.Update;
import java.util.ArrayList;
import java.util.List;

/** A single-instance list, which shows any update that was lost, repeated or reordered. */
@Actor(Instances.SINGLE)
public class SingleLog {
  private final List<String> entries = new ArrayList<>();

  /** Adds an entry, and returns the new length. */
  @Update
  public int append(String entry) {
    entries.add(entry);
    return entries.size();
  }

  /** As {@link #append}, confirmed only once it would survive the destruction of its region. */
  @Update
  @Survives(REGION)
  public int appendSurviving(String entry) {
    return append(entry);
  }

  @Query
  public List<String> entries() {
    return entries;
  }
}
