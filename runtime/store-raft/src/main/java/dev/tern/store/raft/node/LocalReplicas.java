package dev.tern.store.raft.node;

import static dev.tern.store.raft.wire.GroupView.DIRECTORY;

import dev.tern.core.port.Address;
import dev.tern.core.port.CutNumber;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.store.GroupLayout;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.group.GroupSettings;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.store.raft.group.ReplicaOwner;
import dev.tern.store.raft.group.Replicas;
import dev.tern.store.raft.group.SetAsideFiles;
import dev.tern.store.raft.group.guard.GroupMembers;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.guard.PlannedMembers;
import dev.tern.store.raft.group.guard.ReplicaStatus;
import dev.tern.store.raft.identity.DiskIdentity;
import dev.tern.store.raft.identity.FoundingDisk;
import dev.tern.store.raft.identity.IdentityAgent;
import dev.tern.store.raft.identity.IdentityMismatch;
import dev.tern.store.raft.identity.ReplicaSummary;
import dev.tern.store.raft.identity.StoreIdentity;
import dev.tern.store.raft.machine.DirectoryRules;
import dev.tern.store.raft.machine.GroupRules;
import dev.tern.store.raft.machine.RegionRules;
import dev.tern.store.raft.placement.InitialMembers;
import dev.tern.store.raft.wire.GroupLedger;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.store.raft.wire.PlacementPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas that this node holds, opened and retired as the plans say, and where the rest are.
 */
public final class LocalReplicas implements ReplicaOwner {
  private static final Logger LOG = LoggerFactory.getLogger(LocalReplicas.class);

  /** A replica is given up only after this many fresh plans in a row, a second apart, say so. */
  private static final int PLANS_TO_GIVE_UP = 4;

  private final Loop loop;
  private final StoreSettings settings;
  private final Address self;
  private final DiskWorkers workers;
  private final StoreFolder folder;
  private final DepartedNodes departed;
  private final ForkedDirectoryClaims keptClaims;
  private final StorePlatform.TableStorage memory;
  private final Replicas replicas;
  private final IdentityAgent identity;
  private final StoreIdentity store;
  private final DiskMonitor monitor;
  private final CutNumber cutNumber;
  private final Map<Integer, LocalReplica> held = new ConcurrentHashMap<>();

  /** The groups that count on this node already, unlike those that it is only joining. */
  private final Set<Integer> needed = ConcurrentHashMap.newKeySet();

  private final KnownGroups known;
  private final Map<Integer, Integer> plansAgainst = new HashMap<>();
  private final Set<Integer> closing = new HashSet<>();

  /** The groups that have a replica on this disk, whether it is open or not. */
  private final Set<Integer> onDisk = new HashSet<>();

  private Runnable onChange = () -> {};
  private boolean stopped;

  /** Whether {@link #known} is more than the founding that a new disk has been told of. */
  private boolean informed;

  /** How many of the directory's plans in a row have not come from a leader. */
  private long unledPlans;

  /** By group: what keeps it from being as it should be here, besides a replica's health. */
  private final Map<Integer, String> warnings = new ConcurrentSkipListMap<>();

  /** Whether it knows which replicas it should have. A node that starts with none must be told. */
  private volatile boolean placed;

  private volatile boolean ranSecondDirectory;

