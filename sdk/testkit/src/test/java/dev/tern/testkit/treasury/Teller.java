package dev.tern.testkit.treasury;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import java.util.concurrent.CompletableFuture;

/** Tasks that take 1 out of the treasury of the same name, and then meet trouble. */
@Actor(Instances.SINGLE)
public class Teller {
  @Task
  public static CompletableFuture<byte[]> chargeForStatement(TaskContext context, int bytes) {
    return TreasuryRef.of(context, context.key()).change(-1).thenApply(_ -> new byte[bytes]);
  }

  /** Asks the bank twice at once, and pays the 1 back whatever it says. */
  @Task
  public static CompletableFuture<Long> askTwiceAndRefund(TaskContext context) {
    TreasuryRef own = TreasuryRef.of(context, context.key());
    return own.change(-1)
        .thenCompose(_ -> ask(context).thenCombine(ask(context), String::concat))
        .thenCompose(_ -> own.change(1));
  }

  private static CompletableFuture<String> ask(TaskContext context) {
    return context.blocking(context.service(Bank.class)::ask).exceptionally(_ -> "no");
  }
}
