package dev.tern.testkit.market;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;
import java.util.ArrayList;
import java.util.List;

/** Keeps the books of deleted traders, and the gifts that neither end was left to take. */
@Actor(Instances.SINGLE)
public class Archive {
  static final String KEY = "archive";

  /** A trader's books as it left them. */
  public record Grave(String key, Books books) {}

  /** All that is kept. */
  public record Contents(List<Grave> graves, List<Books.Gift> unclaimed) {}

  private final List<Grave> graves = new ArrayList<>();
  private final List<Books.Gift> unclaimed = new ArrayList<>();

  @Update
  public void bury(String key, Books books) {
    graves.add(new Grave(key, books));
  }

  @Update
  public void keepUnclaimed(Books.Gift gift) {
    unclaimed.add(gift);
  }

  @Query
  public Contents contents() {
    return new Contents(graves, unclaimed);
  }
}