  /**
   * Opens the replicas that are on the disk, and those that this disk is to found.
   *
   * @param identity which knows the node's store by now
   */
  public LocalReplicas(
      Path root,
      Loop loop,
      Network network,
      CutNumber cutNumber,
      StoreSettings settings,
      StorePlatform platform,
      IdentityAgent identity)
      throws IOException {
    this.identity = identity;
    this.cutNumber = cutNumber;
    DiskIdentity disk = identity.known().resultNow();
    store = Objects.requireNonNull(disk.store());
    this.loop = loop;
    this.settings = settings;
    workers = platform.workers();
    self = settings.self().address();
    folder = new StoreFolder(root);
    known = new KnownGroups(self, settings.groups());
    ranSecondDirectory = SetAsideFiles.ranApart(folder.of(DIRECTORY));
    keptClaims = new ForkedDirectoryClaims(folder.of(DIRECTORY), self, loop, platform);
    monitor = new DiskMonitor(root, loop, workers, settings.replaceAfterMs());
    memory = platform.tables();
    replicas =
        new Replicas(
            loop,
            network,
            self,
            platform.raft(),
            platform.background(),
            platform.memory().ofStore(store.id()),
            this);

    Map<Integer, List<Address>> founders = new TreeMap<>();
    InitialMembers.members(settings.founders(), settings.groups())
        .forEach(members -> founders.put(founders.size(), members));
    founders.put(DIRECTORY, store.cluster().founders().stream().map(FoundingDisk::node).toList());
    founders.forEach((group, members) -> known.put(GroupView.leaderless(group, members)));
    departed =
        new DepartedNodes(
            folder,
            workers,
            self.region(),
            identity.listedAbroad(),
            identity.rejoins(),
            !directoryIsAtHome());
    informed = disk.foundsStore(self);
    for (PlacementPlan plan : folder.readLayout()) {
      known.put(plan.view());
      informed = true;
    }
    List<Integer> later =
        IntStream.range(settings.groups(), GroupLayout.MOST_GROUPS)
            .filter(folder::holds)
            .boxed()
            .toList();
    later.stream().filter(it -> !known.has(it)).forEach(it -> known.put(known.hint(it)));
    for (int group : Stream.concat(founders.keySet().stream(), later.stream()).toList()) {
      if (folder.isForeign(group, identityOf(group))) {
        throw new IdentityMismatch(
            "%s is a replica from another store than %s; move that folder away, and the node will catch up"
                .formatted(folder.of(group), store));
      }
    }
    founders.forEach(
        (group, members) ->
            resume(
                group,
                members,
                group == DIRECTORY ? disk.foundsDirectory(self) : disk.foundsStore(self)));
    onDisk.addAll(later);
    later.stream().filter(folder::founded).forEach(this::resumeLater);
    placed = !needed.isEmpty();
  }

  private void resume(int group, List<Address> founders, boolean foundingDisk) {
    List<Address> members = known.hint(group).members();
    if (foundingDisk && founders.contains(self) && !folder.founded(group)) {
      open(group, GroupSettings.founding(GroupView.nameOf(group), folder.of(group), founders));
    } else if (folder.holds(group)) {
      join(group, members.isEmpty() ? founders : members);
    }
    if (held.containsKey(group) && group != DIRECTORY) {
      needed.add(group);
    }
  }

  private long identityOf(int group) {
    return group == DIRECTORY ? store.cluster().id() : store.id();
  }

  public boolean ready() {
    return placed
        && needed.stream()
            .map(held::get)
            .allMatch(group -> group != null && group.replica().caughtUp());
  }

  public Map<String, ReplicaHealth> health() {
    Map<String, ReplicaHealth> health = new TreeMap<>();
    held.forEach((number, group) -> health.put(GroupView.nameOf(number), group.replica().health()));
    return health;
  }

  public List<String> warnings() {
    return List.copyOf(warnings.values());
  }

  public DiskStatus disk() {
    return monitor.status();
  }

  public boolean ranSecondDirectory() {
    return ranSecondDirectory;
  }

  @Override
  public void ranApart() {
    ranSecondDirectory = true;
  }

  ForkedDirectoryClaims keptClaims() {
    return keptClaims;
  }

  /** Call it each second. */
  void ageViews() {
    held.values().forEach(it -> it.ageViews(workers));
  }

  DiskStatus checkDisk() {
    return monitor.update(health());
  }

  public void declareGone(Address node) {
    // To all, since a replica may wait for a member that only the others' logs name.
    held.values().forEach(group -> group.replica().declareGone(node));
  }

  public ReplicaSummary summary() {
    List<Integer> groups =
        Stream.concat(held.keySet().stream(), closing.stream()).sorted().toList();
    LocalReplica first = held.get(0);
    List<Address> members = first == null ? List.of() : first.replica().members();
    return new ReplicaSummary(
        held.entrySet().stream()
            .anyMatch(it -> it.getKey() != DIRECTORY && it.getValue().replica().caughtUp()),
        held.values().stream()
            .anyMatch(it -> !it.replica().caughtUp() && it.replica().leader() == null),
        groups,
        members.isEmpty() ? known.hint(0).members() : members,
        informed ? known.views() : List.of(),
        departed.retired(),
        departed.excused());
  }

