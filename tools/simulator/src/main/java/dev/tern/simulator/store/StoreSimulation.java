package dev.tern.simulator.store;

import dev.tern.testkit.simulation.SeedReport;
import dev.tern.testkit.world.World;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One seed of the store: a region is founded, goes through a few episodes, and is judged. */
public final class StoreSimulation {
  private static final int MAX_EPISODES = 8;

  private StoreSimulation() {}

  /** A trace, if there is one, gets a line for each message, fault, answer and line of the log. */
  public static SeedReport run(long seed, @Nullable Consumer<String> trace) {
    World world = new World(seed);
    world.traceTo(trace);
    return run(seed, world, StoreSeedPlan.draw(world.random()), StoreSimulation::play);
  }

  /** Runs a script in place of the seed's episodes, and then makes the same checks. */
  static SeedReport run(
      long seed, World world, StoreSeedPlan shape, Consumer<StoreCluster> script) {
    Throwable failure = null;
    try (StoreLog log = new StoreLog(world)) {
      StoreCluster cluster = new StoreCluster(world, log, shape);
      world.trace(cluster.shape::toString);
      try {
        script.accept(cluster);
      } finally {
        // A wrong answer matters more than whatever it led to.
        judge(cluster.history);
      }
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      failure = e;
    }
    Map<String, Long> counters = new TreeMap<>(world.counters());
    StoreLog.BRANCHES.values().forEach(branch -> counters.putIfAbsent(branch, 0L));
    return new SeedReport(seed, failure, world.digest(), world.millis(), world.turns(), counters);
  }

  private static void play(StoreCluster cluster) {
    cluster.purgesInStorms = true;
    StoreEpisodes episodes = new StoreEpisodes(cluster);
    episodes.begin();
    for (int left = cluster.world.random().nextInt(MAX_EPISODES) + 1; left > 0; left--) {
      episodes.play(cluster.any(List.of(StoreEpisodes.Episode.values())));
      if (episodes.operator.gaveUp()) {
        return;
      }
    }
    if (cluster.world.chance(0.15)) {
      episodes.spoilAll();
    }
  }

  private static void judge(StoreHistory history) {
    for (StoreInvariant invariant : StoreInvariant.all()) {
      history.timelines().forEach(invariant::check);
    }
  }
}
