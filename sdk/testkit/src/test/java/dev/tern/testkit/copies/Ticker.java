package dev.tern.testkit.copies;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;

/** A small state however many updates it takes, which notices if they come out of order. */
@Actor(Instances.MULTI)
public class Ticker {
  private long ticks;
  private long highest;
  private long late;
  private long headline;

  @Update
  public void tick(long number, byte[] ballast) {
    ticks++;
    late += number < highest ? 1 : 0;
    highest = Math.max(highest, number);
  }

  @Update
  public void publish(long news) {
    headline = news;
  }

  @Query
  public long ticks() {
    return ticks;
  }

  @Query
  public long late() {
    return late;
  }

  @Query
  public long headline() {
    return headline;
  }
}
