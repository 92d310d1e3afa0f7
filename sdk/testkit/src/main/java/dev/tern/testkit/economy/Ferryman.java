package dev.tern.testkit.economy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Recurrence;
import dev.tern.api.Retry;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Its tasks carry a coin from one {@link CoinJar} to another, and sleep on the way. */
@Actor(Instances.SINGLE)
public class Ferryman {
  /** How a coin gets there. */
  public enum Route {
    /** It takes the coin, sleeps and gives it. */
    PLAIN,
    /** It sleeps, and then makes one trade. */
    TRADE,
    /** It takes the coin, and awaits its helper's task, which sleeps and gives it. */
    HELPER,
    /** It takes the coin and returns. Work that it does not await pauses, and then gives it. */
    AFTERWARDS
  }

  /** Its coin has the tag 1. */
  public record Errand(Route route, String from, String to, String helper, int sleepS) {}

  private int greetings;

  @Update
  public void greet() {
    greetings++;
  }

  @Query
  public int greetings() {
    return greetings;
  }

  @Update
  public void close(UpdateContext context, boolean forGood) {
    if (forGood) {
      context.delete();
    } else {
      context.clear();
    }
  }

  @Update
  public void stumbleEvery(UpdateContext context, int periodS) {
    context.repeat(
        "stumble", Recurrence.every(Duration.ofSeconds(periodS)), FerrymanRef.self().stumble(0));
  }

  @Update
  public void stumbleOnce(UpdateContext context, int tag) {
    context.send(FerrymanRef.self().stumble(tag));
  }

  @Task
  public static CompletableFuture<Void> stumble(TaskContext context, int tag) {
    throw new IllegalStateException("a bug in " + context.key() + ", at " + tag);
  }

  @Task
  public static CompletableFuture<Void> carry(TaskContext context, Errand errand) {
    if (errand.route() == Route.TRADE) {
      return context
          .sleep(Duration.ofSeconds(errand.sleepS()))
          .thenCompose(
              _ ->
                  context.together(
                      CoinJarRef.to(errand.from()).note(-1), CoinJarRef.to(errand.to()).note(1)));
    }
    return CoinJarRef.of(context, errand.from())
        .note(-1)
        .thenCompose(
            _ ->
                switch (errand.route()) {
                  case HELPER -> FerrymanRef.of(context, errand.helper()).deliver(errand);
                  case AFTERWARDS -> deliverAfterwards(context, errand);
                  default -> deliver(context, errand);
                });
  }

  @Task
  public static CompletableFuture<Void> deliver(TaskContext context, Errand errand) {
    return context
        .sleep(Duration.ofSeconds(errand.sleepS()))
        .thenCompose(_ -> CoinJarRef.of(context, errand.to()).note(1));
  }

  private static CompletableFuture<Void> deliverAfterwards(TaskContext context, Errand errand) {
    Duration pause = Duration.ofSeconds(errand.sleepS());
    var _ =
        context
            .blocking(Retry.attempts(2).pausing(pause, pause), Ferryman::knock)
            .exceptionallyCompose(_ -> CoinJarRef.of(context, errand.to()).note(1));
    return completedFuture(null);
  }

  private static Void knock() {
    throw new IllegalStateException("nobody is in");
  }
}
