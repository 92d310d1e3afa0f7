package dev.tern.core.cluster;

import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses where shards go. Every move makes a shard's actors cold, and every extra run of shards
 * costs its host messages to more store groups and more hosts abroad, so it is sparing with both.
 */
final class Balancer {
  /** How many hosts share the shards of one that is lost: enough to keep each within the band. */
  private static final int HEIRS_PER_HOST = 6;

  /**
   * A host gains or sheds a whole share in this many rounds, or more if its {@link Headroom} says
   * so.
   */
  private static final int ROUNDS_PER_SHARE = 12;

  /** A host is levelled once it has been this far from the mean for {@link #PATIENCE_ROUNDS}... */
  private static final double BAND = 0.2;

  private static final int PATIENCE_ROUNDS = 3;

  /** ...until it is this near... */
  private static final double LEVEL = 0.04;

  /** ...and those it trades with are pushed no farther than this. */
  private static final double PARTNER_BAND = 0.12;

  /** How far above the others an heir may be taken, so that it bears its part of a failover. */
  private static final double HEIR_BAND = 0.35;

  /** The price of one more run, and of taking a shard from its home, in shares of a mean load. */
  private static final double RUN_COST = 0.15;

  private static final double UPROOT_COST = 0.2;

  /** Of a further store group for a loop. See journal/hosts-and-leaders.md. */
  private static final double COMMIT_COST = 0.3;

  /** So high that a busy shard moves only if no other would help. */
  private static final double BUSY_COST = 10;

  private static final double SMOOTHING = 0.25;

  private record Move(int shard, int to, double cost) {}

  private final Function<Address, HostCondition> conditions;
  private final Store store;
  private final Evacuation evacuation = new Evacuation();
  private final double[] workPerS = new double[Limits.SHARDS];
  private final BitSet measured = new BitSet();
  private Map<Address, Integer> roundsOutOfBand = new HashMap<>();
  private List<Address> setAside = List.of();

  Balancer(Function<Address, HostCondition> conditions, Store store) {
    this.conditions = conditions;
    this.store = store;
  }

  void observe(int shard, long latestPerS) {
    workPerS[shard] += (latestPerS - workPerS[shard]) * (measured.get(shard) ? SMOOTHING : 1);
    measured.set(shard);
  }

  double workPerS(int shard) {
    return workPerS[shard];
  }

