package dev.tern.server.sight;

import dev.tern.transport.Endpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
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

  private static final ShardOwnerPoll.Kind<String, Page> KIND =
      new ShardOwnerPoll.Kind<>(
          new StatusRpc.Topic<>(20, String.class, Page.class),
          new StatusRpc.Topic<>(21, String.class, Page.class),
          DeadLetterScan::merge,
          DeadLetterScan::unheard);

  private final ShardOwnerPoll<String, Page> poll;

  DeadLetterScan(
      Endpoint loop, StatusRpc intercom, RemoteRegionPoller envoys, ObservedNode subject) {
    this.poll =
        new ShardOwnerPoll<>(
            loop,
            intercom,
            envoys,
            subject,
            KIND,
            after -> subject.ask(it -> page(it.host().deadLetterSenders(after, PAGE), List.of())));
  }

  CompletableFuture<Page> ofCluster(String after) {
    return poll.ofCluster(after);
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
