package dev.tern.testkit.junit;

import dev.tern.api.Services;
import dev.tern.api.Tern;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.JarsFirst;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Standby;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A whole cluster inside a test: the hosts that ship, on a simulated network and disks. Time stands
 * still except while the test joins a future or calls {@link #advance}. Use it from one thread.
 */
public final class SimulatedTern implements AutoCloseable {
  private static final long HOST_MEMORY_BYTES = 256 << 20;
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** Long enough for regions that are ready to have found each other. */
  private static final Duration SETTLING = Duration.ofSeconds(2);

  /** Time that is not skipped, so that the nodes have heard each other again before work is due. */
  private static final Duration AROUND_A_SKIP = Duration.ofSeconds(5);

  private static final Duration LEAST_SKIP = Duration.ofMinutes(1);

  private final World world;
  private final SimCluster cluster;
  private final ActorExceptions exceptions = new ActorExceptions();
  private final WatchedThread thread = new WatchedThread();
  private final Replays replays = new Replays(exceptions);
  private final Map<String, SimulatedClient> clients = new LinkedHashMap<>();
  private final List<SimLinks.Cut> cuts = new ArrayList<>();
  private boolean running;
  private long pausedUntilMs;
  private long upgrades;

  /** Starts a cluster that hosts every actor on the class path. */
  public SimulatedTern(List<String> regions, int nodes, long seed) {
    this(regions, nodes, seed, actorsOf(Thread.currentThread().getContextClassLoader()));
  }

  /** Starts a cluster that hosts exactly these actors. */
  public SimulatedTern(List<String> regions, int nodes, long seed, List<ActorType<?>> actors) {
    this(regions, nodes, seed, actors, Services.discoveredBy(SimulatedTern.class.getClassLoader()));
  }

  /** Starts a cluster that hosts exactly these actors, with these services or fakes of them. */
  public SimulatedTern(
      List<String> regions, int nodes, long seed, List<ActorType<?>> actors, Services services) {
    if (regions.isEmpty() || nodes < 1) {
      throw new IllegalArgumentException("a cluster needs at least one region of one node");
    }
    world = new World(seed);
    cluster = new SimCluster(world, catalogOf(actors, services), Wiring.DIRECT);
    for (String name : regions) {
      SimRegion region = cluster.start(new RegionShape(name, nodes, 1, 1, HOST_MEMORY_BYTES));
      clients.put(name, new SimulatedClient(this, region.connect(CallerSettings.defaults())));
    }
    settle();
  }

  /**
   * Starts a cluster on the actors and services of a jar or a folder, to try an {@link #upgrade}.
   */
  public static SimulatedTern ofEarlierBuild(
      Path build, List<String> regions, int nodes, long seed) {
    ClassLoader loader = new JarsFirst(List.of(build), SimulatedTern.class.getClassLoader());
    List<ActorType<?>> actors = actorsOf(loader);
    if (actors.isEmpty()) {
      throw new IllegalArgumentException(
          "there are no actors in " + build.toAbsolutePath() + "; check the path");
    }
    return new SimulatedTern(regions, nodes, seed, actors, Services.discoveredBy(loader));
  }

  /** Deploys every actor on the class path. */
  public void upgrade() {
    ClassLoader loader = Thread.currentThread().getContextClassLoader();
    upgrade(actorsOf(loader), Services.discoveredBy(loader));
  }

  /** Restarts one node after another on these actors. It fails if a node refuses the build. */
  public void upgrade(List<ActorType<?>> actors, Services services) {
    cluster.deploy(catalogOf(actors, services), ++upgrades);
    for (SimNode node : List.copyOf(cluster.nodes())) {
      node.stop();
      require(() -> !node.process().alive(), node.name() + " has not stopped");
      node.start();
      require(() -> node.ready() || !node.refusal().isEmpty(), node.name() + " is not ready");
      if (!node.refusal().isEmpty()) {
        throw new AssertionError(node.name() + " refuses the build. " + node.refusal());
      }
    }
    advance(SETTLING);
  }

  private static List<ActorType<?>> actorsOf(ClassLoader loader) {
    return ServiceLoader.load(ActorType.class, loader).stream()
        .<ActorType<?>>map(ServiceLoader.Provider::get)
        .toList();
  }

  private Catalog catalogOf(List<ActorType<?>> actors, Services services) {
    return new Catalog(actors.stream().map(replays::recording).toList(), List.of(), services);
  }

  /** A client in a region. Joining one of its futures runs the cluster until that is done. */
  public Tern in(String region) {
    return client(region);
  }

  /**
   * Lets virtual time pass, and skips those stretches of it in which no actor has anything to do.
   */
  public void advance(Duration time) {
    long endMs = world.millis() + time.toMillis();
    while (endMs - world.millis() > LEAST_SKIP.toMillis()) {
      run(() -> false, AROUND_A_SKIP);
      long idleMs =
          cuts.isEmpty() && world.millis() > pausedUntilMs
              ? Math.min(cluster.idleForMs(), endMs - world.millis())
              : 0;
      if (idleMs > LEAST_SKIP.toMillis()) {
        world.leapMs(idleMs - AROUND_A_SKIP.toMillis());
      }
    }
    run(() -> false, Duration.ofMillis(endMs - world.millis()));
  }

  /** Runs the cluster until any future is done, such as one from {@code allOf}, and joins it. */
  public <T> T await(CompletableFuture<T> future) {
    runUntilDone(future);
    try {
      return future.join();
    } catch (CompletionException e) {
      throw explain(e);
    }
  }

  /** How many steps the simulation has taken. */
  long turns() {
    return world.turns();
  }

  /** How much virtual time has passed. */
  public Duration elapsed() {
    return Duration.ofNanos(world.nanos());
  }

  /**
   * Gives each region a standby, as calls that are marked {@link dev.tern.api.Survives} need, and
   * waits until all are ready.
   */
  public void startStandbys() {
    if (clients.size() < 2) {
      throw new IllegalStateException("a standby lies in another region; name two regions or more");
    }
    if (!standbysReady()) {
      cluster.allowStandbys(false);
      cluster.directory().install(cluster.directory().topology().withStandbys(true));
      require(this::standbysReady, "the standbys are not ready");
      advance(SETTLING);
    }
  }

  private boolean standbysReady() {
    return cluster.directory().topology().regions().stream()
        .allMatch(it -> it.standby().phase() == Standby.Phase.READY);
  }

  /** Silently drops all traffic between a region and the others. */
  public void cutOff(String region) {
    cut(region, other -> !other.equals(region));
  }

  /** Silently drops all traffic between two regions. */
  public void cut(String region, String other) {
    cut(region, client(other).region().name()::equals);
  }

  /** Ends every cut, and waits until the regions hear each other again. */
  public void heal() {
    cuts.forEach(cluster.links()::remove);
    cuts.clear();
    advance(SETTLING);
  }

  /** Kills a node, such as {@code "virginia-1"}, or every node of a region. */
  public void crash(String nodeOrRegion) {
    nodes(nodeOrRegion).forEach(SimNode::crash);
  }

  /** Starts a crashed node, or those of a region, and waits until they serve. */
  public void restart(String nodeOrRegion) {
    List<SimNode> nodes = nodes(nodeOrRegion);
    nodes.forEach(SimNode::start);
    require(() -> nodes.stream().allMatch(SimNode::ready), nodeOrRegion + " is not ready");
    advance(SETTLING);
  }

  /** Freezes a node, or those of a region, as a long collection would. It returns at once. */
  public void pause(String nodeOrRegion, Duration time) {
    nodes(nodeOrRegion).forEach(node -> node.process().pause(time.toMillis()));
    pausedUntilMs = Math.max(pausedUntilMs, world.millis() + time.toMillis());
  }

  /** Runs the updates again, and fails if one comes out differently. */
  @Override
  public void close() {
    if (!thread.isStuck() && !exceptions.failed()) {
      replays.check();
    }
  }

  <T extends Throwable> T explain(T failure) {
    return exceptions.explain(failure);
  }

  void runUntilDone(CompletableFuture<?> future) {
    require(
        future::isDone,
        cuts.isEmpty()
            ? "the future is not done"
            : "the future is not done; a confirmation cannot cross a cut, so heal() first or call tentatively()");
  }

  boolean run(BooleanSupplier done, Duration limit) {
    if (done.getAsBoolean()) {
      return true;
    }
    if (running) {
      throw new IllegalStateException(
          "this would block an event loop; chain the future instead of joining it");
    }
    running = true;
    try {
      boolean reached =
          thread.run(
              condition -> world.runUntil(condition, limit.toMillis()),
              () -> exceptions.failed() || done.getAsBoolean());
      exceptions.requireNoFailure();
      return reached;
    } finally {
      running = false;
    }
  }

  private void settle() {
    if (!cluster.awaitReady(PATIENCE.toMillis())) {
      throw new AssertionError("the simulated cluster did not start");
    }
    advance(SETTLING);
  }

  private void require(BooleanSupplier condition, String otherwise) {
    if (!run(condition, PATIENCE)) {
      throw new AssertionError("after a minute of virtual time, " + otherwise);
    }
  }

  private void cut(String region, Predicate<String> others) {
    String name = client(region).region().name();
    SimLinks.Cut cut =
        (from, to) ->
            (from.region().equals(name) && others.test(to.region()))
                || (to.region().equals(name) && others.test(from.region()));
    cuts.add(cut);
    cluster.links().add(cut);
  }

  private SimulatedClient client(String region) {
    SimulatedClient client = clients.get(region);
    if (client == null) {
      throw new IllegalArgumentException(
          "there is no region '" + region + "'; the regions are " + clients.keySet());
    }
    return client;
  }

  private List<SimNode> nodes(String nodeOrRegion) {
    List<SimNode> nodes =
        cluster.nodes().stream()
            .filter(
                node -> Stream.of(node.name(), node.region().name()).anyMatch(nodeOrRegion::equals))
            .toList();
    if (nodes.isEmpty()) {
      throw new IllegalArgumentException(
          "there is no node or region '%s'; the nodes are %s"
              .formatted(nodeOrRegion, cluster.nodes().stream().map(SimNode::name).toList()));
    }
    return nodes;
  }
}
