package dev.tern.core.cluster;

import dev.tern.api.spi.Input;
import dev.tern.core.Limits;
import dev.tern.core.cluster.ClusterMessage.Ask;
import dev.tern.core.cluster.ClusterMessage.Heartbeat;
import dev.tern.core.cluster.ClusterMessage.Ping;
import dev.tern.core.cluster.ClusterMessage.Relay;
import dev.tern.core.cluster.ClusterMessage.Released;
import dev.tern.core.cluster.ClusterMessage.Report;
import dev.tern.core.cluster.ClusterMessage.Trust;
import dev.tern.core.cluster.ClusterMessage.WentBack;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import dev.tern.core.port.Result;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One host's part in its region. Every method must be called on the host's loop. */
public final class Membership extends ViewRoutes implements Cluster {
  /** The silence of a region that has never been heard of. */
  private static final long UNKNOWN_MS = Integer.MAX_VALUE;

  /** What exists only once there is a tenant. */
  private record Running(AssignmentApplier holdings, MembershipAgent attendance, BuildGate gate) {}

  private final Loop loop;
  private final Member self;
  private final RegionClock clock;
  private final WatcherDelays watcherDelays;
  private final RemoteRegions abroad;
  private final ViewSubscribers watchers;
  private final RollbackState storeTrust;
  private final MembershipContext parts;
  private @Nullable Running running;
  private boolean servedAll;
  private long leftFormat3AtMs;

  public Membership(
      Loop loop, Network network, Store store, Directory directory, MembershipSettings settings) {
    this.loop = loop;
    this.self =
        new Member(settings.self(), loop.random().nextLong(), settings.node(), settings.zone());
    this.clock = new RegionClock(loop, self.address());
    this.watcherDelays = new WatcherDelays(loop);
    this.abroad =
        new RemoteRegions(
            loop,
            network,
            self,
            chart,
            clock,
            watcherDelays,
            this::tellListeners,
            this::retired,
            this::newsHeldMs,
            (region, host) -> running == null ? 0 : running.holdings().newsHeldMs(region, host));
    this.watchers = new ViewSubscribers(loop);
    this.storeTrust =
        new RollbackState(
            loop,
            network,
            self,
            chart,
            store::mayFailOverToALateCopy,
            this::isolated,
            this::mayBeForgotten,
            this::tellListeners,
            this::releaseAll);
    LeaseBarrier clearance = new LeaseBarrier(loop, chart, this::cleared);
    this.parts =
        new MembershipContext(
            loop,
            network,
            store,
            directory,
            settings,
            self,
            chart,
            clearance,
            abroad,
            clock,
            watcherDelays,
            new DirectoryCheckPoll(loop, directory, chart));
  }

  /** As {@link #start(ShardHost, NodeBuild)}, in a process that remembers no build. */
  public void start(ShardHost tenant) {
    start(tenant, NodeBuild.UNREMEMBERED);
  }

  /** Joins the region, and starts to direct the tenant once its build is admitted. */
  public void start(ShardHost tenant, NodeBuild build) {
    if (running != null) {
      throw new IllegalStateException(
          "This host has already started. Make a new Membership for each run.");
    }
    leftFormat3AtMs = build.leftFormat3AtMs();
    AssignmentApplier holdings = new AssignmentApplier(loop, parts.network(), self, tenant);
    BuildGate gate =
        new BuildGate(
            loop,
            parts.directory(),
            chart,
            tenant,
            build,
            () -> holdings.apply(chart.assignment()));
    Running started =
        new Running(holdings, new MembershipAgent(parts, tenant, holdings, gate), gate);
    running = started;
    parts.network().listen(Protocol.CLUSTER, (from, in) -> receive(started, from, in));
    parts.network().onDisconnect(started.attendance()::disconnected);
    started.attendance().tickSoon();
    directoryCheck().poll();
  }

  /**
   * Gives this host's shards to others and takes no more. {@code done} runs within five seconds.
   */
  public void drain(Runnable done) {
    if (running instanceof Running(AssignmentApplier holdings, MembershipAgent attendance, _)) {
      attendance.drain();
      new HostDrain(loop, holdings, attendance::noVacancy, done).poll();
    } else {
      loop.execute(done);
    }
  }

  /**
   * Whether this host is a member of a region that has joined, is neither draining nor isolated,
   * and has come to serve all its shards. Shards that arrive later do not make it flicker. One
   * whose region awaits a backup is ready for that.
   */
  public boolean ready() {
    if (running != null && topology().isWaiting(self.address().region())) {
      return running.gate().admitted();
    }
    if (running == null
        || !running.gate().admitted()
        || !chart.assignment().members().contains(self)) {
      servedAll = false;
      return false;
    }
    servedAll = servedAll || running.holdings().servesAll();
    return servedAll
        && !running.attendance().draining()
        && !outOfTouch()
        && !storeTrust.stopped()
        && !givenUp();
  }

  /** Whether the region is lost, or is to go on without this site. */
  private boolean givenUp() {
    return topology().lost(region()) || retired();
  }

