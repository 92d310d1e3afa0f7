package dev.tern.core.cluster;

import dev.tern.core.Limits;
import dev.tern.core.directory.CheckAnswer;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.DirectoryCheck;
import dev.tern.core.directory.SiteDuties;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.directory.Topology.Region;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.port.Address;
import dev.tern.core.port.Result;
import dev.tern.core.schema.SchemaHistory;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The coordinator's business with the directory: it joins the region, keeps its seeds fresh,
 * records its rollouts, ends its leave, answers its check, and polls for what others did. Each step
 * is worked out afresh from the latest topology, so any of them may be cut short and taken up by
 * another coordinator.
 */
final class TopologyUpdater {
  private static final Logger LOG = LoggerFactory.getLogger(TopologyUpdater.class);
  private static final long POLL_MS = 1000;
  private static final long RETRY_MS = 200;
  private static final int NO_SHARD = -1;
  private static final int SEEDS = 5;
  private static final int LIVE_SEEDS = 3;

  /** A restart is no reason to change the topology. */
  private static final long RESEED_AFTER_MS = 10_000;

  /** A restore needs every region that was a member when it began. */
  private static final String AWAITS_RESTORE =
      "The region cannot finish leaving until a restore has ended. If that was interrupted, repeat it.";

  private static final String AWAITS_BACKUP =
      "The cluster was founded with former_regions, and serves once 'tern restore' has given it a backup.";

  private final PauseAwareClock clock;
  private final Directory directory;
  private final DirectoryCheckPoll checks;
  private final MembershipSettings settings;
  private final ClusterView chart;
  private final FailureDetector roll;
  private final BuildGate gate;
  private final int siteTerm;
  private final BitSet emptied = new BitSet();
  private boolean busy;
  private boolean answering;
  private long answerAtMs = MembershipTimeouts.NEVER;
  private long nextAtMs = MembershipTimeouts.NEVER;
  private String problem = "";
  private int stuckShard = NO_SHARD;

  TopologyUpdater(
      PauseAwareClock clock, MembershipContext parts, FailureDetector roll, BuildGate gate) {
    this.gate = gate;
    this.siteTerm = parts.siteTerm();
    this.clock = clock;
    this.directory = parts.directory();
    this.checks = parts.directoryCheck();
    this.settings = parts.settings();
    this.chart = parts.chart();
    this.roll = roll;
  }

  /** The entry that was made with this token, even if the directory's answer was lost. */
  static @Nullable Region entryOf(Topology topology, long token) {
    return topology.regions().stream()
        .filter(region -> region.token() == token)
        .findFirst()
        .orElse(null);
  }

  void heard(ClusterMessage.Load load) {
    if (load.emptied()) {
      emptied.set(load.shard());
    }
    if (load.shard() == stuckShard && load.obstacle().isEmpty()) {
      stuckShard = NO_SHARD;
      problem = "";
    } else if (stuckShard == NO_SHARD && !load.obstacle().isEmpty()) {
      stuckShard = load.shard();
      report("The region cannot finish leaving: " + load.obstacle() + ".");
    }
  }

  int emptiedShards() {
    return emptied.cardinality();
  }

  String problem() {
    return problem;
  }

  /** The token must be durable by now. */
  void tick(long token) {
    Topology topology = chart.topology();
    Region own = entryOf(topology, token);
    boolean bystander = own != null && !isSiteOf(own);
    if (own != null && !bystander && checks.latest().awaits(own.id(), DirectoryCheck.TOPOLOGY)) {
      answerCheck(own.id());
    }
    if (busy || clock.nowMs() < nextAtMs) {
      return;
    }
    busy = true;
    if (bystander) {
      directory.topology(result -> answered(result, POLL_MS));
      return;
    }
    if (topology.version() == 0 && settings.formerRegions() > 0) {
      directory.propose(
          Topology.afterFormer(settings.formerRegions()), result -> answered(result, RETRY_MS));
      return;
    }
    Topology next = topology.awaitsBackup() ? withWaiting(topology, token) : next(topology, token);
    // A proposal would teach it nothing then, and the check may await an entry that it has missed.
    if (next == null || checks.latest().doubtsTopology()) {
      directory.topology(result -> answered(result, POLL_MS));
    } else {
      // Founding regions race for each version, and the losers should try again at once.
      directory.propose(
          next, result -> answered(result, result instanceof Result.Ok ? 0 : RETRY_MS));
    }
  }

