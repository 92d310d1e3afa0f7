package dev.tern.simulator.standby;

import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.schema.Catalog;
import dev.tern.core.standby.LeftoverLog;
import dev.tern.core.standby.StandbyLink;
import dev.tern.recovery.Leftovers;
import dev.tern.recovery.LostRegions;
import dev.tern.recovery.Promotion;
import dev.tern.recovery.RecoveryClient;
import dev.tern.recovery.RegionFence;
import dev.tern.recovery.StandbySites;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.SimStandbys;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.economy.EconomyWorkload;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A simulated cluster whose regions can have standbys, with its operator's commands. */
final class StandbyCluster {
  static final long PATIENCE_MS = 60_000;

  /** One run of a command, in a process of its own. */
  record Command(SimProcess process, CompletableFuture<Topology> outcome) {}

  final World world;
  final SimCluster cluster;
  final SimStandbys standbys;
  private int commands;

  StandbyCluster(World world, boolean onFromTheStart) {
    this.world = world;
    this.cluster = new SimCluster(world, new Catalog(EconomyWorkload.TYPES), Wiring.DIRECT);
    this.standbys = cluster.allowStandbys(onFromTheStart);
  }

  Topology topology() {
    return cluster.directory().topology();
  }

  Standby planOf(SimRegion site) {
    return site.entry().map(Topology.Region::standby).orElse(Standby.NEVER);
  }

  /** The site of each region that takes part, unless it is destroyed or given up. */
  List<SimRegion> sites() {
    return cluster.regions().stream()
        .filter(it -> it.entry().filter(entry -> entry.standing().gone()).isEmpty())
        .filter(it -> !planOf(it).retires(it.store().siteTerm()))
        .toList();
  }

  /** The site at which a region was founded. */
  SimRegion machinesOf(int id) {
    String name = Objects.requireNonNull(topology().region(id)).name();
    return cluster.everyRegion().stream().filter(it -> it.name().equals(name)).toList().getFirst();
  }

  /** Every site on a region's machines that has not been destroyed, its own first. */
  List<SimRegion> on(String machines) {
    return cluster.regions().stream().filter(it -> it.machines().name().equals(machines)).toList();
  }

  void awaitServing() {
    await(
        () -> sites().stream().flatMap(it -> it.nodes().stream()).allMatch(SimNode::ready),
        "every node to be ready");
  }

  /** Until every region has a ready standby, and names no holder that has gone. */
  void awaitProtected() {
    await(() -> sites().stream().allMatch(this::isProtected), "every standby to be ready");
  }

  private boolean isProtected(SimRegion site) {
    Standby plan = planOf(site);
    return plan.phase() == Standby.Phase.READY
        && plan.successor() == 0
        && isAtHome(plan.region())
        && (plan.spare() == 0 || (plan.hasSpare() && isAtHome(plan.spare())));
  }

  private boolean isAtHome(int id) {
    return topology().region(id) instanceof Topology.Region it && it.runsAtHome();
  }

  void await(BooleanSupplier done, String what) {
    for (long waitedMs = 0; !done.getAsBoolean(); waitedMs += 50) {
      if (waitedMs >= PATIENCE_MS) {
        throw new Violation(
            "Progress", "it took too long for " + what + " in " + topology().regions());
      }
      world.runForMs(50);
    }
  }

  /** The fence of a cluster whose machines can be switched off. */
  CompletableFuture<Void> powerOff(String machines) {
    world.trace(() -> "FAULT the fence powers off " + machines);
    on(machines).forEach(site -> site.nodes().forEach(SimNode::losePower));
    return CompletableFuture.completedFuture(null);
  }

  Command promote(SimRegion beside, String region, @Nullable RegionFence fence) {
    return start(
        beside, (envoy, process) -> Promotion.run(envoy, region, fence, new Sites(process)));
  }

  Command promoteEvenIfAlive(SimRegion beside, String region, RegionFence fence) {
    return start(
        beside,
        (envoy, process) ->
            Promotion.run(
                envoy,
                region,
                fence,
                new Sites(process),
                Promotion.Consent.EVEN_IF_ALIVE,
                Leftovers.NONE));
  }

