package dev.tern.store.raft.node;

import static dev.tern.store.raft.wire.GroupView.DIRECTORY;

import dev.tern.api.spi.Input;
import dev.tern.core.Check;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.store.raft.adapter.GroupClient;
import dev.tern.store.raft.adapter.RaftDirectory;
import dev.tern.store.raft.adapter.ShardRoutes;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.group.ReplicaResult;
import dev.tern.store.raft.machine.DirectoryRequests;
import dev.tern.store.raft.placement.DirectoryPlanner;
import dev.tern.store.raft.placement.GroupCountPlanner;
import dev.tern.store.raft.placement.GuestFounders;
import dev.tern.store.raft.placement.RegionPlanner;
import dev.tern.store.raft.wire.DiskShare;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.store.raft.wire.GuestSpace;
import dev.tern.store.raft.wire.PlacementPlan;
import dev.tern.store.raft.wire.ReplicaReply;
import dev.tern.store.raft.wire.StoreMessage.Answers;
import dev.tern.store.raft.wire.StoreMessage.DirectoryPlan;
import dev.tern.store.raft.wire.StoreMessage.Hosting;
import dev.tern.store.raft.wire.StoreMessage.Layout;
import dev.tern.store.raft.wire.StoreMessage.Offer;
import dev.tern.store.raft.wire.StoreMessage.Question;
import dev.tern.store.raft.wire.StoreMessage.Questions;
import dev.tern.store.raft.wire.StoreMessage.Report;
import dev.tern.store.raft.wire.StoreMessage.ToCaller;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This node's part in keeping replicas where they belong. Once a second it reports to the leader of
 * group 0, and follows the plans that come back. While it leads group 0 it makes the region's plans
 * and passes on the directory's; while it leads the directory it makes that one.
 */
public final class PlacementAgent {
  private static final long ROUND_MS = 1000;
  private static final long DIRECTORY_PLAN_FRESH_MS = 3000;
  private static final long HOSTING_FRESH_MS = 2500;

  private final Loop loop;
  private final Map<Integer, Long> hostedUntilMs = new TreeMap<>();
  private final StoreSettings settings;
  private final LocalReplicas holdings;
  private final DiskWorkers workers;
  private final ShippingService shipping;
  private final ShardRoutes routes;
  private final ShardMover mover;
  private final SpaceReclaim reclaim;

  /** Null if the shards are in a database. */
  private final @Nullable StoreGrowth growth;

  private final GroupClient directoryGroup;
  private final CompletableFuture<Void> drained = new CompletableFuture<>();

  private volatile boolean draining;
  private volatile DiskShare share = DiskShare.ALONE;
  private volatile boolean roomForGuests = true;
  private List<GuestSpace> spaces = List.of();
  private Loop.Timer round;
  private Layout followed = new Layout(0, List.of());

  private @Nullable RegionPlanner regionPlanner;
  private @Nullable GroupCountPlanner countPlanner;
  private Layout published = new Layout(0, List.of());
  private @Nullable PlacementPlan relayed;
  private long relayedAtMs;

  private @Nullable DirectoryPlanner directoryPlanner;
  private @Nullable PlacementPlan directoryPlan;

  /** The latest spread that this node's replica of the directory has on record. */
  private long spreadIndex;

  public PlacementAgent(
      Loop loop,
      Network network,
      StoreSettings settings,
      LocalReplicas holdings,
      ShippingService shipping,
      StorePlatform platform) {
    this.workers = platform.workers();
    this.shipping = shipping;
    this.loop = loop;
    this.settings = settings;
    this.holdings = holdings;
    Address self = settings.self().address();
    List<Address> region =
        Stream.of(
                List.of(self),
                settings.seeds(),
                settings.founders().stream().map(StoreSettings.Node::address).toList())
            .flatMap(List::stream)
            .distinct()
            .toList();
    List<Address> world =
        Stream.concat(region.stream(), settings.directoryFounders().stream()).distinct().toList();
    routes = new ShardRoutes(loop, network, self, region, settings.groups());
    directoryGroup = new GroupClient(loop, network, self, DIRECTORY, world);
    mover = new ShardMover(loop, workers, routes, holdings, shipping, settings);
    reclaim = new SpaceReclaim(loop, platform.background(), holdings);
    holdings.onChange(mover::round);
    growth =
        platform.database().holdsShards()
            ? null
            : new StoreGrowth(
                loop, workers, holdings, routes, new RaftDirectory(loop, directoryGroup), settings);
    network.onDisconnect(routes::disconnected);
    network.onDisconnect(directoryGroup::disconnected);
    round = loop.scheduleMs(0, this::round);
  }