  private @Nullable Topology next(Topology topology, long token) {
    problem = problem.equals(AWAITS_BACKUP) ? "" : problem;
    Region own = entryOf(topology, token);
    Region wanted = own == null ? application(topology, token) : amendment(topology, own);
    // A region that could not serve must not join, or the directory would count on its vote.
    return wanted != null && !gate.refused()
        ? gate.recordedIn(topology.with(wanted))
        : withRollout(topology, own);
  }

  /** A host keeps its region's id for good, so it takes none until the restore says which. */
  private @Nullable Topology withWaiting(Topology topology, long token) {
    Topology joined = topology.withWaitingJoined();
    if (entryOf(joined, token) != null) {
      problem = AWAITS_BACKUP;
      return null;
    }
    if (!(application(joined, token) instanceof Region wanted) || gate.refused()) {
      return null;
    }
    List<Region> waiting =
        Stream.concat(topology.ancestry().waiting().stream(), Stream.of(wanted)).toList();
    return gate.recordedIn(topology.with(topology.ancestry().withWaiting(waiting)));
  }

  /** An old site has its successor's token, and must change nothing in its name. */
  private boolean isSiteOf(Region own) {
    if (own.standby().retires(siteTerm)) {
      report(
          "This region has been promoted, and runs on other machines. These nodes will never serve it again, so stop them. What they confirmed last may be on their disks alone, which 'tern backup --stopped' reads.");
      return false;
    }
    return own.standby().siteTerm() == siteTerm;
  }

  /** The next topology, if this one is wrong about whether the region runs the last build. */
  private @Nullable Topology withRollout(Topology topology, @Nullable Region own) {
    if (own == null
        || own.standing().gone()
        || !topology.schemas().upgraded()
        || !roll.entries().stream().allMatch(it -> it.topology == topology.version())) {
      return null;
    }
    boolean older = roll.entries().stream().anyMatch(it -> it.build == BuildAge.OLDER);
    boolean last = roll.entries().stream().anyMatch(it -> it.build == BuildAge.LAST);
    SchemaHistory next = topology.schemas().withRegion(own.id(), !older);
    return (older || last) && !next.equals(topology.schemas()) ? topology.withSchemas(next) : null;
  }

  private void answered(Result<Topology> result, long pauseMs) {
    busy = false;
    nextAtMs = clock.nowMs() + pauseMs;
    if (result instanceof Result.Ok<Topology>(Topology topology)) {
      // A directory that has forgotten this region's join, or its wait for an id, does not await
      // it.
      boolean forgot =
          chart.region() == 0
              ? topology.version() < chart.topology().version()
              : topology.lacks(chart.region()) || topology.awaitsBackup();
      if (forgot) {
        answerCheck(chart.region());
      }
      chart.learn(topology);
    }
  }

  private void answerCheck(int region) {
    if (answering || clock.nowMs() < answerAtMs) {
      return;
    }
    answering = true;
    directory.answer(
        new CheckAnswer.KnownTopology(checks.latest().round(), region, chart.topology()),
        _ -> {
          answering = false;
          answerAtMs = clock.nowMs() + RETRY_MS;
        });
  }

