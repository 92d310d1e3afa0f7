package dev.tern.testkit.treasury;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.util.concurrent.CompletableFuture;

/** A multi-instance actor that pays out of the treasury of the same name. */
@Actor(Instances.MULTI)
public class Kiosk {
  @Update
  public void close(UpdateContext context) {
    context.delete();
  }

  @Task
  public static CompletableFuture<Long> pay(TaskContext context, String to, int pieces) {
    return Treasury.paySlowly(context, to, pieces);
  }

  @Task
  public static CompletableFuture<Long> payByBank(TaskContext context, String to) {
    return Teller.payByBank(context, to);
  }
}
