package dev.tern.server.sight;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.transport.Endpoint;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Takes an operator's word that a node is gone to every replica, if any is waiting for it. */
final class GoneBroadcast {
  /** Each is answered with how many nodes were waiting. */
  private static final StatusRpc.Topic<GoneWord, Integer> TO_REGION =
      new StatusRpc.Topic<>(35, GoneWord.class, Integer.class);

  private static final StatusRpc.Topic<GoneWord, Integer> TO_NODE =
      new StatusRpc.Topic<>(36, GoneWord.class, Integer.class);

  private final Endpoint loop;
  private final RemoteRegionPoller regions;

  GoneBroadcast(
      Endpoint loop,
      StatusRpc intercom,
      RegionPoller neighbours,
      RemoteRegionPoller regions,
      ObservedNode subject,
      Consumer<Address> declareGone) {
    this.loop = loop;
    this.regions = regions;
    intercom.serve(
        TO_REGION, word -> neighbours.askEach(TO_NODE, word).thenApply(it -> sum(it.stream())));
    intercom.serve(
        TO_NODE,
        word -> {
          Collection<ReplicaHealth> replicas = subject.replicas().get().values();
          boolean waits = replicas.stream().anyMatch(it -> it.awaits(word.node()));
          // One that runs reopens as its group goes on, and would wait in its turn.
          if (word.fenced() && !replicas.isEmpty()) {
            declareGone.accept(word.node());
          }
          return completedFuture(waits ? 1 : 0);
        });
  }

  /** Answers with how many nodes were waiting for it, and fails if it runs. Any thread may ask. */
  CompletableFuture<Integer> tell(GoneWord word) {
    Address gone = word.node();
    return loop.submit(() -> regions.answers(gone))
        .thenCompose(Function.identity())
        .thenCompose(
            runs -> {
              if (runs) {
                throw new IllegalArgumentException(
                    gone.node() + " is running; mend its network, or switch it off first");
              }
              return spread(new GoneWord(gone, false));
            })
        .thenCompose(
            waiting ->
                waiting == 0 || !word.fenced()
                    ? completedFuture(waiting)
                    : spread(word).thenApply(_ -> waiting));
  }

  private CompletableFuture<Integer> spread(GoneWord word) {
    return regions
        .askAllThatRun(TO_REGION, word)
        .thenApply(words -> sum(words.stream().map(RemoteRegionPoller.Word::answer)));
  }

  private static int sum(Stream<Optional<Integer>> counts) {
    return counts.mapToInt(it -> it.orElse(0)).sum();
  }
}
