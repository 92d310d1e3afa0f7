package old;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.WorkFailed;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Tasks that an outage leaves unfinished, most with a failure in their logs. */
@Actor(Instances.SINGLE)
public class Buyer {
  /** The test builds this class again, with the outage over. */
  static final boolean OUTAGE = true;

  static final IOException CLOSED = new IOException("closed");

  record Charge(String id) {}

  static final class Unreachable extends IOException {
    final URI address = URI.create("https://bank.example");
  }

  static final class Declined extends Rejected {
    final int code = Integer.parseInt("51");

    Declined() {
      super("declined");
    }
  }

  private final List<String> notes = new ArrayList<>();

  @Update
  public void note(String note) {
    notes.add(note);
  }

  @Update
  public void agree() {}

  @Query
  public String notes() {
    return String.join(", ", notes);
  }

  @Query
  public List<String> entries() {
    return notes;
  }

  @Task
  public static CompletableFuture<Void> buy(TaskContext context) {
    BuyerRef self = BuyerRef.of(context, context.key());
    return self.note("take").thenCompose(_ -> goOn(context, self));
  }

  private static CompletableFuture<Void> goOn(TaskContext context, BuyerRef self) {
    BuyerRef far = BuyerRef.of(context, "far");
    return switch (context.key()) {
      case "waits" -> far.agree().thenCompose(_ -> self.note("give"));
      case "trades" -> trade(context);
      case "charged" -> slowly(context, context.blocking(() -> OUTAGE ? "first" : "second"));
      case "record" -> slowly(context, context.blocking(() -> new Charge("c")).thenApply(Charge::id));
      case "caught" -> slowly(context, caught(context, new IOException("reset")));
      case "standIn" -> slowly(context, caught(context, new Unreachable()));
      case "constant" -> slowly(context, caught(context, CLOSED));
      case "declined" -> slowly(context, caught(context, new Declined()));
      case "unasked" -> slowly(context, far.notes().exceptionally(Buyer::describe));
      case "lost" -> slowly(context, trade(context).handle((_, e) -> describe(e)));
      case "rethrows" ->
          work(context, new IOException("reset"))
              .exceptionallyCompose(
                  e ->
                      slowly(context, CompletableFuture.completedFuture("refund"))
                          .thenCompose(_ -> failedFuture(e)));
      case "putsOff" -> {
        // No call rests on the first failure, and the task throws it on at its end.
        CompletableFuture<Void> first = work(context, new IOException("reset"));
        yield first
            .handle((_, _) -> null)
            .thenCombine(slowly(context, caught(context, CLOSED)), (_, _) -> null)
            .thenCompose(_ -> first)
            .thenCompose(_ -> self.note("give"));
      }
      default -> throw new Rejected("no such case");
    };
  }

  private static CompletableFuture<Void> trade(TaskContext context) {
    return context.together(BuyerRef.to(context.key()).note("give"), BuyerRef.to("far").agree());
  }

  private static CompletableFuture<Void> work(TaskContext context, Exception duringOutage) {
    return context.blocking(
        () -> {
          if (OUTAGE) {
            throw duringOutage;
          }
          return null;
        });
  }

  private static CompletableFuture<String> caught(TaskContext context, Exception duringOutage) {
    return work(context, duringOutage).handle((_, e) -> describe(e));
  }

  /** Notes a text, and can end only once the cut has healed. */
  private static CompletableFuture<Void> slowly(
      TaskContext context, CompletableFuture<String> text) {
    BuyerRef self = BuyerRef.of(context, context.key());
    return text.thenCompose(self::note)
        .thenCompose(_ -> BuyerRef.of(context, "far").agree())
        .thenCompose(_ -> self.note("end"));
  }

  private static String describe(Throwable failure) {
    return switch (failure) {
      case null -> "no failure";
      case WorkFailed it -> it.type();
      case Declined it -> "code " + it.code;
      default -> failure == CLOSED ? "the constant" : failure.getClass().getSimpleName();
    };
  }
}