  private boolean retired() {
    return topology().standby(region()).retires(parts.siteTerm());
  }

  public MembershipStatus status() {
    CoordinatorInfo office = running == null ? null : running.attendance().office();
    boolean left = topology().is(region(), Topology.Standing.LEFT);
    return new MembershipStatus(
        region(),
        topology(),
        chart.assignment().number(),
        office == null ? null : office.holder(),
        hosts(),
        links(),
        ready(),
        running != null && running.attendance().draining(),
        outOfTouch(),
        left ? Limits.SHARDS : office == null ? 0 : office.emptiedShards(),
        problem(office),
        directoryCheck().problem(),
        running == null ? List.of() : running.attendance().slowNodes());
  }

  private @Nullable String problem(@Nullable CoordinatorInfo office) {
    if (running != null && !running.gate().problem().isEmpty()) {
      return running.gate().problem();
    }
    if (storeTrust.stopped() || storeTrust.problem().equals(DatabaseWitnesses.TOO_FEW)) {
      return storeTrust.problem();
    }
    String problem =
        office == null || office.problem().isEmpty() ? lastingRivalry() : office.problem();
    problem = problem.isEmpty() ? storeTrust.problem() : problem;
    return problem.isEmpty() ? null : problem;
  }

  @Override
  public Address address() {
    return self.address();
  }