  /**
   * Finds an owner for every shard that has none. Any heir may be pressed by what it gets.
   *
   * @param draining the hosts that give their shards up at a pace
   */
  void place(AssignmentDraft layout, List<Address> hosts, List<Address> draining) {
    if (layout.home(0) == null) {
      List<Address> order = besideReplicas(hosts);
      for (int shard = 0; shard < Limits.SHARDS; shard++) {
        layout.setHome(shard, order.get(shard * hosts.size() / Limits.SHARDS));
      }
    }
    HostLoads scales = weighForHeirs(layout, hosts);
    List<Integer> orphans = new ArrayList<>();
    // A home that has been emptied takes its shards back at its own pace, and not all at once.
    double filled = scales.load(median(scales.poolLightestFirst())) / 2;
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      boolean sudden =
          layout.lastOwner(shard) instanceof Member last && !draining.contains(last.address());
      if (layout.owner(shard) == null
          && roomAtHome(scales, shard)
          && (!sudden || scales.load(scales.home(shard)) >= filled)) {
        scales.lend(shard, scales.home(shard));
      } else if (layout.owner(shard) == null) {
        orphans.add(shard);
      }
    }
    // In a stretch, a hot shard would fit no heir, and leave all that follow it to the last one.
    for (int shard : orphans.stream().filter(scales::hot).toList()) {
      // Not the lightest host, which may have just returned.
      scales.lend(shard, median(scales.poolLightestFirst()));
      orphans.removeIf(it -> it == shard);
      scales = weighForHeirs(layout, hosts);
    }
    if (!orphans.isEmpty()) {
      spread(scales, orphans);
    }
  }

  private static int median(List<Integer> lightestFirst) {
    return lightestFirst.get((lightestFirst.size() - 1) / 2);
  }

  /** Orders the hosts so that each node's run of shards has a replica on it, if that can be. */
  private List<Address> besideReplicas(List<Address> hosts) {
    List<List<Address>> nodes =
        new ArrayList<>(
            hosts.stream()
                .collect(
                    Collectors.groupingBy(
                        Member::processOf, LinkedHashMap::new, Collectors.toList()))
                .values());
    List<Address> order = new ArrayList<>();
    while (!nodes.isEmpty()) {
      List<Address> next = nodes.getFirst();
      for (List<Address> loops : nodes) {
        int middle = (2 * order.size() + loops.size()) * Limits.SHARDS / (2 * hosts.size());
        if (store.hasReplicaOn(store.layout().groupOf(middle), loops.getFirst())) {
          next = loops;
          break;
        }
      }
      order.addAll(next);
      nodes.remove(next);
    }
    return order;
  }

  private HostLoads weighForHeirs(AssignmentDraft layout, List<Address> hosts) {
    return new HostLoads(
        layout,
        hosts,
        estimatedWorkPerS(),
        setAside,
        conditions.andThen(HostCondition::asHeir),
        store);
  }

  /** A new coordinator has not heard from the host that is lost, whose shards were not idle. */
  private double[] estimatedWorkPerS() {
    double[] known = measured.stream().mapToDouble(shard -> workPerS[shard]).sorted().toArray();
    double median = known.length == 0 ? 0 : known[known.length / 2];
    return IntStream.range(0, Limits.SHARDS)
        .mapToDouble(shard -> measured.get(shard) ? workPerS[shard] : median)
        .toArray();
  }

  /**
   * Gives each of the lightest few hosts one stretch of the orphans. Calls wait for the heir that
   * has the most actors to load, so the stretches are equal, unless that leaves the heavier heirs
   * too far above the level. A host that has just returned is light, and the slowest of all.
   */
  private static void spread(HostLoads scales, List<Integer> orphans) {
    double left = orphans.stream().mapToDouble(scales::weight).sum();
    List<Integer> pool = scales.poolLightestFirst();
    int wanted = (int) Math.ceil(HEIRS_PER_HOST * left / scales.mean());
    List<Integer> heirs = pool.subList(0, Math.min(wanted, Math.min(pool.size(), orphans.size())));
    double total = left + heirs.stream().mapToDouble(scales::load).sum();
    // A few empty hosts would pull the mean so low that the others took nothing.
    double usual = Math.max(total / heirs.size(), scales.load(median(heirs)));
    double ceiling = (1 + HEIR_BAND) * usual;
    int next = 0;
    for (int i = 0; i < heirs.size(); i++) {
      int heir = heirs.get(i);
      int others = heirs.size() - i - 1;
      double loadBefore = scales.load(heir);
      double wantedLoad = Math.max(loadBefore + left / (others + 1), total - others * ceiling);
      double level = Math.min(total / (others + 1), wantedLoad);
      while (next < orphans.size()
          && (i == heirs.size() - 1
              || scales.load(heir) + scales.weight(orphans.get(next)) / 2 <= level)) {
        scales.lend(orphans.get(next++), heir);
      }
      total -= scales.load(heir);
      left -= scales.load(heir) - loadBefore;
    }
  }

  /**
   * Makes one round's few moves, if any is worth making. Every shard must have an owner in the
   * list.
   */
  void improve(AssignmentDraft layout, List<Address> hosts, long nowMs) {
    HostLoads scales = new HostLoads(layout, hosts, workPerS, setAside, conditions, store);
    scales.limitGains();
    setAside = scales.setAside();
    int step = Math.ceilDiv(Limits.SHARDS, hosts.size() * ROUNDS_PER_SHARE);
    if (!evacuation.step(scales, nowMs)
        && !sendHome(scales, step)
        && !clearAroundHotShards(scales, 2 * step)) {
      level(scales, step);
    }
  }

  /** Returns whether any shard was due to go home, even if it must wait for a later round. */
  private static boolean sendHome(HostLoads scales, int step) {
    int[] received = new int[scales.hosts()];
    boolean due = false;
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      int home = scales.home(shard);
      if (home == ShardMap.NONE
          || home == scales.owner(shard)
          || scales.pinned(shard)
          || scales.busy(shard)) {
        continue;
      }
      if (!roomAtHome(scales, shard)) {
        scales.give(shard, scales.owner(shard));
        continue;
      }
      due = true;
      if (scales.takesMore(home) && received[home]++ < step) {
        scales.lend(shard, home);
      }
    }
    return due;
  }

  /** A host that was home to many while the region was small has no claim to them all now. */
  private static boolean roomAtHome(HostLoads scales, int shard) {
    int home = scales.home(shard);
    return home != ShardMap.NONE && scales.residentLoad(home) < (1 + PARTNER_BAND) * scales.mean();
  }

  private static boolean clearAroundHotShards(HostLoads scales, int step) {
    boolean moved = false;
    for (int host = 0; host < scales.hosts(); host++) {
      for (int i = 0; i < step && scales.isSetAside(host); i++) {
        Move move = cheapestFrom(scales, host);
        if (move == null || !scales.takesMore(move.to())) {
          break;
        }
        scales.give(move.shard(), move.to());
        moved = true;
      }
    }
    return moved;
  }

  private void level(HostLoads scales, int step) {
    Map<Address, Integer> stillOut = new HashMap<>();
    for (int host : scales.poolLightestFirst()) {
      int rounds = roundsOutOfBand.getOrDefault(scales.address(host), 0);
      boolean out =
          rounds < PATIENCE_ROUNDS
              ? Math.abs(excess(scales, host)) > BAND
              : levelHost(scales, host, step);
      if (out) {
        stillOut.put(scales.address(host), rounds + 1);
      }
    }
    roundsOutOfBand = stillOut;
  }

  /** Returns whether there is more to do for the host. */
  private static boolean levelHost(HostLoads scales, int host, int step) {
    for (int i = 0; i < step; i++) {
      double excess = excess(scales, host);
      Move move =
          excess > LEVEL
              ? cheapestFrom(scales, host)
              : excess < -LEVEL ? cheapestTo(scales, host) : null;
      if (move == null) {
        return false;
      }
      if (!scales.takesMore(move.to())) {
        break;
      }
      scales.give(move.shard(), move.to());
    }
    return true;
  }

  private static @Nullable Move cheapestFrom(HostLoads scales, int giver) {
    List<Integer> pool = scales.poolLightestFirst();
    Move best = null;
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      if (scales.owner(shard) != giver || scales.pinned(shard)) {
        continue;
      }
      int[] takers = {
        scales.owner(shard - 1),
        scales.owner(shard + 1),
        pool.getFirst(),
        firstOfGroup(scales, pool, shard)
      };
      for (int taker : takers) {
        if (scales.inPool(taker)
            && (!scales.inPool(giver) || helps(scales, shard, taker, excess(scales, taker)))) {
          best = cheaper(best, scales, shard, taker, excess(scales, taker));
        }
      }
    }
    return best;
  }

  private static int firstOfGroup(HostLoads scales, List<Integer> hosts, int shard) {
    return hosts.stream()
        .filter(it -> scales.commitsWith(shard, it))
        .findFirst()
        .orElse(ShardMap.NONE);
  }

  private static @Nullable Move cheapestTo(HostLoads scales, int taker) {
    Move best = null;
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      int giver = scales.owner(shard);
      if (scales.inPool(giver)
          && !scales.pinned(shard)
          && helps(scales, shard, taker, -excess(scales, giver))) {
        best = cheaper(best, scales, shard, taker, -excess(scales, giver));
      }
    }
    return best;
  }

  /**
   * Whether a move clearly narrows the gap between two hosts, which rules out its being undone.
   *
   * @param strain how far the partner already is from the mean, in the direction the move pushes it
   */
  private static boolean helps(HostLoads scales, int shard, int taker, double strain) {
    double weight = scales.weight(shard);
    return weight <= 0.6 * (scales.load(scales.owner(shard)) - scales.load(taker))
        && (strain <= 0 || strain + weight / scales.mean() <= PARTNER_BAND);
  }

  private static Move cheaper(
      @Nullable Move best, HostLoads scales, int shard, int taker, double strain) {
    double cost =
        strain
            + (scales.busy(shard) ? BUSY_COST : 0)
            + upkeep(scales, shard, taker)
            + (scales.home(shard) == ShardMap.NONE ? 0 : UPROOT_COST);
    return best == null || cost < best.cost() ? new Move(shard, taker, cost) : best;
  }

  static double costOfTaking(HostLoads scales, int shard, int taker) {
    return excess(scales, taker) + upkeep(scales, shard, taker);
  }

  private static double upkeep(HostLoads scales, int shard, int taker) {
    return RUN_COST * scales.runsAdded(shard, taker)
        + (scales.addsCommit(shard, taker) ? COMMIT_COST : 0);
  }

  private static double excess(HostLoads scales, int host) {
    return scales.load(host) / scales.mean() - 1;
  }
}
