package dev.tern.testkit.backlog;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;
import dev.tern.api.spi.RunStopped;

/** A {@link Kiln} that has copies. */
@Actor(Instances.MULTI)
public class SharedKiln {
  private long firings;

  @Update
  public void fire(int ms) {
    Effort.spendMs(ms);
    firings++;
  }

  @Update
  public void stoke(int ms) {
    fire(ms);
  }

  @Update
  public void overheat() {
    Effort.spendMs(450);
    throw new RunStopped(RunStopped.Kind.SPINNING);
  }

  @Query
  public long inspect(int ms) {
    Effort.spendMs(ms);
    return firings;
  }
}
