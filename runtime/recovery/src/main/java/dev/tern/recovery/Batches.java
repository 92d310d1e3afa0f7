package dev.tern.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/** Sends much in parts of a bounded size, one after another. */
final class Batches {
  private Batches() {}

  static <T> CompletableFuture<Void> inTurn(
      List<T> rounds, Function<T, CompletableFuture<?>> action) {
    CompletableFuture<?> done = completedFuture(null);
    for (T round : rounds) {
      done = done.thenCompose(_ -> action.apply(round));
    }
    return done.thenRun(() -> {});
  }

  static <T> List<List<T>> of(List<T> all, ToIntFunction<T> weight, int limit) {
    List<List<T>> batches = new ArrayList<>();
    long filled = limit;
    for (T each : all) {
      if (filled >= limit) {
        batches.add(new ArrayList<>());
        filled = 0;
      }
      batches.getLast().add(each);
      filled += weight.applyAsInt(each);
    }
    return batches;
  }
}
