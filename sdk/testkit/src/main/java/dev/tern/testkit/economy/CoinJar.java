package dev.tern.testkit.economy;

import static dev.tern.api.Survives.Loss.REGION;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Recurrence;
import dev.tern.api.Survives;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Notes a coin that it gains by its tag, and one that it gives by the negative of that. */
@Actor(Instances.SINGLE)
public class CoinJar {
  private final List<Integer> tags = new ArrayList<>();

  @Update
  public void note(int tag) {
    tags.add(tag);
  }

  @Update
  @Survives(REGION)
  public void buy(int tag) {
    tags.add(tag);
  }

  @Update
  public void give(UpdateContext context, int tag, String to) {
    tags.add(-tag);
    context.send(CoinJarRef.to(to).note(tag));
  }

  @Task
  public static CompletableFuture<Void> pay(TaskContext context, int tag, String from, String to) {
    return CoinJarRef.of(context, from)
        .note(-tag)
        .thenCompose(_ -> CoinJarRef.of(context, to).note(tag));
  }

  /** Has a letter start the payer's task. */
  @Update
  public void order(UpdateContext context, int tag, String from, String to) {
    context.send(CoinJarRef.to(from).pay(tag, from, to));
  }

  /** Gives a coin of the tag 1 again and again, whenever it is called after a period. */
  @Update
  public void tithe(UpdateContext context, String to, int periodS) {
    Recurrence lazily = Recurrence.every(Duration.ofSeconds(periodS)).lazily();
    context.repeat("tithe", lazily, CoinJarRef.self().give(1, to));
  }

  /** As {@link #give}, by way of a task that first sleeps. */
  @Update
  public void pledge(UpdateContext context, int tag, String to, int sleepS) {
    tags.add(-tag);
    context.send(CoinJarRef.to(to).collect(tag, sleepS));
  }

  @Task
  public static CompletableFuture<Void> collect(TaskContext context, int tag, int sleepS) {
    return context
        .sleep(Duration.ofSeconds(sleepS))
        .thenCompose(_ -> CoinJarRef.of(context, context.key()).note(tag));
  }

  @Task
  public static CompletableFuture<Void> payLater(
      TaskContext context, int tag, String from, String to, int sleepS) {
    return CoinJarRef.of(context, from)
        .note(-tag)
        .thenCompose(_ -> context.sleep(Duration.ofSeconds(sleepS)))
        .thenCompose(_ -> CoinJarRef.of(context, to).note(tag));
  }

  @Task
  public static CompletableFuture<Void> edit(TaskContext context, int tag, String of, long seen) {
    return CoinJarRef.of(context, of).ifVersion(seen).note(tag);
  }

  @Task
  public static CompletableFuture<Void> editLater(
      TaskContext context, int tag, String of, long seen) {
    return CoinJarRef.of(context, "cy").note(tag).thenCompose(_ -> edit(context, tag, of, seen));
  }

  @Task
  public static CompletableFuture<Void> haveEdited(
      TaskContext context, int tag, String of, long seen) {
    return CoinJarRef.of(context, "cy")
        .note(tag)
        .thenCompose(_ -> CoinJarRef.of(context, "cy").edit(tag, of, seen));
  }

  @Task
  public static CompletableFuture<Void> donate(TaskContext context, int tag, String board) {
    return CoinJarRef.of(context, context.key())
        .note(-tag)
        .thenCompose(_ -> post(context, tag, board));
  }

  /** A tentative update that is lost with its host is rejected. */
  private static CompletableFuture<Void> post(TaskContext context, int tag, String board) {
    return NoticeBoardRef.of(context, board)
        .note(tag)
        .exceptionallyCompose(_ -> post(context, tag, board));
  }

  @Task
  public static CompletableFuture<Void> trade(TaskContext context, int tag, String with) {
    return context.together(CoinJarRef.to(context.key()).note(-tag), CoinJarRef.to(with).note(tag));
  }

  @Query
  public List<Integer> tags() {
    return tags;
  }
}
