package dev.tern.server.sight;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.standby.RegionSize;
import dev.tern.server.config.StandbyConfig;
import dev.tern.server.sight.ClusterOverview.Link;
import dev.tern.server.sight.ClusterOverview.Problem;
import dev.tern.server.sight.ClusterOverview.Severity;
import dev.tern.server.sight.ClusterRoom.OfRegion;
import dev.tern.transport.Endpoint;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns standbys on in a cluster that can have them and whose operator has never chosen: one that
 * has grown to three regions, or that an earlier release founded. While it lacks the room, that is
 * a problem for the operator. Once they are on, it measures the regions for their placing.
 */
final class StandbyDefault {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyDefault.class);
  private static final long TICK_MS = 1000;
  private static final long WITHOUT_ROOM_MS = 5000;
  private static final long SIZES_EVERY_MS = 20_000;

  private static final StatusRpc.Topic<Boolean, NodeRoom> NODE =
      new StatusRpc.Topic<>(70, Boolean.class, NodeRoom.class);
  private static final StatusRpc.Topic<Boolean, OfRegion> REGION =
      new StatusRpc.Topic<>(71, Boolean.class, OfRegion.class);

  private final Endpoint loop;
  private final RegionPoller neighbours;
  private final RemoteRegionPoller regions;
  private final ObservedNode subject;
  private final Consumer<Topology> propose;

  /** By region, as of when all its nodes last answered. */
  private final Map<Integer, RegionSize> sizes = new ConcurrentHashMap<>();

  /** {@code propose} offers the directory a topology, and need not succeed. */
  StandbyDefault(
      Endpoint loop,
      StatusRpc intercom,
      RegionPoller neighbours,
      RemoteRegionPoller regions,
      ObservedNode subject,
      Consumer<Topology> propose) {
    this.loop = loop;
    this.neighbours = neighbours;
    this.regions = regions;
    this.subject = subject;
    this.propose = propose;
    intercom.serve(
        NODE,
        _ ->
            CompletableFuture.supplyAsync(
                () -> NodeRoom.measure(subject.config()), Thread.ofPlatform().daemon()::start));
    intercom.serve(REGION, _ -> measureRegion());
    loop.scheduleMs(TICK_MS, this::tick);
  }

  /** What the operator is to be told, if the choice is left to him. Any thread may ask. */
  CompletableFuture<Optional<Problem>> problem() {
    return subject
        .topology()
        .thenCompose(
            it ->
                isOpen(it)
                    ? measure().thenApply(StandbyDefault::problemOf)
                    : completedFuture(Optional.empty()));
  }

  private static Optional<Problem> problemOf(ClusterRoom room) {
    if (room.declined() || !room.ships()) {
      return Optional.empty();
    }
    return Optional.of(
        room.obstacle()
            .map(
                it ->
                    new Problem(
                        Severity.WARNING,
                        "No region has a standby, since %s. Make room, or choose with 'tern standby on' or 'tern standby off'"
                            .formatted(it),
                        "TernStandbyOff"))
            .orElse(
                new Problem(
                    Severity.WARNING, "Standbys are being turned on", StandbySummary.NOT_READY)));
  }

  private static boolean isOpen(Topology topology) {
    return !topology.standbysChosen() && hasChoice(topology);
  }

  private static boolean hasChoice(Topology topology) {
    return topology.regions().stream().filter(Topology.Region::canHold).count()
        >= StandbyConfig.LEAST_REGIONS;
  }

  private void tick() {
    var _ =
        subject
            .routesLoop()
            .submit(
                () ->
                    Optional.of(subject.routes().topology())
                        .filter(it -> hasChoice(it) && inCharge()))
            .thenCompose(
                topology ->
                    topology
                        .map(it -> isOpen(it) ? choose(it) : weigh(it))
                        .orElse(completedFuture(TICK_MS)))
            .exceptionally(_ -> TICK_MS)
            .thenAcceptAsync(pauseMs -> loop.scheduleMs(pauseMs, this::tick), loop::execute);
  }

  /** One node of each region is. The directory takes only the first proposal for a version. */
  private boolean inCharge() {
    return subject.routes().owner(0) instanceof Address owner
        && owner.node().equals(subject.config().address().node());
  }

  /** Completes with the pause until the next try. */
  private CompletableFuture<Long> choose(Topology topology) {
    return measure()
        .thenApply(
            room -> {
              if (!room.declined() && (!room.ships() || room.obstacle().isPresent())) {
                return WITHOUT_ROOM_MS;
              }
              LOG.info(
                  "Nobody has run 'tern standby', so standbys are turned {}",
                  room.declined() ? "off, as standby.at_founding says" : "on");
              propose.accept(topology.withStandbys(!room.declined()));
              return TICK_MS;
            });
  }

  /** Completes with the pause until the next time. */
  private CompletableFuture<Long> weigh(Topology topology) {
    if (topology.regions().stream().allMatch(it -> it.standby().phase() == Standby.Phase.OFF)) {
      return completedFuture(TICK_MS);
    }
    return measure()
        .thenCompose(
            room -> {
              for (OfRegion region : room.regions()) {
                topology.regions().stream()
                    .filter(it -> region.whole() && it.name().equals(region.name()))
                    .forEach(it -> sizes.put(it.id(), region.size()));
              }
              LOG.debug("standbys are placed by these sizes: {}", sizes);
              return subject.ask(this::tellSizes);
            })
        .thenApply(_ -> SIZES_EVERY_MS);
  }

  private boolean tellSizes(MetricsHistory recorder) {
    recorder.host().standby().noteSizes(Map.copyOf(sizes));
    return true;
  }

  private CompletableFuture<ClusterRoom> measure() {
    return regions
        .askAll(REGION, true)
        .thenApply(
            words ->
                new ClusterRoom(
                    words.stream()
                        .filter(it -> !it.standing().gone())
                        .map(it -> it.answer().orElse(OfRegion.silent(it.region())))
                        .toList()));
  }

  private CompletableFuture<OfRegion> measureRegion() {
    return neighbours
        .askEach(NODE, true)
        .thenCombine(
            subject.ask(MetricsHistory::view),
            (nodes, views) ->
                new OfRegion(
                    subject.config().region(),
                    nearest(NodeReport.linksOf(views)).orElse(null),
                    nodes.stream().allMatch(Optional::isPresent),
                    nodes.stream().flatMap(Optional::stream).toList()));
  }

  /** Nothing until every link has been measured. */
  private static Optional<String> nearest(List<Link> links) {
    return links.stream()
        .min(Comparator.comparingLong(Link::roundTripMs))
        .filter(it -> it.roundTripMs() >= 0)
        .map(Link::to);
  }
}