  /** An emptied founder knows only of the founding, so it is alone only once it has caught up. */
  List<Address> firstGroup() {
    boolean caughtUp = held.get(0) instanceof LocalReplica first && first.replica().caughtUp();
    List<Address> members = summary().members();
    return caughtUp || !members.equals(List.of(self)) ? members : List.of();
  }

  @Override
  public List<Address> mayHold(String group) {
    int number = known.numberOf(group).orElseThrow();
    return withThoseAbroad(number, identity.mayHold(number), LogPosition.NONE);
  }

  @Override
  public List<Address> mayHaveTaken(String group, LogPosition log) {
    int number = known.numberOf(group).orElseThrow();
    return withThoseAbroad(number, identity.mayHaveTaken(number, log), log);
  }

  /** A disk from before a second region joined knows of none, but the configuration does. */
  private List<Address> withThoseAbroad(int group, List<Address> near, LogPosition log) {
    return group != DIRECTORY || !directoryIsAtHome()
        ? near
        : Stream.concat(near.stream(), identity.mayHoldAbroad(log).stream()).distinct().toList();
  }

  @Override
  public List<Address> holders(String group) {
    return identity.holders(known.numberOf(group).orElseThrow());
  }

  @Override
  public boolean isUnwitnessed() {
    return isOnlyRegion();
  }

  private boolean isOnlyRegion() {
    return informed && directoryIsAtHome();
  }

  private boolean directoryIsAtHome() {
    return known.hint(DIRECTORY).isAllIn(self.region());
  }

  @Override
  public void needed(String group, List<Address> members, LogPosition log) {
    if (known.numberOf(group).orElse(null) instanceof Integer number
        && (number == DIRECTORY || number < known.ledger().running())
        && members.contains(self)
        && log.reaches(known.committedElsewhere(number))
        && !stopped
        && !held.containsKey(number)
        && !closing.contains(number)) {
      LOG.info("Taking a replica of {}, which has no leader and counts on this node", group);
      join(number, members);
      if (number != DIRECTORY) {
        needed.add(number);
      }
    }
  }

  /**
   * Old disks from before a group moved off this node take it for a member. With an empty replica
   * here they would be all the members that they know, so it tells them of the true ones instead. A
   * replica that is only closed is silent: its log may go far beyond the last plan seen here.
   */
  @Override
  public @Nullable ReplicaStatus standingWithoutReplica(String group) {
    int number = known.numberOf(group).orElse(-1);
    if (onDisk.contains(number)) {
      return null;
    }
    LogPosition at = known.committedElsewhere(number);
    return at.equals(LogPosition.NONE)
        ? null
        : ReplicaStatus.withoutLog(at, GroupMembers.of(known.hint(number).members()));
  }

  @Override
  public @Nullable PlannedMembers lastPlan(String group) {
    if (unledPlans == 0 || !group.equals(GroupView.nameOf(DIRECTORY))) {
      return null;
    }
    return Stream.concat(
            Stream.of(known.hint(DIRECTORY)).filter(_ -> informed),
            identity.viewsOfNeighbours(DIRECTORY))
        .map(it -> new PlannedMembers(GroupMembers.of(it.members()), KnownGroups.committedIn(it)))
        .max(Comparator.comparing(PlannedMembers::committed))
        .filter(it -> it.roster().spansRegions())
        .orElse(null);
  }

  public CompletableFuture<Void> awaitSpared(long limitMs) {
    return CompletableFuture.allOf(
        held.entrySet().stream()
            .filter(it -> it.getKey() != DIRECTORY)
            .map(it -> it.getValue().replica().awaitSpared(limitMs))
            .toArray(CompletableFuture<?>[]::new));
  }

  public CompletableFuture<Void> stop() {
    stopped = true;
    return CompletableFuture.allOf(replicas.stop(), keptClaims.stop()).thenRun(memory::close);
  }

  @Nullable LocalReplica get(int group) {
    return held.get(group);
  }

