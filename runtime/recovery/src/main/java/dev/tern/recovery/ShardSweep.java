package dev.tern.recovery;

import dev.tern.core.Limits;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Does one job for every shard, a few at a time, so that calls hardly notice. */
final class ShardSweep {
  private static final int AT_ONCE = 32;
  private static final int REPORT_EVERY = Limits.SHARDS / 8;

  private final RecoveryClient envoy;
  private final String verb;
  private final IntFunction<CompletableFuture<Void>> job;
  private final Consumer<String> progress;
  private final CompletableFuture<Void> outcome = new CompletableFuture<>();
  private int started;
  private int finished;

  private ShardSweep(
      RecoveryClient envoy,
      String verb,
      IntFunction<CompletableFuture<Void>> job,
      Consumer<String> progress) {
    this.envoy = envoy;
    this.verb = verb;
    this.job = job;
    this.progress = progress;
  }

  /** A job that meets a setback is done again from its start. */
  static CompletableFuture<Void> run(
      RecoveryClient envoy,
      String verb,
      IntFunction<CompletableFuture<Void>> job,
      Consumer<String> progress) {
    return run(envoy, verb, AT_ONCE, job, progress);
  }

  static CompletableFuture<Void> run(
      RecoveryClient envoy,
      String verb,
      int atOnce,
      IntFunction<CompletableFuture<Void>> job,
      Consumer<String> progress) {
    ShardSweep sweep = new ShardSweep(envoy, verb, job, progress);
    IntStream.range(0, atOnce).forEach(_ -> sweep.startNext());
    return sweep.outcome;
  }

  /** Does something for each of some things at once, and fails only once all have ended. */
  static <T, R> CompletableFuture<List<R>> together(
      Collection<T> things, Function<T, CompletableFuture<R>> action) {
    List<CompletableFuture<R>> each = things.stream().map(action).toList();
    return CompletableFuture.allOf(each.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> each.stream().map(CompletableFuture::join).toList());
  }

  private void startNext() {
    if (started == Limits.SHARDS || outcome.isDone()) {
      return;
    }
    int shard = started++;
    var _ =
        RetryPolicy.retry(envoy, verb + " shard " + shard, () -> job.apply(shard))
            .whenComplete((_, failure) -> ended(failure));
  }

  private void ended(@Nullable Throwable failure) {
    if (failure != null) {
      outcome.completeExceptionally(failure);
      return;
    }
    if (++finished % REPORT_EVERY == 0) {
      progress.accept(finished + " of " + Limits.SHARDS + " shards");
    }
    if (finished == Limits.SHARDS) {
      outcome.complete(null);
    }
    startNext();
  }
}
