package dev.tern.testkit.junit;

import dev.tern.api.Actor;
import dev.tern.api.Context;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Update;

/** Has one sound way to roll, and three unsound ones that the compiler cannot see. */
@Actor(Instances.MULTI)
public class Dice {
  private long last;

  @Update
  public long roll(Context context) {
    last = context.random().nextLong() + context.now().toEpochMilli();
    return last;
  }

  @Update
  public void rollByTheClock() {
    last = Elsewhere.clock();
  }

  @Update
  public long countRolls() {
    return Elsewhere.count();
  }

  @Update
  public void rollUnlessCounted() {
    if (Elsewhere.counted()) {
      throw new Rejected("counted");
    }
  }

  @Query
  public long last() {
    return last;
  }

  @Query
  public long peek() {
    Dice same = this;
    return ++same.last;
  }
}
