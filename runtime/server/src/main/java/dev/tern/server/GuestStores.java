package dev.tern.server;

import static java.util.Comparator.comparing;

import dev.tern.api.spi.Answer;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.server.config.NodeConfig;
import dev.tern.server.sight.GuestRoom;
import dev.tern.server.sight.PurgeBroadcast.PurgeOrder;
import dev.tern.store.raft.StoreNode;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.store.raft.group.log.DurableFolders;
import dev.tern.store.raft.node.ReplicaPurge;
import dev.tern.store.raft.node.ReplicaPurge.PurgeProgress;
import dev.tern.store.raft.placement.GuestFounders;
import dev.tern.store.raft.standby.GuestDesk;
import dev.tern.store.raft.table.AtomicFolders;
import dev.tern.store.raft.wire.DiskShare;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.store.raft.wire.GuestId;
import dev.tern.store.raft.wire.ReplicaReply;
import dev.tern.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The guest stores that the topology asks this node's region to hold. It starts and ends them on a
 * thread of its own. Any thread may call it.
 */
final class GuestStores implements GuestDesk, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GuestStores.class);
  private static final long ROUND_MS = 300;
  private static final Duration GONE_KEPT = Duration.ofMinutes(2);

  /** Time enough for an operator to hear from a promoted region's own nodes that it has left. */
  private static final Duration LEAST_LINGER = Duration.ofSeconds(30);

  private final Path root;
  private final GuestRoom room;
  private final Transport transport;
  private final @Nullable StoreNode holder;
  private final GuestHosting hosting;
  private final Map<GuestId, GuestNode> guests = new ConcurrentHashMap<>();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("tern-guests").daemon().factory());
  private final Map<Address, Long> goneUntilNanos = new ConcurrentHashMap<>();

  /** Since when each promoted region that has left has run on. */
  private final Map<GuestId, Long> lingersSinceNanos = new ConcurrentHashMap<>();

  /** Those of them whose files an erasure waits for. */
  private final Set<GuestId> dismissed = ConcurrentHashMap.newKeySet();

  private final AtomicBoolean started = new AtomicBoolean();
  private volatile NodeConfig config;
  private volatile Topology topology = Topology.EMPTY;
  private volatile int region;
  private volatile List<String> kept = List.of();
  private volatile String unfit = "";
  private long judgedVersion;
  private long sweptVersion;

  /** With no {@code holder}, the node keeps no guests, and only says whom to ask instead. */
  GuestStores(
      NodeConfig config, Transport transport, @Nullable StoreNode holder, GuestHosting hosting) {
    this.config = config;
    this.root = DataFolder.guestsIn(config.dataDir());
    this.room = new GuestRoom(DataFolder.storeIn(config.dataDir()), root);
    this.transport = transport;
    this.holder = holder;
    this.hosting = hosting;
  }

  void follow(Topology latest, int own) {
    region = own;
    topology = latest;
    boolean everUsed = latest.regions().stream().anyMatch(it -> it.standby().term() > 0);
    if (holder instanceof StoreNode store && everUsed && !started.getAndSet(true)) {
      var _ = thread.scheduleWithFixedDelay(() -> round(store), 0, ROUND_MS, TimeUnit.MILLISECONDS);
    }
  }

  /** Takes the seeds and the HTTP ports from a configuration that has been read again. */
  void reconfigure(NodeConfig latest) {
    config = latest;
  }

  @Override
  public void log(GuestId guest, int group, long id, byte[] entry, Answer answer) {
    String here = config.region();
    Answer renaming =
        (reply, others, ofGroup) ->
            answer.give(
                reply,
                others.stream().map(it -> new Address(here, it.host(), it.port(), 0)).toList(),
                ofGroup.orLess(room.level()));
    if (!(guests.get(guest) instanceof GuestNode node
        && node.store() instanceof StoreNode store
        && store.logShipped(group, id, entry, renaming))) {
      answer.give(
          ReplicaReply.refusal(
              id, ReplicaReply.Verdict.ELSEWHERE, "it does not run that guest store"),
          holder == null ? config.store().nodes() : List.of(),
          room.level());
    }
  }

  @Override
  public String objectionToHosting() {
    String why = unfit;
    return why.isEmpty() ? "" : config.name() + " cannot host a promoted region: " + why;
  }

  /** What keeps the guests from being promoted, and their {@link #warnings}. */
  List<String> problems() {
    List<String> problems = new ArrayList<>(warnings());
    if (!guests.isEmpty() && !unfit.isEmpty()) {
      problems.add(objectionToHosting());
    }
    if (mirrors().findAny().isPresent()) {
      room.problem(config.name()).ifPresent(problems::add);
    }
    return problems;
  }

  /** The guest stores that have not been promoted. */
  private Stream<StoreNode> mirrors() {
    return guests.values().stream()
        .filter(it -> it.whole() == null)
        .flatMap(it -> Stream.ofNullable(it.store()));
  }

  /** What keeps the guests from bearing the loss of another node. */
  List<String> warnings() {
    List<String> warnings = new ArrayList<>();
    guests.forEach(
        (id, node) -> {
          if (!node.failure().isEmpty()) {
            warnings.add(node.failure());
          } else if (!(node.store() instanceof StoreNode store
              && store.ready()
              && store.health().values().stream().allMatch(ReplicaHealth::serves))) {
            warnings.add(
                "%s has not caught up with the guest store of %s, so restart no other node"
                    .formatted(config.name(), nameOf(id)));
          }
        });
    return warnings.stream().sorted().toList();
  }

  /** The folders of guests that have ended, and that only an operator deletes. */
  List<String> kept() {
    return kept;
  }

  /**
   * Takes a step of an erasure in each guest store. One that was promoted answers for itself, until
   * it has left.
   */
  List<CompletableFuture<PurgeProgress>> purge(PurgeOrder order) throws IOException {
    List<CompletableFuture<PurgeProgress>> all = new ArrayList<>();
    for (Path folder : DurableFolders.list(root)) {
      if (!(GuestId.parse(folder.getFileName().toString()).orElse(null) instanceof GuestId id
          && guests.get(id) instanceof GuestNode guest
          && guest.store() instanceof StoreNode store)) {
        all.add(
            CompletableFuture.completedFuture(
                PurgeProgress.waitingFor("has " + folder + ", which does not run")));
      } else if (topology.gone(id.region())) {
        if (lingersSinceNanos.get(id) instanceof Long since
            && System.nanoTime() - since > LEAST_LINGER.toNanos()) {
          dismissed.add(id);
        }
        all.add(
            CompletableFuture.completedFuture(
                PurgeProgress.waitingFor("has " + folder + ", of a region that has gone")));
      } else if (guest.whole() == null) {
        boolean spare =
            Objects.requireNonNull(topology.region(id.region())).standby().spare() == region;
        if (spare && !order.positions().isEmpty()) {
          all.add(
              store.purgeAsSpare(
                  order.positions().getOrDefault(id.region(), Map.of(0, ReplicaPurge.NO_MARK))));
        } else if (!spare && !order.marks().isEmpty()) {
          all.add(
              store.purge(
                  order.shard(),
                  order.marks().getOrDefault(id.region(), ReplicaPurge.NO_MARK),
                  true));
        }
      }
    }
    return all;
  }

  /** The folders that running guests have kept aside. */
  Stream<String> keptWithin() {
    return guests.values().stream()
        .map(GuestNode::store)
        .filter(Objects::nonNull)
        .flatMap(it -> it.disk().kept().stream());
  }

  /** The word is kept for a while, since no guest starts before the holder's own store serves. */
  void declareGone(Address node) {
    if (node.region().equals(config.region())) {
      goneUntilNanos.put(node, System.nanoTime() + GONE_KEPT.toNanos());
    }
  }

  /** The nodes of the regions that have been promoted here. */
  Stream<TernNode> promoted() {
    return guests.values().stream().flatMap(it -> Stream.ofNullable(it.whole()));
  }

  /** Has every guest hand over all that it holds here, and returns whether they have. */
  boolean drain() {
    return guests.values().stream().filter(it -> !it.drain()).toList().isEmpty();
  }

  @Override
  public void close() {
    started.set(true);
    thread.close();
    try (ExecutorService stops =
        Executors.newThreadPerTaskExecutor(Thread.ofPlatform().factory())) {
      guests.values().forEach(guest -> stops.execute(() -> guest.close(true)));
    }
  }

  private String nameOf(GuestId id) {
    return Objects.requireNonNull(topology.region(id.region())).name();
  }

  private void round(StoreNode store) {
    try {
      boolean isShort = room.isShort();
      store.noteRoomForGuests(!isShort);
      if (isShort) {
        mirrors().forEach(StoreNode::giveWay);
      }
      shareDisk(store);
      Topology now = topology;
      if (now.version() != judgedVersion) {
        unfit = hosting.objection(GuestSettings.hostsBeside(config), now.schemas());
        judgedVersion = now.version();
      }
      Map<GuestId, Topology.Region> wanted = wanted(now);
      for (GuestId id : List.copyOf(guests.keySet())) {
        if (!wanted.containsKey(id)) {
          Objects.requireNonNull(guests.remove(id)).close(false);
          sweptVersion = 0;
        }
      }
      GuestFounders nodes =
          wanted.isEmpty()
              ? GuestFounders.UNKNOWN
              : store.guestFounders().orTimeout(10, TimeUnit.SECONDS).join();
      wanted.forEach(
          (id, of) -> {
            GuestSettings settings = new GuestSettings(id, of, config, unfit.isEmpty());
            guests
                .computeIfAbsent(
                    id, _ -> new GuestNode(root.resolve(id.name()), transport, hosting))
                .advance(
                    settings,
                    id.siteTerm() == of.standby().siteTerm(),
                    settings.foundersAmong(nodes));
          });
      guests.forEach(this::passOnGone);
      if (now.version() != sweptVersion || !kept.isEmpty()) {
        sweep(now);
        sweptVersion = now.version();
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("Could not look after the guest stores: {}", e.toString());
    }
  }

  private void shareDisk(StoreNode own) {
    int before = replicasOf(own);
    for (GuestId id : guests.keySet().stream().sorted(comparing(GuestId::name)).toList()) {
      if (guests.get(id) instanceof GuestNode guest && guest.store() instanceof StoreNode store) {
        store.shareDisk(new DiskShare(before, room.level()));
        before += replicasOf(store);
      }
    }
  }

  private static int replicasOf(StoreNode store) {
    String directory = GroupView.nameOf(GroupView.DIRECTORY);
    return (int) store.health().keySet().stream().filter(it -> !it.equals(directory)).count();
  }

  private void passOnGone(GuestId id, GuestNode guest) {
    goneUntilNanos.values().removeIf(until -> System.nanoTime() - until > 0);
    for (Address node : goneUntilNanos.keySet()) {
      Address its = new Address(nameOf(id), node.host(), node.port(), StoreSettings.ENDPOINT);
      if (guest.store() instanceof StoreNode store && awaitedBy(store).contains(its)) {
        store.declareGone(its);
      }
    }
  }

  private static List<Address> awaitedBy(StoreNode store) {
    return store.health().values().stream()
        .flatMap(it -> it.awaited().stream())
        .distinct()
        .toList();
  }

  private Map<GuestId, Topology.Region> wanted(Topology now) {
    Map<GuestId, Topology.Region> wanted = new HashMap<>();
    for (Topology.Region of : now.regions()) {
      Standby plan = of.standby();
      GuestId promoted = GuestId.promoted(of.id(), plan);
      // Only its own nodes tell an operator that a region has left, so they run on for a while.
      boolean lingers =
          of.standing() == Topology.Standing.LEFT
              && now.latestIncarnation(of.id()) == of.id()
              && guests.containsKey(promoted)
              && !dismissed.contains(promoted);
      if (lingers) {
        lingersSinceNanos.putIfAbsent(promoted, System.nanoTime());
      }
      // A loss seals the standby once the region is fenced.
      boolean awaitsSeal = of.standing() == Topology.Standing.FENCING && plan.region() == region;
      if (plan.site() == region && (!of.standing().gone() || lingers)) {
        wanted.put(promoted, of);
      } else if ((!of.standing().gone() || awaitsSeal) && plan.since(region) != 0) {
        wanted.put(GuestId.at(region, of.id(), plan), of);
      }
    }
    return wanted;
  }

  /** Deletes the copies that a later plan has given up. A topology may be older than a folder. */
  private void sweep(Topology now) throws IOException {
    List<String> lastCopies = new ArrayList<>();
    List<Path> outlived = new ArrayList<>();
    for (Path folder : DurableFolders.list(root)) {
      if (folder.toString().endsWith(".old")) {
        DurableFolders.delete(folder);
      } else if (GuestId.parse(folder.getFileName().toString()).orElse(null) instanceof GuestId id
          && !guests.containsKey(id)
          && now.region(id.region()) instanceof Topology.Region of
          && of.standby().revision() >= id.since()) {
        if (mayBeLastCopy(folder, of)) {
          lastCopies.add(folder.toString());
          if (of.standing().lost() && of.standing() != Topology.Standing.FENCING) {
            outlived.add(folder);
          }
        } else if (isSuperseded(id, of)) {
          LOG.info("Deleting {}, which {} no longer needs", folder, of.name());
          AtomicFolders.delete(folder);
        }
      }
    }
    kept = List.copyOf(lastCopies);
    for (Path folder : outlived) {
      GuestNode.noteOutlived(folder);
    }
  }

  /** No restore can tell that it was given all that a lost region's standby or spare holds. */
  private static boolean mayBeLastCopy(Path folder, Topology.Region of) {
    return of.standing().lost()
        || (GuestNode.hasServed(folder) && of.standing() != Topology.Standing.LEFT);
  }

  /** Until a region has a standby again, an earlier one may be the best copy that would be left. */
  private static boolean isSuperseded(GuestId id, Topology.Region of) {
    Standby plan = of.standby();
    return of.standing().gone()
        || plan.phase() != Standby.Phase.FILLING
        || id.siteTerm() <= plan.siteTerm();
  }
}
