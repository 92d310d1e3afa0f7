package dev.tern.core.cluster;

import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each node's shards on as few of its loops as they need, since each loop with a shard pays
 * for a commit in every beat. A loop <em>spills</em> shards to another of its node when it is full,
 * or has a hot shard, and two are <em>gathered</em> into one when they have long had little to do.
 * No shard leaves its node, so none goes cold. See journal/spare-loops.md.
 */
final class LoopPacking {
  private static final Logger LOG = LoggerFactory.getLogger(LoopPacking.class);

  private static final int FULL_PERCENT = 60;

  /** A loop this busy may have any amount of work waiting, so it spills to all that are idle. */
  private static final int SATURATED_PERCENT = 90;

  /** In percent above full, summed over rounds: 2 s of no rest at all, or 8 s at 70%. */
  private static final int PATIENCE = 160;

  /** Of two loops together. One does their work in about four fifths of their time. */
  private static final int SPARSE_PERCENT = 50;

  /** How long that must last. It doubles whenever the node has to spill again soon after. */
  private static final long SPARSE_MS = 15_000;

  private static final long LONGEST_SPARSE_MS = 960_000;

  /** Nothing waits for it, and copying many shards' idle actors at once would make calls late. */
  private static final int ROUNDS_TO_GATHER = 32;

  /** A node that does less has too few calls for that to matter. */
  private static final int QUIET_PER_S = 50;

  private record Move(int shard, Address from, Address to) {}

  private final Function<Address, HostCondition> conditions;
  private Map<Address, Node> nodes = new HashMap<>();

  LoopPacking(Function<Address, HostCondition> conditions) {
    this.conditions = conditions;
  }

