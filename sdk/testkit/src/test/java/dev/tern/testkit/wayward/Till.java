package dev.tern.testkit.wayward;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.testkit.backlog.ForgeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import java.util.concurrent.CompletableFuture;

/** A shared actor whose task leaves an outcome, and nothing else, at a single-instance one. */
@Actor(Instances.MULTI)
public class Till {
  private long rings;

  @Update
  public long ring() {
    return ++rings;
  }

  @Task
  public static CompletableFuture<Boolean> bill(TaskContext context, String forge) {
    return ForgeRef.of(context, forge).plan(0).thenApply(_ -> true);
  }

  @Task
  public static CompletableFuture<Boolean> pay(TaskContext context, String probe, long tag) {
    return SingleProbeRef.of(context, probe).appendAndThrow(tag).handle((_, _) -> true);
  }
}
