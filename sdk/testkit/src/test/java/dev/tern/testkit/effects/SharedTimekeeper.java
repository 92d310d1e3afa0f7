package dev.tern.testkit.effects;

import dev.tern.api.Actor;
import dev.tern.api.Context;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.util.List;

/** Keeps a {@link TurnBook}. */
@Actor(Instances.MULTI)
public class SharedTimekeeper {
  private TurnBook book = new TurnBook();

  /** Sets so many reminders, each of which sets itself again so many times. */
  @Update
  public void plan(UpdateContext context, String name, int count, long delayMs, int again) {
    for (int i = 0; i < count; i++) {
      book.remind(
          context, name + i, delayMs + i / 4, SharedTimekeeperRef.self().ring(name + i, again));
    }
  }

  @Update
  public void ring(UpdateContext context, String name, int again) {
    book.rang(context, name);
    if (again > 0) {
      book.remind(context, name, 0, SharedTimekeeperRef.self().ring(name, again - 1));
    }
  }

  @Update
  public void turn(UpdateContext context, String kind) {
    book.turn(context, kind);
  }

  @Query
  public List<String> faults(Context context) {
    return book.faults(context);
  }

  @Query
  public int turns() {
    return book.turns();
  }
}