  /** Makes one round's moves, and returns whether any were due. */
  boolean step(AssignmentDraft layout, WorkingLoops loops, HostLoads scales, long nowMs) {
    Map<Address, Share> shares = new HashMap<>();
    loops.standIns().keySet().forEach(it -> shares.put(it, new Share(it, conditions.apply(it))));
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      if (shares.get(layout.owner(shard)) instanceof Share share) {
        share.add(layout, scales, shard);
      }
    }
    Map<Address, Node> present = new HashMap<>();
    boolean due = false;
    for (List<Address> hosts : loops.nodes()) {
      Address process = Member.processOf(hosts.getFirst());
      Node node = nodes.getOrDefault(process, new Node(nowMs));
      List<Share> own = hosts.stream().map(shares::get).toList();
      // A slow node is to be left, and its loops seem busier than their work makes them.
      if (own.size() > 1 && own.getFirst().condition.speed() != SlowNodes.State.SLOW) {
        present.put(process, node);
        due |= node.step(layout, scales, own, nowMs);
      }
    }
    nodes = present;
    return due;
  }

  /** What one loop owns, as a round begins. */
  private static final class Share {
    final Address host;
    final HostCondition condition;
    final List<Integer> shards = new ArrayList<>();
    double load;
    double workPerS;
    int heaviest = -1;
    boolean hasHot;
    boolean hasBusy;

    /** Whether any of its shards is at home on this node. */
    boolean settled;

    Share(Address host, HostCondition condition) {
      this.host = host;
      this.condition = condition;
    }

    void add(AssignmentDraft layout, HostLoads scales, int shard) {
      shards.add(shard);
      load += scales.weight(shard);
      workPerS += scales.workPerS(shard);
      heaviest = heaviest < 0 || scales.weight(shard) > scales.weight(heaviest) ? shard : heaviest;
      hasHot |= scales.pinned(shard) || scales.hot(shard);
      hasBusy |= scales.busy(shard);
      settled |= layout.home(shard) instanceof Address home && Member.sameProcess(home, host);
    }

    int busyPercent() {
      return condition.busyPercent();
    }
  }

  private static final class Node {
    private final Queue<Move> plan = new ArrayDeque<>();
    private final Map<Address, Integer> overwork = new HashMap<>();
    private boolean gathering;
    private int mostMovesARound;
    private long sparseSinceMs;
    private long leastSparseMs = SPARSE_MS;
    private long gatheredAtMs = MembershipTimeouts.NEVER;

    Node(long nowMs) {
      sparseSinceMs = nowMs;
    }

    boolean step(AssignmentDraft layout, HostLoads scales, List<Share> loops, long nowMs) {
      plan.removeIf(
          move ->
              !move.from().equals(layout.owner(move.shard()))
                  || loops.stream().noneMatch(it -> it.host.equals(move.to())));
      if (gathering
          && loops.stream().anyMatch(it -> !it.hasHot && it.busyPercent() >= FULL_PERCENT)) {
        plan.clear();
      }
      if (plan.isEmpty()) {
        gathering = false;
        loops.forEach(loop -> spillIfDue(scales, loop, loops, nowMs));
      }
      if (plan.isEmpty()) {
        gatherIfDue(layout, loops, nowMs);
      }
      if (plan.isEmpty()) {
        return false;
      }
      overwork.clear();
      sparseSinceMs = nowMs;
      carryOut(layout, scales, loops);
      return true;
    }

    private void spillIfDue(HostLoads scales, Share giver, List<Share> loops, long nowMs) {
      int excess = overwork.getOrDefault(giver.host, 0) + giver.busyPercent() - FULL_PERCENT;
      overwork.put(giver.host, Math.clamp(excess, 0, PATIENCE));
      boolean clears = giver.hasHot && giver.condition.pressed();
      if (!plan.isEmpty() || (!clears && excess < PATIENCE)) {
        return;
      }
      List<Share> takers =
          loops.stream()
              .filter(it -> it != giver && !it.hasHot)
              .filter(it -> 2 * it.busyPercent() <= Math.max(FULL_PERCENT, giver.busyPercent()))
              .sorted(Comparator.comparingDouble(it -> it.load))
              .limit(!clears && giver.busyPercent() >= SATURATED_PERCENT ? loops.size() : 1)
              .toList();
      double total = giver.load + takers.stream().mapToDouble(it -> it.load).sum();
      spill(scales, giver, takers, clears ? Double.POSITIVE_INFINITY : total / (takers.size() + 1));
      if (!plan.isEmpty()) {
        LOG.info(
            "{} is {}% busy, and spills {} shards to other loops of its node",
            giver.host, giver.busyPercent(), plan.size());
        mostMovesARound = plan.size();
        boolean soon = nowMs - gatheredAtMs < 4 * leastSparseMs;
        leastSparseMs = soon ? Math.min(2 * leastSparseMs, LONGEST_SPARSE_MS) : SPARSE_MS;
      }
    }

    /** Gives each taker one stretch, from the end of the giver's shards. */
    private void spill(HostLoads scales, Share giver, List<Share> takers, double level) {
      Queue<Integer> movable = new ArrayDeque<>(giver.shards.reversed());
      movable.removeIf(it -> it == giver.heaviest && giver.hasBusy);
      for (Share taker : takers) {
        double load = taker.load;
        while (!movable.isEmpty() && load + scales.weight(movable.element()) / 2 < level) {
          load += scales.weight(movable.element());
          plan.add(new Move(movable.remove(), giver.host, taker.host));
        }
      }
    }

    private void gatherIfDue(AssignmentDraft layout, List<Share> loops, long nowMs) {
      List<Share> lightest =
          loops.stream()
              .filter(it -> it.settled && !it.hasHot && !it.hasBusy)
              .sorted(Comparator.comparingDouble(it -> it.load))
              .limit(2)
              .toList();
      if (lightest.size() < 2
          || lightest.stream().mapToInt(Share::busyPercent).sum() >= SPARSE_PERCENT) {
        sparseSinceMs = nowMs;
      } else if (nowMs - sparseSinceMs >= leastSparseMs) {
        gathering = true;
        gatheredAtMs = nowMs;
        boolean quiet = loops.stream().mapToDouble(it -> it.workPerS).sum() < QUIET_PER_S;
        mostMovesARound =
            Math.ceilDiv(lightest.getFirst().shards.size(), quiet ? 1 : ROUNDS_TO_GATHER);
        Share giver = lightest.getFirst();
        Address taker = lightest.getLast().host;
        LOG.info("{} has little to do, and gives its shards to {}", giver.host, taker);
        giver.shards.reversed().forEach(shard -> plan.add(new Move(shard, giver.host, taker)));
        for (int shard = 0; shard < Limits.SHARDS; shard++) {
          if (giver.host.equals(layout.home(shard)) && !giver.host.equals(layout.owner(shard))) {
            layout.setHome(shard, taker);
          }
        }
      }
    }

    /** A node's loops share their compiled code, so each may gain at the pace of the busiest. */
    private void carryOut(AssignmentDraft layout, HostLoads scales, List<Share> loops) {
      double mostPerS = loops.stream().mapToDouble(it -> it.workPerS).max().orElse(0);
      for (Share taker : loops) {
        double leftPerS = taker.condition.headroom().nextPerS(mostPerS);
        for (Move move :
            plan.stream()
                .filter(it -> it.to().equals(taker.host))
                .limit(mostMovesARound)
                .toList()) {
          if (leftPerS <= 0) {
            break;
          }
          leftPerS -= scales.workPerS(move.shard());
          layout.setOwner(move.shard(), move.to());
          if (layout.home(move.shard()) instanceof Address home
              && Member.sameProcess(home, move.to())) {
            layout.setHome(move.shard(), move.to());
          }
        }
      }
    }
  }
}
