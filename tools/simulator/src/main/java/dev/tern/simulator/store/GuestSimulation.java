package dev.tern.simulator.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.tern.core.Limits;
import dev.tern.core.store.StoppedStore;
import dev.tern.core.store.Store;
import dev.tern.simulator.store.StoreEpisodes.Episode;
import dev.tern.store.raft.StoreNode;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.store.raft.node.ReplicaPurge.PurgeProgress;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.testkit.contract.Batch;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.simulation.SeedReport;
import dev.tern.testkit.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One seed of a guest store: a group is a standby through episodes that spoil one disk at a time,
 * and through erasures. It is then promoted, and each of its disks alone must hold every row.
 */
public final class GuestSimulation {
  private static final int MAX_EPISODES = 5;

  /** No backlog grows so long in a seed, so whatever needs it applied must say so. */
  private static final long UNREACHED_LOG_BYTES = 1 << 23;

  private static final String GROUP = GroupView.nameOf(0);
  private static final List<Episode> EPISODES =
      List.of(
          Episode.STORM,
          Episode.OLD_DISK,
          Episode.EMPTY_DISK,
          Episode.DAMAGED_DISK,
          Episode.FULL_DISK,
          Episode.FAILED_SYNCS_AND_A_POWER_CUT,
          Episode.DISK_FAILS_FOR_GOOD,
          Episode.ADD_NODE,
          Episode.DRAIN_NODE,
          Episode.LOSE_NODE);

  private final StoreCluster cluster;
  private final World world;
  private final StoreEpisodes episodes;
  private final StoreOperator operator;
  private final GuestFeeder feeder;

  private GuestSimulation(StoreCluster cluster) {
    this.cluster = cluster;
    world = cluster.world;
    episodes = new StoreEpisodes(cluster);
    operator = episodes.operator;
    feeder = new GuestFeeder(cluster);
  }

  /** The store's usual clients have the second group. */
  public static SeedReport run(long seed, @Nullable Consumer<String> trace) {
    World world = new World(seed);
    world.traceTo(trace);
    StoreSeedPlan drawn = StoreSeedPlan.draw(world.random());
    StoreSeedPlan shape =
        new StoreSeedPlan(
            StoreCluster.REPLICAS,
            2,
            false,
            List.of(Limits.SHARDS - 1),
            drawn.replaceAfterMs(),
            world.chance(0.2) ? UNREACHED_LOG_BYTES : 1L << world.random().nextInt(13, 17),
            drawn.scrubIntervalMs(),
            drawn.mishaps());
    return StoreSimulation.run(seed, world, shape, it -> new GuestSimulation(it).play());
  }

  private void play() {
    cluster.purgesInStorms = world.chance(0.3);
    episodes.begin();
    operator.require("the standby was not filled", feeder::fill, feeder::isFilled);
    feeder.ship();
    for (int left = world.random().nextInt(MAX_EPISODES) + 1; left > 0; left--) {
      cluster.runMs(0, 8_000);
      if (world.chance(0.2)) {
        erase("secret " + left);
      } else if (world.chance(0.1)) {
        runShortOfRoom();
      } else {
        episodes.play(cluster.any(EPISODES));
      }
    }
    promote();
    purge(0);
    operator.heal();
    List<StoreMachine> members = members();
    cluster.machines.forEach(machine -> machine.halt(world.chance(0.5)));
    members.forEach(this::requireRows);
  }

  /** Any one member's disk stops the whole group, which goes on once that has room. */
  private void runShortOfRoom() {
    CompletableFuture<Void> end = new CompletableFuture<>();
    giveWayUntil(anyMember(), end);
    world.runForMs(1_000);
    long shipped = feeder.shipped();
    cluster.runMs(1_000, 6_000);
    if (feeder.shipped() > shipped) {
      throw new Violation("GuestGivesWay", "the standby grew while a disk was short of room");
    }
    end.complete(null);
    operator.require("the standby did not go on", () -> {}, () -> feeder.shipped() > shipped);
    world.count("guest: a disk was short of room");
  }

