package dev.tern.server.sight;

import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import dev.tern.transport.Endpoint;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Puts one kind of question to every node that owns a shard, in all regions. Use it only on the
 * intercom's loop.
 *
 * @param <Q> the question
 * @param <A> an answer, of one node or of many
 */
final class ShardOwnerPoll<Q, A> {
  /**
   * @param unheard stands for a region, by its name, of which some part did not answer
   */
  record Kind<Q, A>(
      StatusRpc.Topic<Q, A> ofRegion,
      StatusRpc.Topic<Q, A> ofNode,
      Function<Stream<A>, A> merge,
      Function<String, A> unheard) {}

  private final Endpoint loop;
  private final StatusRpc intercom;
  private final RemoteRegionPoller envoys;
  private final ObservedNode subject;
  private final Kind<Q, A> kind;

  /** {@code ofHosts} gives the answer of each of this node's hosts. */
  ShardOwnerPoll(
      Endpoint loop,
      StatusRpc intercom,
      RemoteRegionPoller envoys,
      ObservedNode subject,
      Kind<Q, A> kind,
      Function<Q, CompletableFuture<List<A>>> ofHosts) {
    this.loop = loop;
    this.intercom = intercom;
    this.envoys = envoys;
    this.subject = subject;
    this.kind = kind;
    intercom.serve(kind.ofRegion(), this::ofRegion);
    intercom.serve(
        kind.ofNode(),
        question -> ofHosts.apply(question).thenApply(all -> kind.merge().apply(all.stream())));
  }

  CompletableFuture<A> ofCluster(Q question) {
    return envoys
        .askAll(kind.ofRegion(), question)
        .thenApply(
            words ->
                words.stream().map(it -> it.answer().orElse(kind.unheard().apply(it.region()))))
        .thenApply(kind.merge());
  }

  private CompletableFuture<A> ofRegion(Q question) {
    A silence = kind.unheard().apply(subject.config().region());
    return subject
        .routesLoop()
        .submit(this::owners)
        .thenComposeAsync(
            owners -> ObservedNode.all(owners.stream().map(it -> ask(it, question)).toList()),
            loop::execute)
        .thenApply(answers -> kind.merge().apply(answers.stream().map(it -> it.orElse(silence))));
  }

  /** The nodes that own shards, and an empty entry if some shard has no owner. */
  private List<Optional<Address>> owners() {
    return IntStream.range(0, Limits.SHARDS)
        .mapToObj(it -> Optional.ofNullable(subject.routes().owner(it)))
        .map(owner -> owner.map(it -> it.withEndpoint(0)))
        .distinct()
        .toList();
  }

  private CompletableFuture<Optional<A>> ask(Optional<Address> node, Q question) {
    return node.map(it -> intercom.ask(it, kind.ofNode(), question, RegionPoller.PATIENCE_MS))
        .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()));
  }
}
