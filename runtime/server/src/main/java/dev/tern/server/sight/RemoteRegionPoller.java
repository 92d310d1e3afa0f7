package dev.tern.server.sight;

import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.transport.Endpoint;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Puts a question to each region, through one node there. Use it only on the intercom's loop. */
final class RemoteRegionPoller {
  private static final long PATIENCE_MS = RegionPoller.PATIENCE_MS + 1500;
  private static final long TRY_NEXT_AFTER_MS = 800;
  private static final long CUT_POLL_MS = 400;

  private final Endpoint loop;
  private final StatusRpc intercom;
  private final ObservedNode subject;

  /** By region, the seed that answered last. */
  private final Map<Integer, Address> favourites = new HashMap<>();

  /** {@code answer} is empty if the region is gone, cut off, or did not answer in time. */
  record Word<A>(String region, Topology.Standing standing, Optional<A> answer) {}

  RemoteRegionPoller(Endpoint loop, StatusRpc intercom, ObservedNode subject) {
    this.loop = loop;
    this.intercom = intercom;
    this.subject = subject;
  }

  /** One word for each region that has not left, or been restored into another. */
  <Q, A> CompletableFuture<List<Word<A>>> askAll(StatusRpc.Topic<Q, A> topic, Q question) {
    return subject
        .topology()
        .thenCombineAsync(
            subject.ask(MetricsHistory::view),
            (topology, views) -> askAll(topology, NodeReport.linksOf(views), topic, question),
            loop::execute)
        .thenCompose(ObservedNode::all);
  }

  private <Q, A> List<CompletableFuture<Word<A>>> askAll(
      Topology topology,
      List<ClusterOverview.Link> links,
      StatusRpc.Topic<Q, A> topic,
      Q question) {
    List<CompletableFuture<Word<A>>> words = new ArrayList<>();
    for (Topology.Region region : shown(topology)) {
      CompletableFuture<Optional<A>> answer = new CompletableFuture<>();
      if (isCut(links, region) || region.standing().gone()) {
        answer.complete(Optional.empty());
      } else {
        loop.scheduleMs(PATIENCE_MS, () -> answer.complete(Optional.empty()));
        loop.scheduleMs(CUT_POLL_MS, () -> giveUpOnceCut(region, answer));
        askInTurn(region.id(), doors(region), topic, question, answer);
      }
      words.add(answer.thenApply(it -> new Word<>(region.name(), region.standing(), it)));
    }
    return words;
  }

  private static boolean isCut(List<ClusterOverview.Link> links, Topology.Region region) {
    return links.stream().anyMatch(it -> it.cut() && it.to().equals(region.name()));
  }

  /** A question that left just after a cut would otherwise hold the news of that cut up. */
  private <A> void giveUpOnceCut(Topology.Region region, CompletableFuture<Optional<A>> answer) {
    if (!answer.isDone()) {
      var _ =
          subject
              .ask(MetricsHistory::view)
              .thenAcceptAsync(
                  views -> {
                    if (isCut(NodeReport.linksOf(views), region)) {
                      answer.complete(Optional.empty());
                    }
                    loop.scheduleMs(CUT_POLL_MS, () -> giveUpOnceCut(region, answer));
                  },
                  loop::execute);
    }
  }

  /** A region that has yet to join is in no topology, and must still see itself. */
  private List<Topology.Region> shown(Topology topology) {
    List<Topology.Region> regions = new ArrayList<>(topology.regions());
    regions.removeIf(it -> topology.successor(it.id()) != it.id());
    String own = subject.config().region();
    if (regions.stream().noneMatch(it -> it.name().equals(own))) {
      regions.add(
          new Topology.Region(0, own, Topology.Standing.ACTIVE, 0, subject.config().seeds()));
    }
    return regions;
  }

  private List<Address> doors(Topology.Region region) {
    if (region.name().equals(subject.config().region()) && !subject.recorders().isEmpty()) {
      return List.of(subject.config().address());
    }
    Address favourite = favourites.get(region.id());
    return region.seeds().stream()
        .sorted(Comparator.comparing(it -> !it.equals(favourite)))
        .toList();
  }

  private <Q, A> void askInTurn(
      int region,
      List<Address> doors,
      StatusRpc.Topic<Q, A> topic,
      Q question,
      CompletableFuture<Optional<A>> answer) {
    if (doors.isEmpty() || answer.isDone()) {
      return;
    }
    var _ =
        intercom
            .ask(doors.getFirst(), topic, question, PATIENCE_MS)
            .thenAccept(
                word -> {
                  if (word.isPresent() && answer.complete(word)) {
                    favourites.put(region, doors.getFirst());
                  }
                });
    loop.scheduleMs(
        TRY_NEXT_AFTER_MS,
        () -> askInTurn(region, doors.subList(1, doors.size()), topic, question, answer));
  }
}