  boolean empty() {
    return held.isEmpty() && closing.isEmpty();
  }

  /** The region's groups that this node leads. */
  List<GroupView> led() {
    return held.values().stream()
        .map(LocalReplica::view)
        .filter(view -> view.group() != DIRECTORY && self.equals(view.leader()))
        .toList();
  }

  /** The region's groups that have a replica on this disk, whether it is open or not. */
  List<Integer> stored() {
    return Stream.concat(onDisk.stream(), closing.stream())
        .filter(it -> it != DIRECTORY)
        .sorted()
        .distinct()
        .toList();
  }

  public KnownGroups known() {
    return known;
  }

  /** Says what to run when a replica here may have come to lead. */
  void onChange(Runnable task) {
    onChange = task;
  }

  /** Takes news of the store's groups, and founds those that this node is to. */
  void learn(GroupLedger news) {
    known.learn(news);
    for (int group = settings.groups(); group < known.ledger().planned() && !stopped; group++) {
      if (!held.containsKey(group) && !closing.contains(group)) {
        resumeLater(group);
      }
    }
  }

  /** Until its founding is known to have ended, a founder's empty disk has forgotten nothing. */
  private void resumeLater(int group) {
    List<Address> founders = known.ledger().foundersOf(group);
    if (founders.contains(self) && !folder.founded(group)) {
      LOG.info("Founding {} on {}", GroupView.nameOf(group), founders);
      open(group, GroupSettings.founding(GroupView.nameOf(group), folder.of(group), founders));
    } else if (onDisk.contains(group)) {
      resume(group, known.hint(0).members(), false);
    }
  }

  void follow(List<PlacementPlan> plans) {
    boolean moved = false;
    for (PlacementPlan plan : plans) {
      if (plan.group() == DIRECTORY) {
        unledPlans = plan.fresh() ? 0 : unledPlans + 1;
        replaceLostDirectory();
        noteMissingDirectory(plan);
        lookForSecondDirectory(plan);
      }
      if (stopped || !plan.fresh() || !known.has(plan.group()) || isForeign(plan)) {
        plansAgainst.remove(plan.group());
        continue;
      }
      moved |= !informed || !sameNodes(known.hint(plan.group()).members(), plan.view().members());
      informed = true;
      if (plan.group() != DIRECTORY) {
        departed.moved(known.hint(plan.group()), plan.view());
      }
      known.put(plan.view());
      follow(plan);
    }
    placed =
        placed
            || (!plans.isEmpty()
                && plans.stream()
                    .allMatch(it -> it.group() == DIRECTORY || it.fresh() || !it.includes(self)));
    departed.retire(identity.retiredByNeighbours());
    departed.review(known.hint(DIRECTORY), identity.listedAbroad(), identity.rejoins());
    if (moved) {
      List<PlacementPlan> hints = known.views().stream().map(PlacementPlan::hint).toList();
      workers.attempt("note where the groups are", () -> folder.writeLayout(hints));
    }
  }

  /** Every region has groups of the same numbers, and shares only the directory. */
  boolean isForeign(PlacementPlan plan) {
    return plan.group() != DIRECTORY && !plan.view().isAllIn(self.region());
  }

  /** If every member has lost its replica, nobody is left to say that this one is needed. */
  private void replaceLostDirectory() {
    String name = GroupView.nameOf(DIRECTORY);
    if (unledPlans >= PLANS_TO_GIVE_UP
        && !held.containsKey(DIRECTORY)
        && lastPlan(name) instanceof PlannedMembers plan) {
      needed(name, plan.roster().members(), plan.committed());
    }
  }

  /** An emptied node is ready before it opens that replica, and no other may be emptied by then. */
  private void noteMissingDirectory(PlacementPlan plan) {
    if (plan.view().members().contains(self) && !held.containsKey(DIRECTORY)) {
      warnings.put(DIRECTORY, "the directory counts on this node, which has no replica of it yet");
    } else {
      warnings.remove(DIRECTORY);
    }
  }

  /** A hint will do, for the planner may have taken the second one's leader for the true one. */
  private void lookForSecondDirectory(PlacementPlan plan) {
    if (!plan.includes(self)
        && !plan.view().isInOneRegion()
        && held.get(DIRECTORY) instanceof LocalReplica group) {
      group.replica().compareWith(plan.view().members());
    }
  }

