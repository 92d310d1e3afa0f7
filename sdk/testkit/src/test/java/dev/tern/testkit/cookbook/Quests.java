package dev.tern.testkit.cookbook;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Internal;
import dev.tern.api.OnCreate;
import dev.tern.api.Recurrence;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.LocalTime;
import java.time.ZoneId;

@Actor(Instances.SINGLE)
public class Quests {
  private int doneToday;

  @OnCreate
  void startDays(UpdateContext context) {
    Recurrence dawn = Recurrence.daily(LocalTime.of(4, 0), ZoneId.of("Europe/Paris"));
    context.repeat("reset", dawn.lazily(), QuestsRef.self().reset());
  }

  @Update
  public int finishOne() {
    return ++doneToday;
  }

  @Internal
  @Update
  public void reset() {
    doneToday = 0;
  }
}
