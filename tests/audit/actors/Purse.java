package audit;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Gold with a book of every change, so that a task's updates can be counted afterwards. */
@Actor(Instances.SINGLE)
public class Purse {
  /** One change. No two have the same trade and step, unless Tern applied one twice. */
  public record Entry(String trade, String step, String payee, long amount) {}

  /** All that a purse holds. */
  public record Statement(long balance, double count, List<Entry> book) {}

  private long gold;
  private int bookings;
  private final List<Entry> book = new ArrayList<>();

  @Update
  public void enter(String trade, String step, String payee, long amount) {
    gold += amount;
    bookings++;
    book.add(new Entry(trade, step, payee, amount));
  }

  @Query
  public long balance() {
    return gold;
  }

  @Query
  public Statement statement() {
    return new Statement(gold, bookings, book);
  }

  /**
   * Pays two others side by side, tips whichever was paid first, and buries a random sum under a
   * new key. A retry sees the branches end in another order, unless Tern replays the first.
   * Returns who was tipped, the new key and the sum.
   */
  @Task
  public static CompletableFuture<List<String>> trade(
      TaskContext context, String trade, String left, String right) {
    String chest = context.mintKey();
    long buried = 1000 + context.random().nextInt(1000);
    CompletableFuture<String> toLeft = pay(context, trade, "left", left, 1);
    CompletableFuture<String> toRight = pay(context, trade, "right", right, 100);
    CompletableFuture<String> toChest = pay(context, trade, "chest", chest, buried);
    CompletableFuture<String> tipped =
        toLeft
            .applyToEither(toRight, first -> first)
            .thenCompose(first -> pay(context, trade, "tip", first, 10));
    return CompletableFuture.allOf(toLeft, toRight, toChest)
        .thenCompose(_ -> tipped)
        .thenApply(first -> List.of(first, chest, Long.toString(buried)));
  }

  private static CompletableFuture<String> pay(
      TaskContext context, String trade, String step, String payee, long amount) {
    PurseRef payer = PurseRef.of(context, context.key());
    PurseRef receiver = PurseRef.of(context, payee);
    return receiver
        .balance()
        .thenCompose(_ -> payer.enter(trade, "paid " + step, payee, -amount))
        .thenCompose(_ -> receiver.enter(trade, "got " + step, payee, amount))
        .thenApply(_ -> payee);
  }
}
