package dev.tern.core.standby;

import dev.tern.core.cluster.Cluster;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Standby.Phase;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.DiskRoom;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Shipping;
import dev.tern.core.store.ShippingProgress;
import dev.tern.core.store.ShippingProgress.State;
import dev.tern.core.store.ShippingProgress.Successor;
import dev.tern.core.store.Store;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a region's entry in the topology true: it chooses the holders, says when they are ready,
 * and replaces them. The host of shard 0 does that. Each step is worked out afresh and installed by
 * the directory, so two that act at once do no harm. Any host whose gate is worn out may give up
 * holders that are far behind, since a new host of shard 0 cannot know for how long they have been.
 *
 * <p>A term is begun by an empty commit in every group, after which hosts wait at the gate. What
 * left before that is covered by a second round of them. Once that is stored, the term is ready.
 *
 * <p>Holders that are ready are replaced within their term, by a {@link GroupSuccession}, so that
 * the region can be promoted throughout. A new term opens the gate and rules that out for a while.
 * If any method is marked to survive, one is begun only when the holders have failed for good.
 */
public final class StandbyKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(StandbyKeeper.class);
  private static final int TICK_MS = 100;

  /** This leaves the directory 2 s of the 5 for which effects abroad may stall. */
  private static final long EXCUSED_AFTER_MS = 3000;

  private static final long SILENT_MS = 2700;
  private static final long PROBE_AFTER_MS = 1000;
  private static final long IN_REACH_FOR_MS = 1500;

  /** When a cut heals, one region may be heard so much sooner than another. */
  private static final long HEALING_MS = 700;

  /** And after a cut from all, when every link is dialled again and then filled, so much. */
  private static final long REDIALLING_MS = 5000;

  /** Both holders may be suspect for so long in passing, while a third region is not. */
  private static final long PASSING_MS = 300;

  /** So that the nearest region has answered by then. */
  private static final long CHOOSE_AFTER_MS = 1000;

  private static final long CHOOSE_BY_MS = 4000;

  private static final long FOUNDING_MS = 60_000;

  /**
   * A store that has gone back is stopped by its witnesses well within this, and then needs the
   * standby as it is. One that runs on, as when its right disks have been put back, needs a new
   * term.
   */
  private static final long FORK_BORNE_MS = 20_000;

  private final Loop loop;
  private final Store store;
  private final Directory directory;
  private final Cluster cluster;
  private final StandbyGate gate;
  private final boolean anyMarked;
  private final BitSet polling = new BitSet();

  /** The last word of each group's leader, if it answers and knows the present revision. */
  private final Map<Integer, ShippingProgress> heard = new HashMap<>();

  private final Map<Integer, Long> advancedAtMs = new HashMap<>();
  private LogVector stored = LogVector.NONE;

  /** Covers all that left the region before its term's gate was closed. */
  private LogVector floor = LogVector.NONE;

  /** By region. Load only ever adds to a round trip. */
  private final Map<Integer, Long> leastRoundTripMs = new HashMap<>();

  private final HolderRooms rooms = new HolderRooms();
  private Map<Integer, RegionSize> sizes = Map.of();
  private long newUntilMs = Long.MIN_VALUE;
  private long revision;
  private long holderHeardAtMs;

  /** When no third region last answered. */
  private long aloneAtMs;

  /** When no other region at all last answered. */
  private long cutOffAtMs = Long.MIN_VALUE;

  private long startedAtMs;
  private long inTimeAtMs;
  private long forkedSinceMs = Long.MAX_VALUE;
  private long outOfRoomSinceMs = Long.MAX_VALUE;
  private boolean ticking;
  private boolean beginning;
  private boolean proposing;
  private boolean probing;
  private long inReachSinceMs = Long.MAX_VALUE;

  /** {@code anyMarked} says whether any method of the build is marked to survive its region. */
  public StandbyKeeper(
      Loop loop,
      Store store,
      Directory directory,
      Cluster cluster,
      StandbyGate gate,
      boolean anyMarked) {
    this.anyMarked = anyMarked;
    this.loop = loop;
    this.store = store;
    this.directory = directory;
    this.cluster = cluster;
    this.gate = gate;
    gate.onWornOut(this::wake);
  }

  /** Says that the owners or the topology have changed. */
  public void wake() {
    if (!ticking && inCharge() && store.shipping() instanceof Shipping shipping) {
      ticking = true;
      startedAtMs = loop.millis();
      inTimeAtMs = startedAtMs;
      holderHeardAtMs = startedAtMs;
      aloneAtMs = startedAtMs;
      forkedSinceMs = Long.MAX_VALUE;
      heard.clear();
      loop.execute(() -> tick(shipping));
    }
  }

  /** Takes the latest measure of the regions, by their ids. */
  void noteSizes(Map<Integer, RegionSize> latest) {
    sizes = latest;
  }

  private boolean inCharge() {
    Standby plan = gate.plan();
    return (plan.phase() == Phase.FILLING || plan.phase() == Phase.READY)
        && plan.equals(cluster.topology().standby(cluster.region()))
        && (ownsShardZero() || (!anyMarked && gate.wornOut()))
        && !cluster.topology().gone(cluster.region())
        && !cluster.storeTrust().stopped();
  }

  private boolean ownsShardZero() {
    return cluster.address().equals(cluster.owner(0));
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
      outOfRoomSinceMs = Long.MAX_VALUE;
      forkedSinceMs = Long.MAX_VALUE;
      newUntilMs =
          plan.term() == 1 || plan.region() == 0 ? loop.millis() + FOUNDING_MS : newUntilMs;
    }
    if (revision != plan.revision()) {
      revision = plan.revision();
      heard.clear();
    }
    for (int group = 0; plan.region() != 0 && group < plan.allGroups(); group++) {
      poll(shipping, group);
    }
    cluster.links().stream()
        .filter(it -> it.roundTripMs() >= 0)
        .forEach(it -> leastRoundTripMs.merge(it.region(), it.roundTripMs(), Math::min));
    rooms.note(heard.values(), all(_ -> true), loop.millis());
    probeDirectory();
    if (any(it -> it.state() == State.FORKED)) {
      forkedSinceMs = Math.min(forkedSinceMs, loop.millis());
    }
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
              && it.revision() == revision) {
            heard.put(group, it);
            if (it.takingRun()) {
              advancedAtMs.put(group, loop.millis());
            }
            advance(stored.merge(it.stored()));
          }
        });
  }

  private void advance(LogVector next) {
    for (int group = 0; group < next.size(); group++) {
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
        new HolderChoice(
            cluster.topology(),
            cluster.region(),
            plan,
            plan.region() == 0 ? cluster.links() : rooms.silencing(cluster.links(), loop.millis()),
            leastRoundTripMs,
            rooms.of(plan.region()),
            sizes);
    if (choice.isCrowded()) {
      newUntilMs = Long.MIN_VALUE; // Or it would come back to this standby, for being nearer.
    }
    if (plan.region() == 0 && !choice.allAnswer() && loop.millis() - startedAtMs < CHOOSE_BY_MS) {
      return;
    }
    boolean ready = plan.phase() == Phase.READY;
    boolean stalls = mustBeExcused(plan) && inReachSinceMs <= loop.millis() - IN_REACH_FOR_MS;
    if (!stalls && !ownsShardZero()) {
      return;
    }
    boolean outOfRoom = isOutOfRoom(choice, stalls);
    int standby =
        choice.standby(any(StandbyKeeper::isOverdue) || isOutdone(choice) ? plan.region() : 0);
    int spare = choice.spareBeside(standby);
    if (othersAreOff() && (plan.region() == 0 || all(it -> it.state() == State.TO_STANDBY))) {
      propose(plan.off());
    } else if (!plan.hasSpare() && plan.successor() == 0 && all(ShippingProgress::spareAnswers)) {
      propose(plan.withSpareRunning());
    } else if (ready && !outOfRoom && !mustBeGivenUp(choice, stalls)) {
      keepReady(shipping, choice, stalls);
    } else if (outrun()) {
      // They may have been sealed, so neither keeps its guest store.
      propose(plan.wanted().renewed(standby, spare, store.groups()));
    } else if (ready
        || stalls
        || (outOfRoom && gate.mayDrop())
        || broken()
        || standby != plan.region()
        || (spare != plan.spare() && !choice.eligible(plan.spare()))) {
      propose(plan.renewed(standby, spare, store.groups()));
    } else if (hasBegun(plan)) {
      if (stored.covers(floor)) {
        propose(plan.in(Phase.READY));
      }
    } else if (all(it -> it.state() != State.FILLING)) {
      begin(shipping, plan);
    }
  }

  /**
   * A region that was away when they were turned off keeps its own until it is seen to be whole.
   */
  private boolean othersAreOff() {
    return cluster.topology().regions().stream()
        .anyMatch(it -> !it.standing().gone() && it.standby().turnedOff());
  }

  /**
   * Whether holders are to be given up for lack of disk. That does not pass by itself, and would
   * stop all that leaves the region, its witnesses' answers too. The standby keeps its copy
   * meanwhile. But a new term empties the spare, which alone may hold a confirmed marked update.
   */
  private boolean isOutOfRoom(HolderChoice choice, boolean stalls) {
    Standby plan = choice.plan();
    DiskRoom spare = rooms.of(plan.spare());
    boolean held = stalls || gate.mayDrop();
    boolean lacks =
        choice.standbyIsFull()
            ? held || (!fillsAnother(plan) && spare != DiskRoom.AMPLE)
            : gate.wornOut()
                && (spare == DiskRoom.SHORT
                    || (outrun()
                        && !choice.mayTakeCopy(choice.third())
                        && choice.standbyRoom() != DiskRoom.AMPLE));
    // A region that is cut off must not give them up as it heals.
    boolean inTouch = cluster.links().stream().anyMatch(it -> it.answeredWithin(IN_REACH_FOR_MS));
    boolean keepsMarked = anyMarked && plan.phase() == Phase.READY;
    outOfRoomSinceMs =
        lacks && inTouch && !keepsMarked
            ? Math.min(outOfRoomSinceMs, loop.millis())
            : Long.MAX_VALUE;
    return outOfRoomSinceMs < loop.millis() - EXCUSED_AFTER_MS;
  }

  /** Whether holders that were ready are left with no successor to take over from them. */
  private boolean mustBeGivenUp(HolderChoice choice, boolean stalls) {
    Standby plan = choice.plan();
    if (broken() || !choice.remains(plan.region()) || (outrun() && !choice.hasAlternative())) {
      return true;
    }
    // The spare's disks would fill with what the standby does not take.
    boolean onlySpareLeft = choice.third() == 0 && !fillsAnother(plan);
    // Once a spare that counts has gone, no promotion is left to keep them for.
    if (anyMarked && (!plan.hasSpare() || choice.remains(plan.spare()))) {
      return onlySpareLeft && any(it -> isOverdue(it) && it.state() == State.OUTRUN);
    }
    return stalls || (onlySpareLeft && (outrun() || any(StandbyKeeper::isOverdue)));
  }

  private void keepReady(Shipping shipping, HolderChoice choice, boolean stalls) {
    Standby plan = choice.plan();
    // A link that is full of spans can keep pings late.
    if (!choice.bothSilent()
        || advancedAtMs.values().stream().anyMatch(it -> it > loop.millis() - Shipper.LATE_MS)) {
      holderHeardAtMs = loop.millis();
    }
    if (choice.third() == 0) {
      aloneAtMs = loop.millis();
      cutOffAtMs = choice.bothSilent() ? aloneAtMs : cutOffAtMs;
    }
    long silentMs = loop.millis() - holderHeardAtMs;
    // After a cut the holders are late through no fault of theirs, and a fill would slow them.
    boolean catchingUp = cutOffAtMs > loop.millis() - StandbyGate.SLOWNESS_BORNE_MS;
    boolean stranded =
        anyMarked
            && ((stalls && !catchingUp)
                || (loop.millis() - aloneAtMs > (catchingUp ? REDIALLING_MS : HEALING_MS)
                    && silentMs > (choice.isSound(choice.third()) ? PASSING_MS : HEALING_MS)));
    int successor = wantedSuccessor(choice, stranded);
    if (plan.successor() != 0
        && all(it -> it.successor() == Successor.COMPLETE)
        && choice.remains(plan.successor())) {
      propose(succeeded(choice));
    } else if (successor != plan.successor()) {
      propose(plan.withSuccessor(successor));
    } else if (successor != 0) {
      // A standby that has come back keeps its place.
      boolean needed =
          !fillsAnother(plan)
              || mustGo(choice)
              || !choice.isHeard(plan.region())
              || any(it -> it.standbyLagMs() > EXCUSED_AFTER_MS);
      if (!hasBegun(plan) && all(it -> it.successor() != Successor.BEHIND)) {
        if (needed) {
          begin(shipping, plan);
        } else if (!beginning && choice.isSound(plan.region())) {
          propose(plan.withSuccessor(0));
        }
      }
    } else if (plan.spare() == 0 && choice.third() != 0) {
      propose(plan.withSpare(choice.third()));
    }
  }

  private int wantedSuccessor(HolderChoice choice, boolean stranded) {
    Standby plan = choice.plan();
    boolean keepsUp = all(it -> it.state() == State.TO_STANDBY);
    if (any(it -> it.successor() == Successor.FAILED)) {
      return 0;
    }
    if (fillsAnother(plan)) {
      return choice.willDo(plan.successor()) && (!keepsUp || mustGo(choice)) ? plan.successor() : 0;
    }
    int best = choice.bestBut(plan.region());
    if (mustGo(choice) && best != 0) {
      // The spare's region can be filled only once the standby does without it.
      if (best == plan.spare()
          && (choice.third() == 0
              || (!stranded
                  && !outrun()
                  && choice.isHeard(plan.region())
                  && !any(it -> it.standbyLagMs() > EXCUSED_AFTER_MS)))) {
        return plan.region();
      }
      if (!choice.eligible(plan.region()) || outrun() || choice.mayTakeCopy(choice.third())) {
        return choice.third();
      }
    }
    if ((stranded || choice.standbyIsFull() || any(StandbyKeeper::isOverdue))
        && (choice.mayTakeCopy(choice.third())
            || (isGone(choice, plan.region()) && isGone(choice, plan.spare())))) {
      return choice.third();
    }
    // A promotion needs the spare too.
    boolean spareMustGo =
        plan.spare() != 0
            && (!choice.eligible(plan.spare())
                || (!choice.willDo(plan.spare()) && choice.third() != 0 && keepsUp));
    return spareMustGo || (plan.successor() != 0 && !keepsUp) ? plan.region() : 0;
  }

  /** Whether a holder has long been silent, and not for lack of room. */
  private boolean isGone(HolderChoice choice, int holder) {
    return !choice.willDo(holder) && rooms.of(holder) != DiskRoom.SHORT;
  }

  private Standby succeeded(HolderChoice choice) {
    Standby plan = choice.plan();
    return !fillsAnother(plan) && mustGo(choice)
        ? plan.succeeded(0).withSuccessor(choice.bestBut(plan.successor()))
        : plan.succeeded(choice.nearestBut(plan.successor()));
  }

  private boolean mustGo(HolderChoice choice) {
    return !choice.eligible(choice.plan().region()) || outrun() || isOutdone(choice);
  }

  private static boolean fillsAnother(Standby plan) {
    return plan.successor() != 0 && plan.successor() != plan.region();
  }

  /** While the spare is late too, it is likelier that this region is cut off. */
  private static boolean isOverdue(ShippingProgress group) {
    return group.standbyLagMs() > Shipper.OVERDUE_MS
        && group.lagMs() < EXCUSED_AFTER_MS
        && group.state() != State.FILLING;
  }

  /** If both are only slow, the cause is likelier to lie here, and to pass. */
  private boolean mustBeExcused(Standby plan) {
    long nowMs = loop.millis();
    if (!bothLateFor(EXCUSED_AFTER_MS)) {
      inTimeAtMs = nowMs;
      return false;
    }
    return plan.spare() == 0
        || nowMs - inTimeAtMs > StandbyGate.SLOWNESS_BORNE_MS
        || gate.wornOut()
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

  /** Other regions may join or choose later, and one that starts measures long round trips. */
  private boolean isOutdone(HolderChoice choice) {
    return (loop.millis() < newUntilMs && choice.anotherIsBetter()) || choice.anotherIsRoomier();
  }

  private boolean broken() {
    return any(it -> it.state() == State.BROKEN) || forkedSinceMs < loop.millis() - FORK_BORNE_MS;
  }

  private boolean outrun() {
    return any(it -> it.state() == State.OUTRUN);
  }

  private boolean all(Predicate<ShippingProgress> test) {
    return !heard.isEmpty() && heard.size() == gate.plan().allGroups() && !any(test.negate());
  }

  private boolean any(Predicate<ShippingProgress> test) {
    return heard.values().stream().anyMatch(test);
  }

  private void begin(Shipping shipping, Standby plan) {
    if (!beginning) {
      shipping.see(plan.start());
      commitInEachGroup(0, () -> commitInEachGroup(0, () -> begun(shipping.seen(), plan)));
    }
  }

  private void begun(LogVector seen, Standby plan) {
    floor = seen.revision() == plan.revision() ? seen : floor;
  }

  private boolean hasBegun(Standby plan) {
    return floor.revision() == plan.revision();
  }

  /** If one fails, the next tick starts again. */
  private void commitInEachGroup(int group, Runnable then) {
    beginning = group < gate.plan().allGroups();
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
              LOG.info("the standby of {} is now {}", own.name(), next);
            }
            cluster.learn(standing);
          }
        });
  }
}
