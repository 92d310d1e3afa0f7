package dev.tern.testkit.effects;

import dev.tern.api.Actor;
import dev.tern.api.Context;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Recurrence;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.concurrent.CompletableFuture;

/** Counts chores until a reminder resets the count. */
@Actor(Instances.SINGLE)
public class Chores {
  private int done;
  private int resets;

  @Update
  public void resetAfter(UpdateContext context, Duration delay, int times) {
    for (int i = 0; i < times; i++) {
      context.remind("reset" + i, delay, ChoresRef.self().reset());
    }
  }

  /** A spread of -1 is lazy. */
  @Update
  public void resetDaily(UpdateContext context, LocalTime time, int spreadS) {
    Recurrence daily = Recurrence.daily(time, ZoneOffset.UTC);
    Recurrence schedule =
        spreadS < 0
            ? daily.lazily()
            : spreadS == 0 ? daily : daily.spreadOver(Duration.ofSeconds(spreadS));
    context.repeat("reset", schedule, ChoresRef.self().reset());
  }

  @Update
  public void enrol(UpdateContext context, int count, LocalTime time, int spreadS) {
    for (int i = 0; i < count; i++) {
      context.send(ChoresRef.to("p" + i).resetDaily(time, spreadS));
    }
  }

  @Query
  public Instant now(Context context) {
    return context.now();
  }

  @Update
  public void reset() {
    done = 0;
    resets++;
  }

  @Update
  public void finishOne() {
    done++;
  }

  @Update
  public void tellToFinishOne(UpdateContext context, String other) {
    context.send(ChoresRef.to(other).finishOne());
  }

  @Task
  public static CompletableFuture<Void> finishOneWith(TaskContext context, String other) {
    return context.together(
        ChoresRef.to(context.key()).finishOne(), ChoresRef.to(other).finishOne());
  }

  @Update
  public void remindWithoutEnd(UpdateContext context) {
    context.remind("again", Duration.ZERO, ChoresRef.self().remindWithoutEnd());
  }

  @Query
  public int done() {
    return done;
  }

  @Query
  public int resets() {
    return resets;
  }
}
