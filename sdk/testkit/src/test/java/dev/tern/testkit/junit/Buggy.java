package dev.tern.testkit.junit;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import java.util.concurrent.CompletableFuture;

/** Has one bug in each method. */
@Actor(Instances.SINGLE)
@SuppressWarnings("blocking")
public class Buggy {
  /** So that a test can end the spin that it left behind. */
  static volatile boolean spinning;

  @Update
  public void trip() {
    throw new IllegalStateException("a loose wire");
  }

  @Update
  public void spin() {
    while (spinning) {
      Thread.onSpinWait();
    }
  }

  @Task
  public static CompletableFuture<Boolean> impatient(TaskContext context) {
    BuggyRef.of(context, "other").trip().join();
    return CompletableFuture.completedFuture(true);
  }
}
