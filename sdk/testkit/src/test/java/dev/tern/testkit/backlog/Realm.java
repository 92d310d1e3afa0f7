package dev.tern.testkit.backlog;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Recurrence;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A state of any size, with a tick or a timer. */
@Actor(Instances.SINGLE)
public class Realm {
  private byte[] map = new byte[0];
  private final List<Set<Byte>> tiles = new ArrayList<>();
  private int turns;

  @Update
  public void tickEvery(UpdateContext context, int periodMs, int mapBytes) {
    grow(mapBytes);
    context.repeat("turn", Recurrence.every(Duration.ofMillis(periodMs)), RealmRef.self().turn());
  }

  @Update
  public void tileAndTick(UpdateContext context, int count) {
    for (int i = 0; i < count; i++) {
      tiles.add(new LinkedHashSet<>(List.of((byte) 1)));
    }
    tickEvery(context, 9000, 0);
  }

  @Update
  public void turnIn(UpdateContext context, int delayMs, int mapBytes) {
    grow(mapBytes);
    context.startTimer("turn", Duration.ofMillis(delayMs), RealmRef.self().turn());
  }

  @Update
  public void turnDailyIn(UpdateContext context, int delayMs, String zone) {
    ZonedDateTime first = context.now().plusMillis(delayMs).atZone(ZoneId.of(zone));
    context.repeat(
        "turn", Recurrence.daily(first.toLocalTime(), first.getZone()), RealmRef.self().turn());
  }

  @Update
  public int grow(int mapBytes) {
    map = new byte[mapBytes];
    return map.length;
  }

  @Update
  public void stop(UpdateContext context) {
    context.cancel("turn");
  }

  @Update
  public void turn() {
    turns++;
  }

  @Query
  public int turns() {
    return turns;
  }

  @Update
  public void turnOther(UpdateContext context, String other) {
    context.send(RealmRef.to(other).turn());
  }

  @Task
  public static CompletableFuture<Void> turnWith(TaskContext context, String other) {
    return context.together(RealmRef.to(context.key()).turn(), RealmRef.to(other).turn());
  }
}
