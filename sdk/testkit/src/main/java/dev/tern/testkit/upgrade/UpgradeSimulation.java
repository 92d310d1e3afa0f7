package dev.tern.testkit.upgrade;

import dev.tern.api.Instances;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.simulation.SeedReport;
import dev.tern.testkit.world.FaultRates;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One seed's run. While vaults earn and move, nodes restart on builds drawn at random, and regions
 * are cut off. No gold may be lost, and under the last build that was admitted every vault must
 * work.
 */
public final class UpgradeSimulation {
  private static final List<Catalog> BUILDS =
      Stream.of(
              FirstVaultType.INSTANCE,
              CountingVaultType.INSTANCE,
              NamingVaultType.INSTANCE,
              CarelessVaultType.INSTANCE)
          .map(VaultType::buildOf)
          .toList();
  private static final List<String> REGIONS = List.of("virginia", "frankfurt", "tokyo");
  private static final FaultRates MISHAPS =
      new FaultRates(0.01, 0.01, 0.002, 0.002, 0.03, 0.03, 0.03);
  private static final long THIN_BYTES_A_MS = 8;
  private static final long THIN_FOR_MS = 8000;
  private static final long STEP_MS = 50;
  private static final long PATIENCE_MS = 60_000;

  private final World world;
  private final SimCluster cluster;
  private final List<SimClient> clients = new ArrayList<>();
  private final List<VaultAccount> vaults = new ArrayList<>();

  /** What each node was last started on, and what it was last seen to serve with. */
  private final Map<String, Catalog> startedOn = new HashMap<>();

  private final Map<String, Catalog> servedWith = new HashMap<>();

  private UpgradeSimulation(long seed) {
    this.world = new World(seed);
    this.cluster = new SimCluster(world, BUILDS.getFirst(), Wiring.DIRECT);
  }

  public static SeedReport run(long seed, @Nullable Consumer<String> trace) {
    UpgradeSimulation run = new UpgradeSimulation(seed);
    World world = run.world;
    world.traceTo(trace);
    Throwable failure = null;
    try {
      run.boot();
      run.storm();
      run.settle();
    } catch (RuntimeException | AssertionError e) {
      failure = e;
    }
    Map<String, Long> counters = new TreeMap<>(world.counters());
    return new SeedReport(seed, failure, world.digest(), world.millis(), world.turns(), counters);
  }

  private void boot() {
    for (String name : REGIONS.subList(0, world.random().nextInt(1, REGIONS.size() + 1))) {
      RegionShape shape =
          new RegionShape(
              name, world.random().nextInt(1, 4), world.random().nextInt(1, 3), 1, 1 << 20);
      clients.add(cluster.start(shape).connect(CallerSettings.defaults()));
    }
    cluster.nodes().forEach(node -> startedOn.put(node.name(), BUILDS.getFirst()));
    for (int i = 0; i < 8; i++) {
      vaults.add(new VaultAccount(cluster, Instances.values()[i % 2], "vault-" + i));
    }
    await("the cluster to start", () -> cluster.nodes().stream().allMatch(SimNode::ready));
  }

  private void storm() {
    cluster.links().setMishaps(world.chance(0.5) ? MISHAPS : FaultRates.NONE);
    if (cluster.links().mishaps().equals(MISHAPS)) {
      cluster.links().narrowTo(THIN_BYTES_A_MS, THIN_FOR_MS);
    }
    double restarts = world.random().nextDouble(0.01, 0.06);
    for (long leftMs = world.random().nextLong(8000, 20_000); leftMs > 0; leftMs -= STEP_MS) {
      cluster.nodes().forEach(this::tend);
      if (world.chance(0.05)) {
        any(vaults).spoil(any(clients), () -> world.count("upgrade: unreadable state rejected"));
      } else {
        any(vaults).earn(any(clients), world.chance(0.3), _ -> {});
      }
      // Two at once, so that their builds race.
      for (boolean more = world.chance(restarts); more; more = world.chance(0.4)) {
        redeploy(any(cluster.nodes()));
      }
      if (world.chance(0.005)) {
        cutOff(any(cluster.regions()));
      }
      world.runForMs(STEP_MS);
    }
    cluster.links().setMishaps(FaultRates.NONE);
  }

  /** As an operator would, puts a node that was refused back on the build that it served with. */
  private void tend(SimNode node) {
    Catalog build = startedOn.get(node.name());
    if (node.ready()) {
      servedWith.put(node.name(), build);
      if (!cluster.directory().topology().schemas().includes(build.schema())) {
        throw new Violation(
            "SchemaIsRecorded", node.name() + " serves a build that is not recorded");
      }
    } else if (!node.process().alive() && !node.refusal().isEmpty()) {
      world.count(
          "upgrade: refused "
              + switch (BUILDS.indexOf(build)) {
                case 0 -> "going back";
                case 1, 2 -> "a rival build";
                default -> "a careless build";
              });
      start(node, servedWith.getOrDefault(node.name(), any(BUILDS)));
      servedWith.remove(node.name());
    } else if (node.process().alive()
        && node.status().problem() instanceof String problem
        && problem.contains("new schema")) {
      world.count("upgrade: a new schema awaited the directory");
    }
  }

  private void redeploy(SimNode node) {
    node.crash();
    if (world.chance(0.2)) {
      node.forgetBuild();
    }
    start(node, any(BUILDS));
  }

  private void start(SimNode node, Catalog build) {
    world.trace(() -> "FAULT " + node.name() + " starts on build " + BUILDS.indexOf(build));
    startedOn.put(node.name(), build);
    cluster.deploy(build);
    node.start();
  }

  private void cutOff(SimRegion region) {
    SimLinks.Cut cut =
        (from, to) -> from.region().equals(region.name()) != to.region().equals(region.name());
    world.trace(() -> "FAULT " + region.name() + " is cut off");
    cluster.links().add(cut);
    world.after(world.random().nextLong(1000, 6000) * World.MS, () -> cluster.links().remove(cut));
  }

  private void settle() {
    world.trace(() -> "PHASE settle");
    world.runForMs(10_000);
    vaults.forEach(VaultAccount::check);
    Catalog last =
        BUILDS.stream()
            .filter(it -> it.schema().equals(cluster.directory().topology().schemas().latest()))
            .findFirst()
            .orElseThrow();
    for (SimNode node : cluster.nodes()) {
      node.crash();
      start(node, last);
    }
    await("the last build to serve", () -> cluster.nodes().stream().allMatch(SimNode::ready));
    for (VaultAccount vault : vaults) {
      List<Long> balances = new ArrayList<>();
      await(
          vault + " to work",
          () -> {
            vault.earn(any(clients), false, balances::add);
            return world.runUntil(() -> !balances.isEmpty(), 2000);
          });
      vault.check();
    }
    if (cluster.count(HostStats.Event.SHARD_CRASHED) > 0) {
      throw new Violation("NoAlarms", "a shard crashed; its host's log has the details");
    }
  }

  private void await(String what, BooleanSupplier done) {
    long endMs = world.millis() + PATIENCE_MS;
    while (!done.getAsBoolean()) {
      if (world.millis() >= endMs) {
        throw new Violation("Progress", "a minute without faults was not enough for " + what);
      }
      world.runForMs(STEP_MS);
    }
  }

  private <T> T any(List<T> items) {
    return items.get(world.random().nextInt(items.size()));
  }
}
