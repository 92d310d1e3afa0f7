package dev.tern.simulator.store;

import dev.tern.core.Limits;
import dev.tern.testkit.world.FaultRates;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Deals the faults that destroy no data, in any number and overlapping, for as long as it rages.
 */
final class StoreNemesis {
  enum Kind {
    KILL,
    POWER_LOSS,
    REGION_POWER_LOSS,
    CRASH_IN_A_WRITE,
    GRACEFUL_RESTART,
    PAUSE,
    ISOLATION,
    ONE_WAY_CUT,
    SLOW_DISK
  }

  private static final int LONGEST_FAULT_MS = 3_000;

  private final StoreCluster cluster;
  private final World world;
  private final List<SimLinks.Cut> cuts = new ArrayList<>();

  /** Rises when a storm begins or ends, which stops the faults of the one before. */
  private int storm;

  StoreNemesis(StoreCluster cluster) {
    this.cluster = cluster;
    world = cluster.world;
  }

  /** Begins a storm with some of the kinds of fault, at some rate. */
  void rage() {
    List<Kind> kinds = Stream.of(Kind.values()).filter(_ -> world.chance(0.5)).toList();
    cluster.links.setMishaps(cluster.shape.mishaps());
    storm++;
    cluster.onDelicateStep = world.chance(0.5) ? this::ambush : _ -> {};
    if (cluster.purgesInStorms && world.chance(0.3)) {
      purgeLater(storm, 0);
    }
    if (!kinds.isEmpty()) {
      dealLater(storm, kinds, world.random().nextInt(400, 4_000));
    }
  }

  /** Deals no more faults and heals the cuts. What is down or paused comes back by itself. */
  void calm() {
    storm++;
    cluster.links.setMishaps(FaultRates.NONE);
    cluster.onDelicateStep = _ -> {};
    cuts.forEach(cluster.links::remove);
    cuts.clear();
    cluster.everyone().forEach(StoreMachine::calmDisk);
  }

  /** Cuts a machine off, until the cut is removed or the storm is calmed. */
  SimLinks.Cut isolate(StoreMachine machine) {
    String name = machine.self.name();
    world.trace(() -> name + " is cut off");
    return cut((from, to) -> from.name().equals(name) != to.name().equals(name));
  }

  private SimLinks.Cut cut(SimLinks.Cut cut) {
    cuts.add(cut);
    cluster.links.add(cut);
    return cut;
  }

  /** As erasures do, which have replicas take snapshots and drop their logs at any time. */
  private void purgeLater(int during, int round) {
    world.after(
        200 * World.MS,
        () -> {
          if (storm == during) {
            int shard = round / 10 * 101 % Limits.SHARDS;
            cluster
                .everyone()
                .forEach(
                    it ->
                        it.ask(
                            node -> {
                              var _ = node.purge(shard, 0, false);
                            }));
            purgeLater(during, round + 1);
          }
        });
  }

  private void dealLater(int during, List<Kind> kinds, int longestGapMs) {
    world.after(
        world.random().nextLong(longestGapMs * World.MS),
        () -> {
          if (storm == during) {
            deal(cluster.any(kinds), cluster.any(cluster.everyone()));
            dealLater(during, kinds, longestGapMs);
          }
        });
  }

  /**
   * A change of members is over in milliseconds, so faults at random times hardly ever meet one.
   */
  private void ambush(StoreMachine stepping) {
    int during = storm;
    if (world.chance(0.4)) {
      world.after(
          world.random().nextLong(4 * World.MS),
          () -> {
            if (storm == during) {
              world.count("store: a fault just after a delicate step");
              deal(
                  cluster.any(List.of(Kind.POWER_LOSS, Kind.REGION_POWER_LOSS, Kind.ISOLATION)),
                  world.chance(0.5) ? stepping : cluster.any(cluster.machines));
            }
          });
    }
  }

  void deal(Kind kind, StoreMachine victim) {
    int ms = world.random().nextInt(LONGEST_FAULT_MS);
    world.count("store fault: " + kind);
    world.trace(() -> "FAULT " + kind + " of " + victim + " for " + ms + " ms");
    switch (kind) {
      case KILL -> victim.crash(false, ms);
      case POWER_LOSS -> victim.crash(true, ms);
      case REGION_POWER_LOSS ->
          cluster.machines.forEach(it -> it.crash(true, world.random().nextInt(LONGEST_FAULT_MS)));
      case CRASH_IN_A_WRITE ->
          victim.crashAtChange(world.random().nextInt(1, 80), world.chance(0.7), ms);
      case GRACEFUL_RESTART -> victim.restartGracefully();
      case PAUSE -> victim.pause(ms);
      case ISOLATION -> healAfter(ms, isolate(victim));
      case ONE_WAY_CUT -> {
        String one = victim.self.name();
        String other = cluster.any(cluster.everyone()).self.name();
        healAfter(ms, cut((from, to) -> from.name().equals(one) && to.name().equals(other)));
      }
      case SLOW_DISK -> {
        victim.diskNanos = world.random().nextInt(20, 600) * World.MS;
        world.after(2L * ms * World.MS, victim::calmDisk);
      }
    }
  }

  private void healAfter(int ms, SimLinks.Cut cut) {
    world.after(ms * World.MS, () -> cluster.links.remove(cut));
  }
}
