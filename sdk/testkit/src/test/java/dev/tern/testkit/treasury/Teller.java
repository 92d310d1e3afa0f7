package dev.tern.testkit.treasury;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** Tasks that take 1 out of the treasury of the same name, and then meet trouble. */
@Actor(Instances.SINGLE)
public class Teller {
  /** While it is set, tasks stand for a build that objects to every {@link Slip}. */
  public static final AtomicBoolean STRICT = new AtomicBoolean();

  /** What a deposit returns. */
  public record Slip(long sum) {
    public Slip {
      if (STRICT.get() && StackWalker.getInstance().walk(Slip::isDecoding)) {
        throw new IllegalArgumentException("this build takes no such slip");
      }
    }

    private static boolean isDecoding(Stream<StackWalker.StackFrame> frames) {
      return frames.anyMatch(it -> it.getMethodName().equals("decode"));
    }
  }

  private long deposits;

  @Update
  public Slip deposit(long sum) {
    deposits += sum;
    return new Slip(deposits);
  }

  @Update
  public void close(UpdateContext context) {
    context.delete();
  }

  @Task
  public static CompletableFuture<Long> pay(TaskContext context, String to, int pieces) {
    return Treasury.paySlowly(context, to, pieces);
  }

  /** Pays the 1 once the bank has answered, and catches nothing. */
  @Task
  public static CompletableFuture<Long> payByBank(TaskContext context, String to) {
    return TreasuryRef.of(context, context.key())
        .change(-1)
        .thenCompose(gold -> ask(context).thenApply(_ -> gold))
        .thenCompose(TreasuryRef.of(context, to)::change);
  }

  @Task
  public static CompletableFuture<String> ask(TaskContext context) {
    return context.blocking(context.service(Bank.class)::ask);
  }

  @Task
  public static CompletableFuture<Long> peek(TaskContext context, String treasury) {
    return TreasuryRef.of(context, treasury).balance();
  }

  /** Deposits the 1 with another teller, and pays it back if that fails. */
  @Task
  public static CompletableFuture<Long> depositOrRefund(TaskContext context, String with) {
    TreasuryRef own = TreasuryRef.of(context, context.key());
    return own.change(-1)
        .thenCompose(
            gold ->
                TellerRef.of(context, with)
                    .deposit(gold)
                    .thenApply(Slip::sum)
                    .exceptionallyCompose(_ -> own.change(1)));
  }

  @Task
  public static CompletableFuture<byte[]> chargeForStatement(TaskContext context, int bytes) {
    return TreasuryRef.of(context, context.key()).change(-1).thenApply(_ -> new byte[bytes]);
  }

  /** Asks the bank twice at once, and pays the 1 back whatever it says. */
  @Task
  public static CompletableFuture<Long> askTwiceAndRefund(TaskContext context) {
    TreasuryRef own = TreasuryRef.of(context, context.key());
    return own.change(-1)
        .thenCompose(_ -> askInVain(context).thenCombine(askInVain(context), String::concat))
        .thenCompose(_ -> own.change(1));
  }

  private static CompletableFuture<String> askInVain(TaskContext context) {
    return ask(context).exceptionally(_ -> "no");
  }
}
