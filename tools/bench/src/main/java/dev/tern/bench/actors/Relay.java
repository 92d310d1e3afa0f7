package dev.tern.bench.actors;

import dev.tern.api.Receipt;
import dev.tern.api.Tern;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Makes an op's {@code then} calls from inside an actor's task. */
final class Relay {
  private Relay() {}

  /** The answers come in the order of the steps, each before those that follow it. */
  static CompletableFuture<List<StepAnswer>> take(Tern tern, Step step) {
    return alone(tern, step)
        .thenCompose(
            first -> {
              List<CompletableFuture<List<StepAnswer>>> nested =
                  step.then().stream().map(next -> pass(tern, next)).toList();
              return CompletableFuture.allOf(nested.toArray(CompletableFuture<?>[]::new))
                  .thenApply(
                      _ -> {
                        List<StepAnswer> all = new ArrayList<>(List.of(first));
                        nested.forEach(it -> all.addAll(it.resultNow()));
                        return all;
                      });
            });
  }

  private static CompletableFuture<List<StepAnswer>> pass(Tern tern, Step step) {
    if (step.then().isEmpty()) {
      return alone(tern, step).thenApply(List::of);
    }
    return step.multiInstance()
        ? BenchMultiRef.of(tern, step.key()).relay(step)
        : BenchSingleRef.of(tern, step.key()).relay(step);
  }

  private static CompletableFuture<StepAnswer> alone(Tern tern, Step it) {
    if (!it.multiInstance()) {
      BenchSingleRef actor = BenchSingleRef.of(tern, it.key());
      return (it.id() == 0
              ? actor.read(it.payload(), it.replyBytes(), it.cpuUs())
              : actor.write(
                  it.id(), it.round(), it.bodyBytes(), it.payload(), it.replyBytes(), it.cpuUs()))
          .thenApply(stamp -> new StepAnswer(stamp, null));
    }
    BenchMultiRef actor = BenchMultiRef.of(tern, it.key());
    if (it.id() == 0) {
      return actor
          .withView(it.view())
          .withVersion()
          .read(it.payload(), it.replyBytes(), it.cpuUs())
          .thenApply(
              seen ->
                  new StepAnswer(
                      seen.version() == seen.result().version() ? seen.result() : null, null));
    }
    return actor
        .tentatively()
        .write(it.id(), it.round(), it.bodyBytes(), it.payload(), it.replyBytes(), it.cpuUs())
        .thenApply(
            answer -> {
              Receipt receipt = answer.receipt();
              return receipt == null
                  ? new StepAnswer(answer.result(), null)
                  : new StepAnswer(null, receipt.token());
            });
  }
}
