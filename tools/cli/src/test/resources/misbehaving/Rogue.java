package misbehaving;

import dev.tern.api.*;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Counts its updates, and makes any {@link Mischief} on request. */
@Actor(Instances.SINGLE)
public class Rogue {
  private long count;
  private List<byte[]> hoard = new ArrayList<>();
  private String lastWish = "nothing";

  @Update
  public long add() {
    return ++count;
  }

  @Query
  public long count() {
    return count;
  }

  /** Counts first, so that a run which is stopped has something to undo. */
  @Update
  public long act(String how) {
    Mischief.make(how, ++count, hoard);
    return count;
  }

  @Query
  public long look(String how) {
    Mischief.make(how, count, new ArrayList<>());
    return count;
  }

  /** Sends the actor with this key the mischief, and then an honest update. */
  @Update
  public void post(UpdateContext context, String key, String how) {
    context.send(RogueRef.to(key).act(how));
    context.send(RogueRef.to(key).add());
  }

  @Update
  public void remind(UpdateContext context, String how) {
    context.remind("mischief", Duration.ofMillis(200), RogueRef.self().act(how));
  }

  /** Deletes the actor, whose hook then makes the mischief. */
  @Update
  public void die(UpdateContext context, String how) {
    lastWish = how;
    context.delete();
  }

  @OnDelete
  public void farewell(UpdateContext context) {
    Mischief.make(lastWish, count, hoard);
  }

  @Task
  public static CompletableFuture<Long> work(TaskContext context, String how) {
    Mischief.make(how, 2, new ArrayList<>());
    return CompletableFuture.completedFuture(0L);
  }

  /** Counts here and then at another, with work in between that fails until a file exists. */
  @Task
  public static CompletableFuture<Long> relay(TaskContext context, String to, String file) {
    return RogueRef.of(context, context.key())
        .add()
        .thenCompose(_ -> context.blocking(() -> Files.readString(Path.of(file))))
        .thenCompose(_ -> RogueRef.of(context, to).add());
  }

  @Task
  public static CompletableFuture<Void> doze(TaskContext context) {
    return context.sleep(Duration.ofDays(1)).thenRun(() -> {});
  }

  /** Counts, and makes the mischief in blocking work. */
  @Task
  public static CompletableFuture<Long> workAside(TaskContext context, String how) {
    return RogueRef.of(context, context.key())
        .add()
        .thenCompose(
            count ->
                context.blocking(
                    () -> {
                      Mischief.make(how, 2, new ArrayList<>());
                      return count;
                    }));
  }

  /** Makes the mischief in a later step of the task. */
  @Task
  public static CompletableFuture<Long> workLater(TaskContext context, String how) {
    return RogueRef.of(context, context.key())
        .count()
        .thenApply(
            count -> {
              Mischief.make(how, 2, new ArrayList<>());
              return count;
            });
  }
}
