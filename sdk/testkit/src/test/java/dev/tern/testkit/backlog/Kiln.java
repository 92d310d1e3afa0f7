package dev.tern.testkit.backlog;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import java.util.concurrent.CompletableFuture;

/** Its calls take as long as their caller says. */
@Actor(Instances.SINGLE)
public class Kiln {
  private long firings;

  @Update
  public void fire(int ms) {
    Effort.spendMs(ms);
    firings++;
  }

  @Update
  public void stoke() {
    firings++;
  }

  @Task
  public static CompletableFuture<Integer> plan(TaskContext context, int ms) {
    Effort.spendMs(ms);
    return CompletableFuture.completedFuture(ms);
  }

  @Task
  public static CompletableFuture<Integer> planLater(TaskContext context, int ms) {
    return context.blocking(() -> ms).thenCompose(it -> plan(context, it));
  }

  @Query
  public long inspect(int ms) {
    Effort.spendMs(ms);
    return firings;
  }
}