  private StoreMachine anyMember() {
    return cluster.any(members());
  }

  /** They are three while the store is whole. A power cut may bring back a former one's files. */
  private List<StoreMachine> members() {
    return cluster.machines.stream().filter(it -> it.health().containsKey(GROUP)).toList();
  }

  private void giveWayUntil(StoreMachine machine, CompletableFuture<Void> end) {
    if (!end.isDone()) {
      machine.ask(StoreNode::giveWay);
      world.after(300 * World.MS, () -> giveWayUntil(machine, end));
    }
  }

  private void erase(String secret) {
    feeder.put("secret", secret);
    cluster.runMs(0, 8_000);
    purge(feeder.erase("secret"));
    world.count("guest: a row was erased");
    for (StoreMachine machine : cluster.machines) {
      // These tables rewrite their own file only now and then.
      machine
          .disk
          .files()
          .forEach(
              (path, bytes) -> {
                if (path.matches(
                        ".*/" + GROUP + "/(log|snapshots|copied|machine/tables.(new|old))/.*")
                    && new String(bytes, ISO_8859_1).contains(secret)) {
                  throw new Violation("Erased", path + " of " + machine + " has an erased row");
                }
              });
    }
  }

  /** As an erasure does, it asks until all have said twice in a row that nothing is left. */
  private void purge(long mark) {
    List<CompletableFuture<PurgeProgress>> answers = new ArrayList<>();
    int[] cleanRounds = {0};
    operator.require(
        "the replicas did not purge their files",
        () -> {
          answers.clear();
          for (StoreMachine machine : cluster.machines) {
            machine.ask(node -> answers.add(node.purge(GuestFeeder.SHARD, mark, true)));
          }
          if (feeder.isPromoted()) {
            feeder.promote(); // The log goes only as it grows.
          }
        },
        () -> {
          boolean clean =
              answers.size() == cluster.machines.size()
                  && answers.stream().allMatch(it -> it.isDone() && it.join().left().isEmpty());
          cleanRounds[0] = clean ? cleanRounds[0] + 1 : 0;
          return cleanRounds[0] == 2;
        });
  }

  /** The replica that has been folding may lose its disk just then. */
  private void promote() {
    cluster.runMs(0, 4_000);
    feeder.stopGrowing();
    operator.require("the standby did not catch up", () -> {}, feeder::hasShippedAll);
    if (world.chance(0.3)) {
      giveWayUntil(anyMember(), new CompletableFuture<>());
    }
    StoreMachine folding = cluster.machines.stream().filter(this::leads).findAny().orElse(null);
    if (folding != null && world.chance(0.5)) {
      world.count("guest: the folding replica lost its disk before the promotion");
      folding.halt(false);
      new DiskFaults(cluster).empty(folding);
      operator.require("the standby was not promoted", feeder::promote, feeder::isPromoted);
      folding.start();
    } else {
      episodes.nemesis.rage();
      world.after(world.random().nextLong(6_000 * World.MS), episodes.nemesis::calm);
      operator.require("the standby was not promoted", feeder::promote, feeder::isPromoted);
    }
    operator.heal();
  }

  private boolean leads(StoreMachine machine) {
    return machine.health().get(GROUP) instanceof ReplicaHealth it
        && it.phase() == ReplicaHealth.Phase.LEADING;
  }

  private void requireRows(StoreMachine machine) {
    try (StoppedStore left = DisksLeft.open(cluster, List.of(machine))) {
      if (!textOf(left.entries(GuestFeeder.SHARD)).equals(textOf(feeder.rows()))) {
        throw new Violation("StandbyHasEveryRow", machine + " has other rows than were shipped");
      }
      world.count("guest: a disk held every row");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<String> textOf(List<Store.Entry> rows) {
    return rows.stream().map(it -> Batch.text(it.key()) + "=" + Batch.text(it.value())).toList();
  }
}
