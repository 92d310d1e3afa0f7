package dev.tern.testkit.effects;

import dev.tern.api.Actor;
import dev.tern.api.Expires;
import dev.tern.api.Instances;
import dev.tern.api.Recurrence;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Duration;
import java.time.temporal.ChronoUnit;

/** Expires, and has a lazy reminder with a shorter period. */
@Actor(Instances.SINGLE)
@Expires(after = 40, unit = ChronoUnit.SECONDS)
public class Lodger {
  private int resets;

  @Update
  public void moveIn(UpdateContext context) {
    context.repeat(
        "reset", Recurrence.every(Duration.ofSeconds(10)).lazily(), LodgerRef.self().reset());
  }

  @Update
  public int reset() {
    return ++resets;
  }
}
