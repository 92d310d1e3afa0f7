package dev.tern.testkit.market;

import dev.tern.api.Actor;
import dev.tern.api.Expires;
import dev.tern.api.Instances;
import dev.tern.api.OnDelete;
import dev.tern.api.Query;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.temporal.ChronoUnit;

/** A trader that does nothing but expire. */
@Actor(Instances.SINGLE)
@Expires(after = 2, unit = ChronoUnit.SECONDS)
public class Mayfly {
  private Books books = new Books();

  @Update
  public void touch() {
    books.doomed = true;
  }

  @OnDelete
  void died(UpdateContext context) {
    books.archive(context);
  }

  @Query
  public Books books() {
    return books;
  }
}