  @Override
  public List<MembershipStatus.Host> hosts() {
    Assignment assignment = chart.assignment();
    int[] shards = new int[assignment.members().size()];
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      int owner = assignment.owners().get(shard);
      if (owner != ShardMap.NONE) {
        shards[owner]++;
      }
    }
    List<MembershipStatus.Host> hosts = new ArrayList<>();
    for (Member member : assignment.members()) {
      hosts.add(
          new MembershipStatus.Host(
              member.address(), member.node(), member.zone(), shards[hosts.size()]));
    }
    return List.copyOf(hosts);
  }

  @Override
  public List<MembershipStatus.Link> links() {
    return abroad.others().map(this::link).toList();
  }

  @Override
  public void learn(Topology installed) {
    chart.learn(installed);
  }

  private MembershipStatus.Link link(RemoteRegion far) {
    String name = topology().regions().get(far.id - 1).name();
    return new MembershipStatus.Link(
        far.id, name, far.roundTripMs(), loop.millis() - far.echoedAtMs());
  }

  /**
   * Marks this region as leaving; harmless if repeated. It has left once the topology says so.
   *
   * @param heir the name of the region to inherit, or null for the nearest
   */
  public void requestLeave(@Nullable String heir, Consumer<Result<Topology>> done) {
    new LeaveRequest(parts.directory(), chart, heir, this::distanceMs, this::isSilent, done)
        .start();
  }

  /** A host that has no shard pings nobody, and cannot tell. */
  private boolean isSilent(int region) {
    return abroad.region(region) instanceof RemoteRegion far
        && !far.pinged().isEmpty()
        && loop.millis() - far.echoedAtMs() >= OUTAGE_MS
        && !answersAnother(region);
  }

  /** Whether a third region says that one answers it, which this host may be unable to reach. */
  public boolean answersAnother(int region) {
    return abroad.answersAnother(region);
  }

  /** A region that is not answering makes a poor heir, however near it was. */
  private long distanceMs(int region) {
    RemoteRegion far = abroad.region(region);
    if (far == null || far.roundTripMs() < 0) {
      return UNKNOWN_MS;
    }
    long silenceMs = loop.millis() - far.echoedAtMs();
    return far.roundTripMs() + (silenceMs > MembershipTimeouts.ISOLATED_MS ? silenceMs : 0);
  }

  @Override
  public @Nullable Peer owner(int region, int shard) {
    if (region == region()) {
      Address owner = owner(shard);
      return owner == null ? null : parts.network().peer(owner);
    }
    return ownerAbroad(region, shard) instanceof RemoteHost owner ? owner.peer() : null;
  }

  @Override
  public @Nullable Address addressOfOwner(int region, int shard) {
    return ownerAbroad(region, shard) instanceof RemoteHost owner ? owner.address() : null;
  }

  private @Nullable RemoteHost ownerAbroad(int region, int shard) {
    return abroad.region(region) instanceof RemoteRegion far ? far.owner(shard) : null;
  }

  @Override
  public long silenceMs(int region, int shard) {
    if (region == region()) {
      return 0;
    }
    RemoteRegion far = abroad.region(region);
    return far == null ? UNKNOWN_MS : loop.millis() - far.echoedAtMs(shard);
  }

  @Override
  public long outageEndedAtMs(int region, int shard) {
    RemoteRegion far = region == region() ? null : abroad.region(region);
    return far == null ? MembershipTimeouts.NEVER : far.outageEndedAtMs(shard);
  }

  @Override
  public long newsAgeMs(int region, int shard) {
    if (region == region()) {
      return 0;
    }
    RemoteRegion far = abroad.region(region);
    return far == null ? UNKNOWN_MS : loop.millis() - far.newsAtMs(shard);
  }

  @Override
  public long newsResumedAtMs(int region, int shard) {
    RemoteRegion far = region == region() ? null : abroad.region(region);
    return far == null ? MembershipTimeouts.NEVER : far.newsResumedAtMs(shard);
  }

  private int newsHeldMs() {
    return running == null ? ShardHost.ANY_TIME : running.holdings().newsHeldMs();
  }

  @Override
  public boolean heardFrom(int region) {
    return region == region()
        || (abroad.region(region) instanceof RemoteRegion far && far.roundTripMs() >= 0);
  }

  @Override
  public boolean mayBeReplaced() {
    return running != null && running.attendance().touch().mayBeReplaced();
  }

  @Override
  public long doubtedAtMs() {
    return running == null ? Long.MIN_VALUE : running.attendance().touch().doubtedAtMs();
  }

  @Override
  public long dateMs(long steadyMs) {
    return clock.calls().dateMs(steadyMs);
  }

  @Override
  public RegionClock clock() {
    return clock;
  }

  @Override
  public WatcherDelays watcherDelays() {
    return watcherDelays;
  }

  @Override
  public long leftFormat3AtMs() {
    return leftFormat3AtMs;
  }

  @Override
  public RollbackState storeTrust() {
    return storeTrust;
  }

  @Override
  public DirectoryCheckPoll directoryCheck() {
    return parts.directoryCheck();
  }

  private void releaseAll() {
    if (running != null) {
      running.holdings().close();
      running.attendance().withdraw();
    }
  }

  @Override
  public boolean rivalled(int shard) {
    return running != null
        && (running.holdings().rivalled(shard)
            || !parts.clearance().covers(chart.assignment().ownedSince().get(shard)));
  }

  private void cleared() {
    if (running != null) {
      running.attendance().passOn(running.attendance().report(chart.known()));
    }
  }

  @Override
  public String lastingRivalry() {
    return chart.assignment().rivals().problem();
  }

  /** Whether this host has lost touch with its region for longer than any failover takes. */
  public boolean isolated() {
    return running != null && running.attendance().isolated();
  }

  /** A host that hears only restarted nodes is not isolated, but has no lease to serve under. */
  private boolean outOfTouch() {
    return isolated()
        || (servedAll && running != null && running.attendance().touch().longUnleased());
  }

  private boolean mayBeForgotten() {
    return running != null && running.attendance().touch().mayBeForgotten();
  }

  @Override
  public void doubt(int shard) {
    if (running != null) {
      running.attendance().refresh();
    }
  }

  private void receive(Running started, Peer from, Input in) {
    switch (ClusterMessage.read(in)) {
      case Heartbeat heartbeat -> {
        if (isNeighbour(heartbeat.from().address())) {
          clock.heard(heartbeat.from().address(), heartbeat.clock(), true);
          watcherDelays.heardHere(heartbeat.watchersWaitMs());
          started.attendance().heard(heartbeat);
        }
      }
      case Report report -> {
        if (isNeighbour(report.from())) {
          clock.heard(report.from(), report.clock(), true);
          watcherDelays.heardHere(report.watchersWaitMs());
          started.attendance().heard(report);
          parts.clearance().learn(report.assignmentNumber(), report.clearedInMs());
        }
      }
      case Relay relay -> {
        if (isNeighbour(relay.from())) {
          started.attendance().heard(relay);
        }
      }
      case Ask ask -> {
        if (ask.watcher() != 0) {
          watchers.renew(ask.watcher(), from);
        }
        from.send(started.attendance().report(ask.known()));
      }
      case Released released -> started.holdings().released(released);
      case Ping ping -> abroad.heard(ping);
      case Trust trust -> {
        if (isNeighbour(trust.from())) {
          storeTrust.heard(trust);
        }
      }
      case WentBack word -> {
        if (isNeighbour(word.from())) {
          storeTrust.ranApart(word.evidence());
        }
      }
    }
  }

  /**
   * A seed that is mistyped, or whose port was reused, must not draw a host into another region.
   */
  private boolean isNeighbour(Address other) {
    return other.region().equals(self.address().region());
  }

  @Override
  void chartChanged(ViewVersion before) {
    storeTrust.chartChanged(before);
    if (running
        instanceof
        Running(AssignmentApplier holdings, MembershipAgent attendance, BuildGate gate)) {
      Report report = attendance.report(before);
      attendance.passOn(report);
      if (report.news().assignment() != null) {
        attendance.assigned();
        parts.store().hostedHere(chart.assignment().shardsOnNodeOf(self.address()));
      }
      watchers.tell(report);
      abroad.chartChanged();
      boolean wasAdmitted = gate.admitted();
      boolean lost = givenUp();
      if (!lost) {
        gate.judge();
      }
      if (lost || gate.outdated()) {
        holdings.close();
      } else if (wasAdmitted && gate.admitted() && report.news().assignment() != null) {
        holdings.apply(chart.assignment());
      }
    }
  }
}