  /** This loop's way to the region's groups. */
  public ShardRoutes routes() {
    return routes;
  }

  public CompletableFuture<Void> drain() {
    draining = true;
    return drained;
  }

  public void shareDisk(DiskShare with) {
    share = with;
  }

  public void noteRoomForGuests(boolean has) {
    roomForGuests = has;
  }

  public GuestFounders guestFounders() {
    return new GuestFounders(holdings.firstGroup(), spaces);
  }

  /** See {@link ShardMover#wentBack}. */
  public @Nullable String wentBack() {
    return mover.wentBack();
  }

  public void stop() {
    round.cancel();
  }

  public void receive(ToCaller reply) {
    if (reply.group() == DIRECTORY) {
      directoryGroup.receive(reply);
    } else {
      routes.receive(reply);
    }
  }

  /** As the region's planner, takes a node's report. */
  public void plan(Peer from, Report report) {
    if (regionPlanner != null) {
      if (report.node().region().equals(settings.self().address().region())) {
        // Group 0 may be on old disks, and must not found a group again.
        holdings.known().learn(report.groups());
      }
      regionPlanner.heard(report, loop.millis());
      boolean current = report.layoutVersion() == published.version();
      from.send(current ? new Layout(published.version(), List.of()) : published);
    }
  }

  public void note(Hosting hosting) {
    if (holdings.get(hosting.group()) != null) {
      hostedUntilMs.put(hosting.group(), loop.millis() + HOSTING_FRESH_MS);
    }
  }

  public void follow(Layout layout) {
    if (!layout.plans().isEmpty()) {
      followed = layout;
    }
    if (layout.version() == followed.version()) {
      if (followed.plans().stream().noneMatch(holdings::isForeign)) {
        holdings.learn(followed.groups());
        spaces = followed.spaces().isEmpty() ? spaces : followed.spaces();
      }
      holdings.follow(followed.plans());
      if (draining
          && holdings.empty()
          && followed.plans().stream().noneMatch(this::needsThisNode)) {
        drained.complete(null);
      }
    }
  }

  /**
   * As the directory's planner, takes a region's offer, unless that knows of a spread which this
   * directory does not. It is then on old disks. It could pass for the true one once it had grown,
   * and its plan would retire the true one's replica.
   */
  public void consider(Peer from, Offer offer) {
    if (directoryPlanner != null
        && holdings.get(DIRECTORY) instanceof LocalReplica group
        && (offer.spreadIndex() <= spreadIndex || !group.view().isInOneRegion())) {
      directoryPlanner.heard(offer, loop.millis());
      if (directoryPlan != null && directoryPlanner.plansFor(offer.region())) {
        from.send(new DirectoryPlan(directoryPlan));
      }
    }
  }

  /** As the region's planner, keeps the directory's plan for the next layout. */
  public void relay(DirectoryPlan message) {
    relayed = message.plan();
    relayedAtMs = loop.millis();
  }

  private boolean needsThisNode(PlacementPlan plan) {
    return plan.includes(settings.self().address());
  }

  private void round() {
    round = loop.scheduleMs(ROUND_MS, this::round);
    asLeaderOf(0, this::planRegion);
    planDirectory();
    holdings.ageViews();
    reclaim.round();
    if (holdings.ranSecondDirectory()) {
      holdings.keptClaims().pursue(new RaftDirectory(loop, directoryGroup));
    }
    hostedUntilMs.values().removeIf(it -> it < loop.millis());
    StoreSettings.Node self = settings.self();
    mover.round();
    routes
        .client(0)
        .tell(
            new Report(
                self.address(),
                self.zone(),
                holdings.ready(),
                draining,
                holdings.checkDisk().failing(),
                share,
                roomForGuests,
                loop.lagMicros(),
                holdings.led(),
                List.copyOf(hostedUntilMs.keySet()),
                followed.version(),
                holdings.known().ledger(),
                holdings.known().shipped()));
  }

