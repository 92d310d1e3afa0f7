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
  private boolean mended;

  @Update
  public void bury(String key, Books books) {
    graves.add(new Grave(key, books));
  }

  @Update
  public void keepUnclaimed(Books.Gift gift) {
    unclaimed.add(gift);
  }

  /** Until it is mended, it fails unless the archive's size and the gift's tag happen to agree. */
  @Update
  public void keepCursed(Books.Gift gift) {
    unclaimed.add(gift);
    if (!mended && (unclaimed.size() + gift.tag()) % 3 != 0) {
      throw new IllegalStateException("broken");
    }
  }

  @Update
  public void mend() {
    mended = true;
  }

  @Query
  public Contents contents() {
    return new Contents(graves, unclaimed);
  }
}
