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

  /** A dial and a question, over the longest link. */
  private static final long PING_PATIENCE_MS = 1200;

  private static final StatusRpc.Topic<Boolean, Boolean> PING =
      new StatusRpc.Topic<>(37, Boolean.class, Boolean.class);

  private final Endpoint loop;
  private final StatusRpc intercom;
  private final ObservedNode subject;

  /** By region, the seed that answered last. */
  private final Map<Integer, Address> favourites = new HashMap<>();

  /** {@code answer} is empty if the region is gone, cut off, or did not answer in time. */
  record Word<A>(
      String region, Topology.Standing standing, StandbySummary standby, Optional<A> answer) {}

  RemoteRegionPoller(Endpoint loop, StatusRpc intercom, ObservedNode subject) {
    this.loop = loop;
    this.intercom = intercom;
    this.subject = subject;
    intercom.serve(PING, CompletableFuture::completedFuture);
  }

  CompletableFuture<Boolean> answers(Address node) {
    return intercom.ask(node, PING, true, PING_PATIENCE_MS).thenApply(Optional::isPresent);
  }

  /**
   * As {@link #askAll}, and also of regions whose hosts are silent while their nodes run, as they
   * do while the store waits. That takes a second longer during a partition.
   */
  <Q, A> CompletableFuture<List<Word<A>>> askAllThatRun(StatusRpc.Topic<Q, A> topic, Q question) {
    return askAll(topic, question, true);
  }

  /** One word for each region that has not left, or been restored into another. */
  <Q, A> CompletableFuture<List<Word<A>>> askAll(StatusRpc.Topic<Q, A> topic, Q question) {
    return askAll(topic, question, false);
  }

  private <Q, A> CompletableFuture<List<Word<A>>> askAll(
      StatusRpc.Topic<Q, A> topic, Q question, boolean pingSilent) {
    return subject
        .topology()
        .thenCombineAsync(
            subject.ask(MetricsHistory::view),
            (topology, views) ->
                askAll(topology, NodeReport.linksOf(views), topic, question, pingSilent),
            loop::execute)
        .thenCompose(ObservedNode::all);
  }

  private <Q, A> List<CompletableFuture<Word<A>>> askAll(
      Topology topology,
      List<ClusterOverview.Link> links,
      StatusRpc.Topic<Q, A> topic,
      Q question,
      boolean pingSilent) {
    List<CompletableFuture<Word<A>>> words = new ArrayList<>();
    for (Topology.Region region :
        shown(topology, subject.config().region(), subject.config().seeds())) {
      CompletableFuture<Optional<A>> answer = new CompletableFuture<>();
      boolean cut = isCut(links, region);
      if ((cut && !pingSilent) || region.standing().gone()) {
        answer.complete(Optional.empty());
      } else {
        loop.scheduleMs(PATIENCE_MS, () -> answer.complete(Optional.empty()));
        askInTurn(region.id(), doors(region), topic, question, answer);
        if (cut) {
          giveUpUnlessItRuns(region, () -> answer.complete(Optional.empty()));
        } else {
          loop.scheduleMs(CUT_POLL_MS, () -> giveUpOnceCut(region, answer));
        }
      }
      words.add(
          answer.thenApply(
              it ->
                  new Word<>(
                      region.name(),
                      region.standing(),
                      StandbySummary.of(topology, region.standby()),
                      it)));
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
                      giveUpUnlessItRuns(region, () -> answer.complete(Optional.empty()));
                    } else {
                      loop.scheduleMs(CUT_POLL_MS, () -> giveUpOnceCut(region, answer));
                    }
                  },
                  loop::execute);
    }
  }

  private void giveUpUnlessItRuns(Topology.Region region, Runnable giveUp) {
    var _ =
        ObservedNode.all(region.seeds().stream().map(this::answers).toList())
            .thenAccept(
                heard -> {
                  if (!heard.contains(true)) {
                    giveUp.run();
                  }
                });
  }

  /** Those that wait for a restore count too. One that is in no topology must still see itself. */
  static List<Topology.Region> shown(Topology topology, String own, List<Address> seeds) {
    List<Topology.Region> regions = new ArrayList<>(topology.withWaitingJoined().regions());
    regions.removeIf(it -> topology.successor(it.id()) != it.id());
    if (regions.stream().noneMatch(it -> it.name().equals(own))) {
      regions.add(new Topology.Region(0, own, Topology.Standing.ACTIVE, 0, seeds));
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