  private @Nullable Region application(Topology topology, long token) {
    String name = settings.self().region();
    if (topology.regions().stream()
        .anyMatch(it -> it.standing().lost() && !Collections.disjoint(it.seeds(), seeds()))) {
      report(
          "A lost region named "
              + name
              + " had these addresses, and one of its old machines could come back among the new. Give the new nodes other addresses.");
      return null;
    }
    if (topology.regions().stream()
        .anyMatch(it -> it.name().equals(name) && it.standing() == Standing.FENCING)) {
      report(
          "The last region named %s is not fenced yet, and its fence might stop these nodes too. Repeat 'tern lose %s'."
              .formatted(name, name));
      return null;
    }
    if (topology.regions().stream()
        .noneMatch(region -> region.name().equals(name) && !region.standing().gone())) {
      if (!topology.runningOn(name).isEmpty()) {
        report(
            "%s is still on the machines of the last region named %s, and its fence would stop these nodes too. First promote it, have it leave, or declare it lost."
                .formatted(topology.runningOn(name).getFirst().name(), name));
        return null;
      }
      problem = "";
      return new Region(topology.regions().size() + 1, name, Standing.ACTIVE, 0, seeds(), token)
          .with(firstStandby(topology));
    }
    report(
        "A region named "
            + name
            + " is already a member, and these disks are not the ones it joined with."
            + " Put its data folders back, promote it, declare it lost, or start these nodes as a region of another name.");
    return null;
  }

  private Standby firstStandby(Topology topology) {
    List<Region> members = topology.regions().stream().filter(it -> !it.standing().gone()).toList();
    if (members.isEmpty()
        ? settings.standby()
        : members.stream().anyMatch(it -> it.standby().phase() != Standby.Phase.OFF)) {
      return Standby.NEVER.wanted().with(usualLease(topology));
    }
    return topology.standbysChosen() ? Standby.NEVER.off() : Standby.NEVER;
  }

  /** It is bound from the start, since no topology has the region without it. */
  private static Standby.Lease usualLease(Topology topology) {
    int seconds =
        topology.regions().stream()
            .filter(it -> !it.standing().gone())
            .mapToInt(it -> it.standby().lease().seconds())
            .max()
            .orElse(0);
    return new Standby.Lease(seconds, seconds);
  }

  private void report(String found) {
    if (!problem.equals(found)) {
      problem = found;
      LOG.error("{}", problem);
    }
  }

  private @Nullable Region amendment(Topology topology, Region own) {
    if (own.standing().lost()) {
      report(
          "This region has been declared lost, and will never serve again. What it confirmed after its last backup is on its disks alone, so stop its nodes and save those with 'tern backup --stopped'. Then start new ones on empty disks.");
    }
    if (own.standing() == Standing.LEAVING && topology.recovering()) {
      report(AWAITS_RESTORE);
    } else if (problem.equals(AWAITS_RESTORE)) {
      problem = "";
    } else if (own.standing() == Standing.LEAVING && emptiedShards() == Limits.SHARDS) {
      Optional<String> duty = new SiteDuties(topology, own).beforeLeaving();
      problem = duty.map(it -> "The region cannot finish leaving: " + it + ".").orElse("");
      if (duty.isEmpty()) {
        // Its holders end their guest stores now, so a new term must excuse them.
        Standby plan = own.standby();
        return own.with(Standing.LEFT, own.heir())
            .with(plan.phase() == Standby.Phase.OFF ? plan : plan.off());
      }
    }
    if (!own.standing().gone() && roll.steadyMs() >= RESEED_AFTER_MS) {
      long live = own.seeds().stream().filter(roll::answered).count();
      if (live < Math.min(LIVE_SEEDS, liveSeeds().count())) {
        return own.withSeeds(seeds());
      }
    }
    return null;
  }

  private Stream<Address> liveSeeds() {
    return roll.entries().stream()
        .map(FailureDetector.Entry::process)
        .distinct()
        .filter(roll::answered);
  }

  private List<Address> seeds() {
    return Stream.concat(liveSeeds(), settings.seeds().stream()).distinct().limit(SEEDS).toList();
  }
}
