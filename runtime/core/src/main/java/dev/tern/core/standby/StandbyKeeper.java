package dev.tern.core.standby;

import dev.tern.core.cluster.Cluster;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Standby.Phase;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Shipping;
import dev.tern.core.store.ShippingProgress;
import dev.tern.core.store.ShippingProgress.State;
import dev.tern.core.store.Store;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a region's entry in the topology true: it chooses the holders, says when they are ready,
 * and has them excused when both are late. The host of shard 0 does that. Each step is worked out
 * afresh and installed by the directory, so two that act at once do no harm.
 *
 * <p>A term is begun by an empty commit in every group, after which hosts wait at the gate. What
 * left before that is covered by a second round of them. Once that is stored, the term is ready.
 */
public final class StandbyKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyKeeper.class);
  private static final int TICK_MS = 100;

  /** This leaves the directory 2 s of the 5 for which effects abroad may stall. */
  private static final long EXCUSED_AFTER_MS = 3000;

  private static final long SILENT_MS = 2700;
  private static final long SLOWNESS_BORNE_MS = 30_000;
  private static final long PROBE_AFTER_MS = 1000;
  private static final long IN_REACH_FOR_MS = 1500;

  /** The spare holds all that the standby lacks, and a promotion has to carry that over. */
  private static final long REPLACED_AFTER_MS = 10 * 60_000;

  /** So that the nearest region has answered by then. */
  private static final long CHOOSE_AFTER_MS = 1000;

  private static final long CHOOSE_BY_MS = 4000;

  private static final long FOUNDING_MS = 60_000;

  private final Loop loop;
  private final Store store;
  private final Directory directory;
  private final Cluster cluster;
  private final StandbyGate gate;
  private final BitSet polling = new BitSet();

  /** The last word of each group's leader, if it answers and is in the present term. */
  private final Map<Integer, ShippingProgress> heard = new HashMap<>();

  private final Map<Integer, Long> advancedAtMs = new HashMap<>();
  private LogVector stored = LogVector.NONE;

  /** Covers all that left the region before its term's gate was closed. */
  private LogVector floor = LogVector.NONE;

  /** By region. Load only ever adds to a round trip. */
  private final Map<Integer, Long> leastRoundTripMs = new HashMap<>();

  /** How many regions had joined when the standby was chosen. */
  private int regionsAtChoice = Integer.MAX_VALUE;

  private long newUntilMs = Long.MIN_VALUE;
  private long startedAtMs;
  private long inTimeAtMs;
  private boolean ticking;
  private boolean beginning;
  private boolean proposing;
  private boolean probing;
  private long inReachSinceMs = Long.MAX_VALUE;

  public StandbyKeeper(
      Loop loop, Store store, Directory directory, Cluster cluster, StandbyGate gate) {
    this.loop = loop;
    this.store = store;
    this.directory = directory;
    this.cluster = cluster;
    this.gate = gate;
  }

  /** Says that the owners or the topology have changed. */
  public void wake() {
    if (!ticking && inCharge() && store.shipping() instanceof Shipping shipping) {
      ticking = true;
      startedAtMs = loop.millis();
      inTimeAtMs = startedAtMs;
      heard.clear();
      loop.execute(() -> tick(shipping));
    }
  }

  private boolean inCharge() {
    Standby plan = gate.plan();
    return (plan.phase() == Phase.FILLING || plan.phase() == Phase.READY)
        && plan.equals(cluster.topology().standby(cluster.region()))
        && cluster.address().equals(cluster.owner(0))
        && !cluster.topology().gone(cluster.region())
        && !cluster.storeTrust().stopped();
  }

  private void tick(Shipping shipping) {
    ticking = inCharge();
    if (!ticking) {
      return;
    }
    loop.scheduleMs(TICK_MS, () -> tick(shipping));
    Standby plan = gate.plan();
    if (stored.term() != plan.term()) {
      stored = LogVector.startOf(plan.term());
      newUntilMs = plan.term() == 1 ? loop.millis() + FOUNDING_MS : newUntilMs;
      heard.clear();
    }
    for (int group = 0; plan.region() != 0 && group < store.groups(); group++) {
      poll(shipping, group);
    }
    cluster.links().stream()
        .filter(it -> it.roundTripMs() >= 0)
        .forEach(it -> leastRoundTripMs.merge(it.region(), it.roundTripMs(), Math::min));
    probeDirectory();
    if (any(it -> it.state() == State.DIVERGED)) {
      cluster.storeTrust().wentBack("the region's standby holds a commit");
    } else if (!proposing && loop.millis() - startedAtMs >= CHOOSE_AFTER_MS) {
      decide(shipping, plan);
    }
  }

  /** This also tells each leader what is stored of the other groups, for its standby to apply. */
  private void poll(Shipping shipping, int group) {
    if (polling.get(group)) {
      return;
    }
    polling.set(group);
    shipping.progress(
        group,
        stored,
        result -> {
          polling.clear(group);
          heard.remove(group);
          if (result instanceof Result.Ok<ShippingProgress>(ShippingProgress it)
              && it.stored().term() == stored.term()) {
            heard.put(group, it);
            advance(stored.merge(it.stored()));
          }
        });
  }

  private void advance(LogVector next) {
    for (int group = 0; group < store.groups(); group++) {
      if (next.position(group) > stored.position(group)) {
        advancedAtMs.put(group, loop.millis());
      }
    }
    stored = next;
  }

  /**
   * A leader that is silent is no reason for a new term. The region may be going down, and must not
   * give up its standby on the way.
   */
  private void decide(Shipping shipping, Standby plan) {
    HolderChoice choice =
        new HolderChoice(cluster.topology(), plan, cluster.links(), leastRoundTripMs);
    if (plan.region() == 0 && !choice.allAnswer() && loop.millis() - startedAtMs < CHOOSE_BY_MS) {
      return;
    }
    boolean ready = plan.phase() == Phase.READY;
    boolean overdue =
        (ready && any(it -> it.standbyLagMs() > REPLACED_AFTER_MS))
            || (isNew(plan) && choice.nearestBut(0) > regionsAtChoice);
    int standby = choice.standby(overdue ? plan.region() : 0);
    int spare = choice.spareBeside(standby);
    boolean stalls =
        any(it -> it.state() == State.BROKEN)
            || (mustBeExcused(plan) && inReachSinceMs <= loop.millis() - IN_REACH_FOR_MS);
    boolean otherStandby =
        standby != plan.region() && (!ready || overdue || !choice.eligible(plan.region()));
    boolean otherSpare = spare != plan.spare() && !choice.eligible(plan.spare());
    if (stalls || otherStandby || otherSpare) {
      propose(plan.renewed(standby, spare, store.groups()));
    } else if (!ready && floor.term() == plan.term()) {
      if (stored.covers(floor)) {
        propose(plan.in(Phase.READY));
      }
    } else if (!ready && !beginning && caughtUp()) {
      begin(shipping, plan.term());
    }
  }

  /** If both are only slow, the cause is likelier to lie here, and to pass. */
  private boolean mustBeExcused(Standby plan) {
    long nowMs = loop.millis();
    if (!bothLateFor(EXCUSED_AFTER_MS)) {
      inTimeAtMs = nowMs;
      return false;
    }
    return plan.spare() == 0
        || nowMs - inTimeAtMs > SLOWNESS_BORNE_MS
        || heard.entrySet().stream()
            .anyMatch(
                it ->
                    it.getValue().lagMs() > EXCUSED_AFTER_MS
                        && nowMs - advancedAtMs.getOrDefault(it.getKey(), startedAtMs) > SILENT_MS);
  }

  private boolean bothLateFor(long ms) {
    return any(it -> it.state() != State.FILLING && it.lagMs() > ms);
  }

  /**
   * A region that is cut off proposes nothing. Otherwise it would give up its standby at the moment
   * of healing, just before that could catch up.
   */
  private void probeDirectory() {
    if (!bothLateFor(PROBE_AFTER_MS)) {
      inReachSinceMs = Long.MAX_VALUE;
    } else if (!probing) {
      probing = true;
      directory.propose(
          cluster.topology(),
          result -> {
            probing = false;
            inReachSinceMs =
                result instanceof Result.Ok
                    ? Math.min(inReachSinceMs, loop.millis())
                    : Long.MAX_VALUE;
          });
    }
  }

  /** Founding regions join some seconds apart, and the nearest may come last. */
  private boolean isNew(Standby plan) {
    return plan.siteTerm() == 0 && loop.millis() < newUntilMs;
  }

  private boolean caughtUp() {
    return heard.size() == store.groups() && !any(it -> it.state() == State.FILLING);
  }

  private boolean any(Predicate<ShippingProgress> test) {
    return heard.values().stream().anyMatch(test);
  }

  private void begin(Shipping shipping, long term) {
    shipping.see(LogVector.startOf(term));
    commitInEachGroup(0, () -> commitInEachGroup(0, () -> begun(shipping.seen(), term)));
  }

  private void begun(LogVector seen, long term) {
    floor = seen.term() == term ? seen : floor;
  }

  /** If one fails, the next tick starts again. */
  private void commitInEachGroup(int group, Runnable then) {
    beginning = group < store.groups();
    if (!beginning) {
      then.run();
      return;
    }
    store.commit(
        group,
        Commit.empty(),
        result -> {
          beginning = false;
          if (result instanceof Result.Ok) {
            commitInEachGroup(group + 1, then);
          }
        });
  }

  private void propose(Standby next) {
    Topology topology = cluster.topology();
    if (!(topology.region(cluster.region()) instanceof Topology.Region own)) {
      return;
    }
    proposing = true;
    directory.propose(
        topology.with(own.with(next)),
        result -> {
          proposing = false;
          if (result instanceof Result.Ok<Topology>(Topology standing)) {
            if (standing.standby(own.id()).equals(next)) {
              regionsAtChoice =
                  next.phase() == Phase.READY ? regionsAtChoice : standing.regions().size();
              LOG.info("the standby of {} is now {}", own.name(), next);
            }
            cluster.learn(standing);
          }
        });
  }
}
