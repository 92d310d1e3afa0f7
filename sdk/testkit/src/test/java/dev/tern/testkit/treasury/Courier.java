package dev.tern.testkit.treasury;

import static java.util.concurrent.CompletableFuture.allOf;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Rejected;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.TimedOut;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Runs a task of any shape, and keeps a list of the updates that it makes. */
@Actor(Instances.SINGLE)
public class Courier {
  /** The outside service, which is asked under the name of a leg. */
  public interface Customs {
    boolean clear(String leg) throws IOException;
  }

  /** What one node of a plan does. A leg takes, does something that may fail, and then gives. */
  public enum Form {
    WORK_LEG,
    QUERY_LEG,
    TRADE_LEG,
    /** One of the three, which has 5 s, and gives back what it took once they are over. */
    TIMED_WORK_LEG,
    TIMED_QUERY_LEG,
    TIMED_TRADE_LEG,
    DECLINED,
    DECLINED_IN_WORK,
    OBSERVE,
    COUNT_FAILURE,
    REFUND_UNAWAITED,
    REFUND_AND_THROW,
    RETHROW,
    WRAP,
    IGNORE,
    REJECT,
    REFUND,
    REFUND_AND_RETHROW,
    IN_TURN,
    COMBINE,
    ALL
  }

  /** A task's code, as a tree. A part's name is its parent's and its index. */
  public record Plan(Form form, List<Plan> parts) {
    public static Plan of(Form form, Plan... parts) {
      return new Plan(form, List.of(parts));
    }

    @Override
    public String toString() {
      return parts.isEmpty() ? form.name() : form.name() + parts;
    }
  }

  private final List<String> notes = new ArrayList<>();

  @Update
  public void note(String note) {
    notes.add(note);
  }

  @Update
  public void post(UpdateContext context, String to, String note) {
    context.send(CourierRef.to(to).note(note));
  }

  @Update
  public void decline() {
    throw new Rejected("declined");
  }

  @Update
  public void agree() {}

  @Query
  public List<String> notes() {
    return notes;
  }

  @Task
  public static CompletableFuture<Void> carry(TaskContext context, Plan plan) {
    return run(context, plan, "p");
  }

  private static CompletableFuture<Void> timed(TaskContext context, Form leg, String name) {
    return run(context.within(Duration.ofSeconds(5)), Plan.of(leg), name)
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof TimedOut
                    ? CourierRef.of(context, context.key()).note("undo " + name)
                    : failedFuture(failure));
  }

  private static CompletableFuture<Void> run(TaskContext context, Plan plan, String name) {
    CourierRef self = CourierRef.of(context, context.key());
    List<CompletableFuture<Void>> parts = new ArrayList<>();
    for (int i = 0; i < (plan.form() == Form.IN_TURN ? 1 : plan.parts().size()); i++) {
      parts.add(run(context, plan.parts().get(i), name + i));
    }
    Customs customs = context.service(Customs.class);
    String leg = context.key() + "/" + name;
    return switch (plan.form()) {
      case WORK_LEG ->
          self.note("take " + name)
              .thenCompose(_ -> context.blocking(() -> customs.clear(leg)))
              .thenCompose(_ -> self.note("give " + name));
      case QUERY_LEG ->
          self.note("take " + name)
              .thenCompose(_ -> CourierRef.of(context, "far").notes())
              .thenCompose(_ -> self.note("give " + name));
      case TRADE_LEG ->
          self.note("take " + name)
              .thenCompose(
                  _ ->
                      context.together(
                          CourierRef.to(context.key()).note("give " + name),
                          CourierRef.to("far").agree()));
      case TIMED_WORK_LEG -> timed(context, Form.WORK_LEG, name);
      case TIMED_QUERY_LEG -> timed(context, Form.QUERY_LEG, name);
      case TIMED_TRADE_LEG -> timed(context, Form.TRADE_LEG, name);
      case DECLINED -> self.decline();
      case DECLINED_IN_WORK ->
          context.blocking(CompletableFuture.<Void>failedFuture(new Rejected("declined"))::join);
      case OBSERVE ->
          parts
              .getFirst()
              .whenComplete(
                  (_, _) -> {
                    var _ = self.note("count " + name);
                  });
      case COUNT_FAILURE, REFUND_UNAWAITED ->
          parts
              .getFirst()
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      var _ =
                          plan.form() == Form.COUNT_FAILURE
                              ? CourierRef.of(context, context.mintKey()).note(leg)
                              : self.note("refund " + name);
                    }
                  });
      case REFUND_AND_THROW ->
          parts
              .getFirst()
              .exceptionally(
                  failure -> {
                    var _ = self.note("refund " + name);
                    throw new IllegalStateException(failure);
                  });
      case RETHROW -> parts.getFirst().exceptionallyCompose(CompletableFuture::failedFuture);
      case WRAP ->
          parts
              .getFirst()
              .exceptionally(
                  failure -> {
                    throw new CompletionException(new IllegalStateException(failure));
                  });
      case ALL -> allOf(parts.toArray(CompletableFuture<?>[]::new));
      case IGNORE -> parts.getFirst().handle((_, _) -> null);
      case REJECT ->
          parts
              .getFirst()
              .exceptionally(
                  _ -> {
                    throw new Rejected("caught");
                  });
      case REFUND -> parts.getFirst().exceptionallyCompose(_ -> self.note("refund " + name));
      case REFUND_AND_RETHROW ->
          parts
              .getFirst()
              .exceptionallyCompose(
                  failure -> self.note("refund " + name).thenCompose(_ -> failedFuture(failure)));
      case IN_TURN ->
          parts.getFirst().thenCompose(_ -> run(context, plan.parts().get(1), name + 1));
      case COMBINE -> parts.getFirst().thenCombine(parts.get(1), (_, _) -> null);
    };
  }
}