  Command promoteWithoutConsent(SimRegion beside, String region, RegionFence fence) {
    return start(
        beside,
        (envoy, process) ->
            Promotion.run(
                envoy, region, fence, new Sites(process), Promotion.Consent.NONE, Leftovers.NONE));
  }

  /** Promotes the first of these sites, on one region's machines, with what is left of groups. */
  Command promoteWithDisks(
      SimRegion beside,
      List<SimRegion> doomed,
      IntPredicate isLeft,
      @Nullable RegionFence fence,
      Promotion.Consent consent) {
    Leftovers left = leftOf(doomed, isLeft);
    return start(
        beside,
        (envoy, process) ->
            Promotion.run(
                envoy, doomed.getFirst().name(), fence, new Sites(process), consent, left));
  }

  Leftovers leftOf(List<SimRegion> doomed, IntPredicate isLeft) {
    Map<Integer, IntFunction<List<LeftoverLog>>> logs = new TreeMap<>();
    for (SimRegion site : doomed) {
      if (site.store().siteTerm() == planOf(site).siteTerm()) {
        logs.put(
            site.entry().orElseThrow().id(),
            group ->
                group < site.store().logs().size() && isLeft.test(group)
                    ? List.of(site.store().logs().get(group).asStopped())
                    : List.of());
      }
    }
    return new Leftovers(logs, line -> world.trace(() -> "COMMAND " + line));
  }

  Command lose(SimRegion beside, String region, RegionFence fence) {
    return lose(beside, region, fence, Leftovers.NONE);
  }

  Command lose(SimRegion beside, String region, RegionFence fence, Leftovers left) {
    return start(
        beside,
        (envoy, process) -> LostRegions.declare(envoy, region, fence, new Sites(process), left));
  }

  /** Runs a command to its end, which must be a success. */
  void run(SimRegion beside, Function<RecoveryClient, CompletableFuture<Topology>> command) {
    finish(start(beside, (envoy, _) -> command.apply(envoy)));
  }

  void finish(Command command) {
    await(command.outcome()::isDone, command.process() + " to end");
    command.outcome().join();
  }

  static SimClient clientOf(SimRegion region) {
    return region.clients().isEmpty()
        ? region.connect(CallerSettings.defaults())
        : region.clients().getFirst();
  }

  static SimLinks.Cut cutOff(String machines) {
    return (from, to) -> from.region().equals(machines) != to.region().equals(machines);
  }

  static SimLinks.Cut between(String one, String other) {
    return (from, to) ->
        (from.region().equals(one) && to.region().equals(other))
            || (from.region().equals(other) && to.region().equals(one));
  }

  <T> T any(List<T> all) {
    return all.get(world.random().nextInt(all.size()));
  }

  Command start(
      SimRegion beside, BiFunction<RecoveryClient, SimProcess, CompletableFuture<Topology>> body) {
    return start(beside, (network, _) -> network, body);
  }

  /** The same, on a network that may treat its messages as it likes. */
  Command start(
      SimRegion beside,
      BiFunction<Network, Loop, Network> wiring,
      BiFunction<RecoveryClient, SimProcess, CompletableFuture<Topology>> body) {
    String name = "command-" + ++commands;
    world.trace(() -> "COMMAND " + name + " starts beside " + beside.name());
    SimProcess process =
        new SimProcess(world, beside.machines().name(), name, SimProcess.Role.CLIENT);
    Loop loop = process.newLoop();
    Network network = cluster.internet().bind(process, new Address(beside.name(), name, 0, 0));
    RecoveryClient envoy = new RecoveryClient(loop, wiring.apply(network, loop), beside.seeds());
    return new Command(process, body.apply(envoy, process));
  }

  private final class Sites implements StandbySites {
    private final SimProcess process;

    Sites(SimProcess process) {
      this.process = process;
    }

    @Override
    public StandbyLink link(Topology topology, Topology.Region region) {
      return standbys.link(process, region);
    }

    @Override
    public List<Address> seeds(Topology topology, Topology.Region region) {
      return SimStandbys.seeds(topology, region);
    }
  }
}
