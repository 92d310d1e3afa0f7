package dev.tern.testkit.trades;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Recurrence;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Trades cards, and loses them all at the end of each season, by a lazy reminder. */
@Actor(Instances.SINGLE)
public class Deck {
  private int cards;

  @Update
  public int add(int count) {
    return cards += count;
  }

  @Update
  public void beginSeasons(UpdateContext context, Duration length) {
    context.repeat("season", Recurrence.every(length).lazily(), DeckRef.self().endSeason());
  }

  @Update
  public void endSeason() {
    cards = 0;
  }

  @Task
  public static CompletableFuture<Void> buy(TaskContext context, String seller) {
    return context.together(DeckRef.to(seller).add(-1), DeckRef.to(context.key()).add(1));
  }

  @Query
  public int cards() {
    return cards;
  }
}
