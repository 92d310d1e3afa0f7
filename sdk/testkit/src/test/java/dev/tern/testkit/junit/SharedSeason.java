package dev.tern.testkit.junit;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Its task, if called with no key, runs at a copy, and so sleeps with its mark. */
@Actor(Instances.MULTI)
public class SharedSeason {
  @Task
  public static CompletableFuture<Void> trial(TaskContext context, String of) {
    return context
        .sleep(Duration.ofDays(12))
        .thenCompose(_ -> SeasonRef.of(context, of).note("shared"));
  }
}
