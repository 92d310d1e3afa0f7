package dev.tern.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Protocol;
import dev.tern.core.recovery.RecoveryMessage;
import dev.tern.core.recovery.RecoveryRequest;
import dev.tern.core.recovery.RecoveryResponse;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Takes errands to the owners of shards, in any region. Use it only on its loop. */
public final class RecoveryClient {
  private static final int ANSWER_WITHIN_MS = 10_000;

  /** Any other host can do as well, so a silent one is soon passed over. */
  private static final int STEP_ANSWERED_WITHIN_MS = 4_000;

  private static final int MAX_HOPS = 3;

  private record Pending(Address host, CompletableFuture<RecoveryResponse> finding) {}

  private record Place(int region, int shard) {}

  final WaitNotices waits;
  private final Loop loop;
  private final Network network;
  private final List<Address> entrances;
  private final Map<Long, Pending> pending = new LinkedHashMap<>();
  private final Map<Place, Address> owners = new HashMap<>();

  /** By region, the host that answered last, which is asked first about an unknown shard. */
  private final Map<Integer, Address> guides = new HashMap<>();

  private long lastTicket;
  private int nextSeed;

  /** One that waits in silence. */
  public RecoveryClient(Loop loop, Network network, List<Address> entrances) {
    this(loop, network, entrances, _ -> {});
  }

  /**
   * @param entrances hosts of a region that runs, through which the others are found
   * @param onWait is told what a command waits for, as soon as it does
   */
  public RecoveryClient(
      Loop loop, Network network, List<Address> entrances, Consumer<String> onWait) {
    waits = new WaitNotices(loop, onWait);
    this.loop = loop;
    this.network = network;
    this.entrances = List.copyOf(entrances);
    network.listen(Protocol.RECOVERY, (_, message) -> receive(RecoveryMessage.read(message)));
    network.onDisconnect(this::disconnected);
  }

  Loop loop() {
    return loop;
  }

  CompletableFuture<Void> pauseMs(long ms) {
    CompletableFuture<Void> over = new CompletableFuture<>();
    loop.scheduleMs(ms, () -> over.complete(null));
    return over;
  }

  /** The latest topology, or while the directory is down, the one that a host has. */
  CompletableFuture<Topology> look() {
    return askAnyHost(new RecoveryRequest.Look());
  }

  /** The latest topology for certain, which needs the directory. */
  CompletableFuture<Topology> latest() {
    // A version that is already installed changes nothing.
    return look().thenCompose(known -> askAnyHost(new RecoveryRequest.Propose(known)));
  }

  /** Whether any of the hosts that the topology lists for a region answers as one of it. */
  CompletableFuture<Boolean> reaches(Topology.Region region) {
    return ShardSweep.together(
            region.seeds(),
            seed -> send(seed, new Place(region.id(), 0), new RecoveryRequest.Look()))
        .thenApply(
            findings -> findings.stream().anyMatch(RecoveryResponse.Outlook.class::isInstance));
  }

  /** Changes the topology, starting again if another change comes first. */
  CompletableFuture<Topology> amend(Function<Topology, List<Topology.Region>> change) {
    return replace(
        latest -> {
          List<Topology.Region> regions = change.apply(latest);
          return regions.equals(latest.regions())
              ? latest
              : new Topology(latest.version() + 1, regions, latest.schemas(), latest.ancestry());
        });
  }

  /** The same, of any of its parts. The change gives the next version, or the one that stands. */
  CompletableFuture<Topology> replace(UnaryOperator<Topology> change) {
    return RetryPolicy.retry(
        this,
        "change the topology",
        () ->
            look()
                .thenCompose(
                    latest -> {
                      Topology next = withFloor(latest, change.apply(latest));
                      return askAnyHost(new RecoveryRequest.Propose(next))
                          .thenApply(
                              standing -> {
                                if (!standing.equals(next)) {
                                  throw new TransientFailure("it keeps changing");
                                }
                                return standing;
                              });
                    }));
  }

  /** Every change that takes actors back raises the floor. */
  private Topology withFloor(Topology before, Topology next) {
    return next.promotions() > before.promotions() || next.era() > before.era()
        ? new Topology(
            next.version(),
            next.regions(),
            next.schemas(),
            next.ancestry().withFloorRaised(loop.wallMs()))
        : next;
  }

  /** Reads a session to its end, and answers with the session's id. */
  <P extends RecoveryResponse.Page> CompletableFuture<Long> read(
      Topology.Region region, int shard, RecoveryRequest opening, Class<P> kind, Consumer<P> each) {
    return read(region, shard, opening, 0, page -> each.accept(kind.cast(page)));
  }

