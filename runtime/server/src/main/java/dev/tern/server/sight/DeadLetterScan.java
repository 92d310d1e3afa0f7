package dev.tern.server.sight;

import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import dev.tern.transport.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the actors that hold dead letters, in all regions. Use it only on the intercom's loop. */
public final class DeadLetterScan {
  private static final int PAGE = 500;

  /** {@code sender} is {@code Type/key}. */
  public record Holder(String sender, int letters) {}

  /**
   * The body of {@code GET /v1/admin/letters}: the first holders after a name, in order.
   *
   * @param unheard the regions of which some part did not answer
   */
  public record Page(List<Holder> senders, List<String> unheard) {}

  private static final StatusRpc.Topic<String, Page> REGION =
      new StatusRpc.Topic<>(20, String.class, Page.class);
  private static final StatusRpc.Topic<String, Page> NODE =
      new StatusRpc.Topic<>(21, String.class, Page.class);

  private final Endpoint loop;
  private final StatusRpc intercom;
  private final RemoteRegionPoller envoys;
  private final ObservedNode subject;

  DeadLetterScan(
      Endpoint loop, StatusRpc intercom, RemoteRegionPoller envoys, ObservedNode subject) {
    this.loop = loop;
    this.intercom = intercom;
    this.envoys = envoys;
    this.subject = subject;
    intercom.serve(REGION, this::ofRegion);
    intercom.serve(NODE, this::ofNode);
  }

  CompletableFuture<Page> ofCluster(String after) {
    return envoys
        .askAll(REGION, after)
        .thenApply(
            words -> merge(words.stream().map(it -> it.answer().orElse(unheard(it.region())))));
  }

  private CompletableFuture<Page> ofRegion(String after) {
    Page silence = unheard(subject.config().region());
    return subject
        .routesLoop()
        .submit(this::owners)
        .thenComposeAsync(
            owners -> ObservedNode.all(owners.stream().map(it -> ask(it, after)).toList()),
            loop::execute)
        .thenApply(pages -> merge(pages.stream().map(it -> it.orElse(silence))));
  }

  /** The nodes that own shards, and an empty entry if some shard has no owner. */
  private List<Optional<Address>> owners() {
    return IntStream.range(0, Limits.SHARDS)
        .mapToObj(it -> Optional.ofNullable(subject.routes().owner(it)))
        .map(owner -> owner.map(it -> it.withEndpoint(0)))
        .distinct()
        .toList();
  }

  private CompletableFuture<Optional<Page>> ask(Optional<Address> node, String after) {
    return node.map(it -> intercom.ask(it, NODE, after, RegionPoller.PATIENCE_MS))
        .orElseGet(() -> CompletableFuture.completedFuture(Optional.empty()));
  }

  private CompletableFuture<Page> ofNode(String after) {
    return subject
        .ask(it -> page(it.host().deadLetterSenders(after, PAGE), List.of()))
        .thenApply(pages -> merge(pages.stream()));
  }

  private static Page unheard(String region) {
    return new Page(List.of(), List.of(region));
  }

  private static Page merge(Stream<Page> pages) {
    TreeMap<String, Integer> senders = new TreeMap<>();
    List<String> unheard = new ArrayList<>();
    pages.forEach(
        page -> {
          page.senders().forEach(it -> senders.put(it.sender(), it.letters()));
          unheard.addAll(page.unheard());
        });
    return page(List.copyOf(senders.entrySet()), unheard.stream().distinct().toList());
  }

  private static Page page(List<Map.Entry<String, Integer>> sorted, List<String> unheard) {
    return new Page(
        sorted.stream().limit(PAGE).map(it -> new Holder(it.getKey(), it.getValue())).toList(),
        unheard);
  }
}
