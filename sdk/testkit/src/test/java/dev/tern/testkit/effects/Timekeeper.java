package dev.tern.testkit.effects;

import dev.tern.api.Actor;
import dev.tern.api.Context;
import dev.tern.api.Instances;
import dev.tern.api.Presence;
import dev.tern.api.Query;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Keeps a {@link TurnBook}. */
@Actor(Instances.SINGLE)
public class Timekeeper {
  private TurnBook book = new TurnBook();

  /** Sets so many reminders, each of which sets itself again so many times. */
  @Update
  public void plan(UpdateContext context, String name, int count, long delayMs, int again) {
    for (int i = 0; i < count; i++) {
      book.remind(context, name + i, delayMs + i / 4, TimekeeperRef.self().ring(name + i, again));
    }
  }

  @Update
  public void ring(UpdateContext context, String name, int again) {
    book.rang(context, name);
    if (again > 0) {
      book.remind(context, name, 0, TimekeeperRef.self().ring(name, again - 1));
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

  @Update
  public void planLazy(UpdateContext context) {
    book.repeatLazily(context, TimekeeperRef.self().ring(TurnBook.LAZY, 0));
  }

  @Update
  public void startTimer(UpdateContext context, String name, long delayMs) {
    context.startTimer(name, Duration.ofMillis(delayMs), TimekeeperRef.self().turn("timer"));
  }

  @Update
  public void write(UpdateContext context, String to, boolean shared, int count) {
    for (int i = 0; i < count; i++) {
      context.send(
          shared ? SharedTimekeeperRef.to(to).turn("letter") : TimekeeperRef.to(to).turn("letter"));
    }
  }

  @Task
  public static CompletableFuture<Void> trade(TaskContext context, String first, String second) {
    return context.together(
        TimekeeperRef.to(first).turn("trade"), TimekeeperRef.to(second).turn("trade"));
  }

  @Query
  @Presence(joined = "turn", left = "leave")
  public void attend(String who) {}

  /** It is itself a reminder, and has its place among the others. */
  @Update
  public void leave(String who) {}
}