  private CompletableFuture<Long> read(
      Topology.Region region,
      int shard,
      RecoveryRequest errand,
      int number,
      Consumer<RecoveryResponse.Page> each) {
    return ask(region, shard, errand)
        .thenCompose(
            finding -> {
              RecoveryResponse.Page page = (RecoveryResponse.Page) finding;
              each.accept(page);
              return page.more()
                  ? read(
                      region,
                      shard,
                      new RecoveryRequest.Turn(page.session(), number + 1),
                      number + 1,
                      each)
                  : completedFuture(page.session());
            });
  }

  /**
   * Fails with a {@link TransientFailure} or a {@link RecoveryFailed} instead of reporting trouble.
   */
  CompletableFuture<RecoveryResponse> ask(
      Topology.Region region, int shard, RecoveryRequest errand) {
    return ask(new Place(region.id(), shard), region.seeds(), errand, MAX_HOPS);
  }

  /** The same, of a host in a region that has no id, and whose shards have no owners. */
  CompletableFuture<RecoveryResponse> askWaiting(Address host, int shard, RecoveryRequest errand) {
    return send(host, new Place(RecoveryMessage.ANY_REGION, shard), errand)
        .thenApply(
            finding -> {
              if (finding instanceof RecoveryResponse.Trouble trouble) {
                throw failure(host, trouble);
              }
              return finding;
            });
  }

  /** Asks one host of a region, whoever owns the shard. Trouble is an answer like any other. */
  CompletableFuture<RecoveryResponse> askHost(
      Address host, Topology.Region region, int shard, RecoveryRequest errand) {
    return send(host, new Place(region.id(), shard), errand);
  }

  private static RuntimeException failure(Address host, RecoveryResponse.Trouble trouble) {
    String reason = host + ": " + trouble.reason();
    return trouble.lasting() ? new RecoveryFailed(reason) : new TransientFailure(reason);
  }

  private CompletableFuture<Topology> askAnyHost(RecoveryRequest errand) {
    return ask(new Place(RecoveryMessage.ANY_REGION, 0), entrances, errand, 0)
        .thenApply(finding -> ((RecoveryResponse.Outlook) finding).topology());
  }

  private CompletableFuture<RecoveryResponse> ask(
      Place place, List<Address> seeds, RecoveryRequest errand, int hopsLeft) {
    Address known = owners.getOrDefault(place, guides.get(place.region()));
    Address host = known != null ? known : seeds.get(nextSeed++ % seeds.size());
    return send(host, place, errand)
        .thenCompose(
            finding -> {
              if (finding instanceof RecoveryResponse.Trouble trouble) {
                owners.remove(place);
                guides.remove(place.region(), host);
                throw failure(host, trouble);
              }
              guides.put(place.region(), host);
              if (!(finding instanceof RecoveryResponse.Elsewhere(Address owner))) {
                owners.put(place, host);
                return completedFuture(finding);
              }
              owners.put(place, owner);
              if (hopsLeft == 0) {
                throw new TransientFailure(host + ": the shard is changing hosts");
              }
              return ask(place, seeds, errand, hopsLeft - 1);
            });
  }

  private CompletableFuture<RecoveryResponse> send(
      Address host, Place place, RecoveryRequest errand) {
    long ticket = ++lastTicket;
    CompletableFuture<RecoveryResponse> finding = new CompletableFuture<>();
    pending.put(ticket, new Pending(host, finding));
    boolean sent =
        network
            .peer(host)
            .send(new RecoveryMessage.Request(ticket, place.region(), place.shard(), errand));
    int withinMs =
        switch (errand) {
          case RecoveryRequest.StepCut _ -> STEP_ANSWERED_WITHIN_MS;
          case RecoveryRequest.CheckCommits it when !it.awaitsStandby() ->
              RollCall.AWAY_AFTER_MS / 2;
          default -> ANSWER_WITHIN_MS;
        };
    Loop.Timer patience =
        loop.scheduleMs(
            sent ? withinMs : 0,
            () -> end(ticket, new RecoveryResponse.Trouble("it does not answer", false)));
    return finding.whenComplete((_, _) -> patience.cancel());
  }

  private void receive(RecoveryMessage message) {
    if (message instanceof RecoveryMessage.Reply reply) {
      end(reply.ticket(), reply.finding());
    }
  }

  private void disconnected(Address host) {
    pending.entrySet().stream()
        .filter(it -> it.getValue().host().equals(host))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(
            ticket -> end(ticket, new RecoveryResponse.Trouble("the connection failed", false)));
  }

  private void end(long ticket, RecoveryResponse finding) {
    if (pending.remove(ticket) instanceof Pending asked) {
      asked.finding().complete(finding);
    }
  }
}
