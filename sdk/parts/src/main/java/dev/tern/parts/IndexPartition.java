package dev.tern.parts;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Ranking;
import dev.tern.api.Update;
import java.util.List;
import java.util.Optional;

/** The entries of a {@link ValueIndex} whose ids hash alike. */
@Actor(Instances.MULTI)
public class IndexPartition {
  /** Parts an entry's two halves, and sorts before all else. */
  static final String GAP = "\0";

  /** All scores are 0, so these are sorted sets of text, which cost only a copy to load. */
  private Ranking byValue = new Ranking();

  private Ranking byId = new Ranking();

  @Update
  public void put(String id, Optional<String> value) {
    for (String old : between(byId, id + GAP, id + "\1", 1)) {
      byId.remove(old);
      byValue.remove(old.substring(id.length() + 1) + GAP + id);
    }
    if (value.isPresent()) {
      byId.put(id + GAP + value.get(), 0);
      byValue.put(value.get() + GAP + id, 0);
    }
  }

  /** The first entries from one text on that sort before another. */
  @Query
  public List<String> scan(String from, String before, int most) {
    return between(byValue, from, before, Partitions.checkedRows(most));
  }

  private static List<String> between(Ranking sorted, String from, String before, int most) {
    int first = Partitions.placeOf(new Ranking.Entry(from, 0), sorted);
    int end = Partitions.placeOf(new Ranking.Entry(before, 0), sorted);
    return sorted.range(first, Math.min(most, end - first)).stream()
        .map(Ranking.Entry::name)
        .toList();
  }
}