  private void planRegion() {
    if (!leads(0)) {
      regionPlanner = null;
      return;
    }
    long now = loop.millis();
    KnownGroups groups = holdings.known();
    List<GroupView> known = IntStream.range(0, groups.count()).mapToObj(groups::hint).toList();
    if (regionPlanner == null || countPlanner == null) {
      regionPlanner =
          new RegionPlanner(known, holdings::mayMoveOnto, settings.replaceAfterMs(), now);
      countPlanner = new GroupCountPlanner(regionPlanner, settings.groups());
    }
    regionPlanner.follow(known, groups.ledger(), now);
    List<PlacementPlan> plans = new ArrayList<>(regionPlanner.plan(now));
    boolean fresh = now - relayedAtMs < DIRECTORY_PLAN_FRESH_MS;
    PlacementPlan forDirectory =
        relayed != null && fresh ? relayed : PlacementPlan.hint(holdings.known().hint(DIRECTORY));
    plans.add(forDirectory);
    List<GuestSpace> running = regionPlanner.guestSpaces();
    if (!published.equals(new Layout(published.version(), plans, groups.ledger(), running))) {
      published = new Layout(loop.random().nextLong(), plans, groups.ledger(), running);
    }
    if (growth != null) {
      growth.round(countPlanner, shipping.agent());
    }
    if (StoreSettings.siteTermOf(settings.founders()) > 0) {
      return; // A guest store is on the machines of a region that has a member of the directory.
    }
    regionPlanner
        .offer(
            settings.self().address().region(),
            forDirectory.view().members(),
            holdings.known().spreadIndex())
        .ifPresent(directoryGroup::tell);
  }

  private void planDirectory() {
    if (!leads(DIRECTORY)) {
      directoryPlanner = null;
      directoryPlan = null;
      spreadIndex = 0;
      return;
    }
    if (directoryPlanner == null) {
      directoryPlanner = new DirectoryPlanner(loop.millis());
    }
    // From this very replica. If it runs on old disks, another's topology would have it take the
    // true directory's members for its own, and replace what they hold.
    Questions topology =
        new Questions(DIRECTORY, List.of(new Question(0, DirectoryRequests.spreadAndTopology())));
    Peer self =
        answers -> {
          asLeaderOf(DIRECTORY, () -> planDirectory(((Answers) answers).replies().getFirst()));
          return true;
        };
    new ReadJob(loop, workers, holdings.get(DIRECTORY), self, new AtomicLong(), topology).start();
  }

  private void planDirectory(ReplicaReply reply) {
    LocalReplica group = holdings.get(DIRECTORY);
    if (reply.verdict() == ReplicaReply.Verdict.DONE
        && group != null
        && group.replica().leads() // If it has closed since it asked, it names no members.
        && directoryPlanner != null) {
      Input answer = new Input(reply.body());
      spreadIndex = answer.readVarLong();
      Topology topology = Topology.read(answer);
      group.staysHome =
          topology.withWaitingJoined().regions().stream().allMatch(this::takesNoMemberAway);
      GroupView view = group.view();
      if (view.spreadIndex() > spreadIndex) {
        recordSpread(group, view.spreadIndex());
        return;
      }
      List<Address> wanted = directoryPlanner.plan(view.leaderLast(), topology, loop.millis());
      PlacementPlan plan = new PlacementPlan(view, true, wanted, directoryPlanner.successor(view));
      directoryPlan = plan;
      holdings.carryOut(group, plan);
    }
  }

  private boolean takesNoMemberAway(Topology.Region region) {
    return region.standing() != Topology.Standing.ACTIVE
        || region.name().equals(settings.self().address().region());
  }

  /** Before any region is told of it, so that the true directory knows of all that they do. */
  private void recordSpread(LocalReplica group, long index) {
    group
        .replica()
        .propose(
            DirectoryRequests.noteSpread(index),
            outcome -> {
              if (outcome instanceof ReplicaResult.Done) {
                planDirectory();
              }
            });
  }

  /** A planner that fails a check stops the replica that it plans for, and another takes over. */
  private void asLeaderOf(int number, Runnable planning) {
    try {
      planning.run();
    } catch (Check.Failed e) {
      if (!(holdings.get(number) instanceof LocalReplica group)) {
        throw e;
      }
      group.replica().halt(e);
    }
  }

  private boolean leads(int number) {
    LocalReplica group = holdings.get(number);
    return group != null && group.replica().leads();
  }
}