  private void follow(PlacementPlan plan) {
    int number = plan.group();
    LocalReplica group = held.get(number);
    if (group == null) {
      if (plan.includes(self) && !closing.contains(number)) {
        LOG.info("Taking a replica of {}", GroupView.nameOf(number));
        join(number, plan.view().members());
        if (number != DIRECTORY && plan.view().members().contains(self)) {
          needed.add(number);
        }
      }
      return;
    }
    carryOut(group, plan);
    // Plans are seconds old. A leader speaks only to members, and to those it is about to add.
    boolean unwanted = !plan.includes(self) && group.replica().leader() == null;
    // A replica that lost its disk knows only whom it was told to ask, and they may all have left.
    boolean astray =
        group.replica().health().phase() == ReplicaHealth.Phase.ASKING
            && !sameNodes(group.replica().members(), plan.view().members());
    if (!unwanted && !astray) {
      plansAgainst.remove(number);
    } else if (plansAgainst.merge(number, 1, Integer::sum) >= PLANS_TO_GIVE_UP) {
      close(number, group, unwanted, plan.view().term());
    }
  }

  /** Whether a full group's leader would, if it lists what this node does. */
  boolean mayMoveOnto(Address node) {
    return !isOnlyRegion() || node.equals(self) || identity.isListed(node);
  }

  void carryOut(LocalReplica group, PlacementPlan plan) {
    String refusal = MoveCheck.refusal(plan, self, identity, isOnlyRegion());
    warnings.compute(plan.group(), (_, _) -> refusal);
    if (refusal == null) {
      group.carryOut(plan, loop.millis());
    }
  }

  private void join(int group, List<Address> contacts) {
    open(group, GroupSettings.joining(GroupView.nameOf(group), folder.of(group), contacts));
  }

  private void open(int group, GroupSettings base) {
    GroupSettings sized =
        base.withSnapshotLogBytes(settings.snapshotLogBytes()).withScrub(settings.scrub());
    GroupRules rules =
        group == DIRECTORY ? new DirectoryRules() : new RegionRules(group, settings.groups());
    GroupSettings paced =
        group == DIRECTORY ? sized.wideArea() : sized.withBatchGapUs(settings.batchGapUs());
    onDisk.add(group);
    memory.shareAmong(stored().size());
    LocalReplica opened =
        new LocalReplica(group, self, rules, memory.storage(group), cutNumber, replicas, paced);
    held.put(group, opened);
    opened.replica().onChange(() -> opened.announceIfLeading(loop.millis(), known.ledger().open()));
    opened.replica().onChange(() -> onChange.run());
    opened
        .replica()
        .onChange(
            () -> {
              if (opened.replica().caughtUp() && opened.equals(held.get(group))) {
                workers.attempt(
                    "mark " + base.name() + " as founded",
                    () -> folder.markFounded(group, identityOf(group)));
              }
            });
  }

  /** Closes a replica. If it is not retired, the next plan opens it again. */
  private void close(int number, LocalReplica group, boolean retire, long term) {
    LOG.info("{} the replica of {}", retire ? "Retiring" : "Reopening", GroupView.nameOf(number));
    plansAgainst.remove(number);
    boolean sawItsRemoval = group.replica().sawItsRemoval();
    closing.add(number);
    held.remove(number);
    monitor.retired(GroupView.nameOf(number), group.replica().health());
    Runnable finish =
        () -> {
          if (retire) {
            DiskWorkers.attemptNow(
                "delete the replica of " + GroupView.nameOf(number),
                () -> folder.retire(number, term, sawItsRemoval));
            needed.remove(number);
            loop.execute(() -> onDisk.remove(number));
          }
          loop.execute(() -> closing.remove(number));
          loop.execute(() -> memory.shareAmong(stored().size()));
        };
    group.replica().stop().whenComplete((closed, failure) -> workers.chore(finish));
  }

  private static boolean sameNodes(List<Address> some, List<Address> others) {
    return Set.copyOf(some).equals(Set.copyOf(others));
  }
}
