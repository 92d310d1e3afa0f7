package old;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Recurrence;
import dev.tern.api.Retry;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Tasks that sleep or wait for their work, and reminders that are still to come. */
@Actor(Instances.SINGLE)
public class Sleeper {
  /** The test builds this class again, with the outage over. */
  static final boolean OUTAGE = true;

  static final Duration WHILE = Duration.ofMinutes(2);

  private final List<String> notes = new ArrayList<>();

  @Update
  public void note(String note) {
    notes.add(note);
  }

  @Query
  public List<String> entries() {
    return notes;
  }

  @Update
  public void plan(UpdateContext context) {
    switch (context.key()) {
      case "reminded" -> context.remind("once", WHILE, SleeperRef.self().note("due"));
      case "repeated" -> context.repeat("often", Recurrence.every(WHILE), SleeperRef.self().tick());
      case "lazy" ->
          context.repeat("often", Recurrence.every(WHILE).lazily(), SleeperRef.self().tick());
      case "planned" -> context.remind("once", WHILE, SleeperRef.self().bet("blue", ""));
      default -> context.send(SleeperRef.self().bet("blue", ""));
    }
  }

  @Update
  public void tick() {
    if (notes.isEmpty()) {
      notes.add("due");
    }
  }

  @Task
  public static CompletableFuture<String> bet(TaskContext context, String side, String padding) {
    SleeperRef self = SleeperRef.of(context, context.key());
    CompletableFuture<String> first = context.blocking(() -> OUTAGE ? "old a" : "new a");
    CompletableFuture<String> second = context.blocking(() -> OUTAGE ? "old b" : "new b");
    return first
        .thenCombine(second, (a, b) -> a + " " + b)
        .thenCompose(self::note)
        .thenCompose(_ -> pause(context))
        .thenCompose(_ -> context.blocking(() -> side))
        .thenCompose(it -> self.note(it).thenApply(_ -> it));
  }

  private static CompletableFuture<?> pause(TaskContext context) {
    return switch (context.key()) {
      case "waits", "waitsLarge" -> context.blocking(Sleeper::reach);
      case "retries" ->
          context.blocking(Retry.attempts(9).pausing(WHILE, WHILE), Sleeper::reach);
      case "planned" -> CompletableFuture.completedFuture(true);
      default -> context.sleep(WHILE);
    };
  }

  private static boolean reach() throws IOException {
    if (OUTAGE) {
      throw new IOException("away");
    }
    return true;
  }
}
