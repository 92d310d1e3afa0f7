package dev.tern.testkit.cookbook;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Internal;
import dev.tern.api.Query;
import dev.tern.api.Recurrence;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Duration;

@Actor(Instances.SINGLE)
public class Race {
  private static final int FRAMES = 1200;

  private int frame;

  @Update
  public void start(UpdateContext context) {
    context.repeat("tick", Recurrence.every(Duration.ofMillis(50)), RaceRef.self().tick());
  }

  @Internal
  @Update
  public void tick(UpdateContext context) {
    if (++frame >= FRAMES) {
      context.cancel("tick");
    }
  }

  @Query
  public int frame() {
    return frame;
  }
}
