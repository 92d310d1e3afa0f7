package dev.tern.testkit.simulation;

import dev.tern.core.directory.Topology.Standing;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.history.Disturbance;
import dev.tern.testkit.history.Disturbance.Kind;
import dev.tern.testkit.world.FaultRates;
import dev.tern.testkit.world.SimDirectory;
import dev.tern.testkit.world.SimLinks.Cut;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.SimProcess.Role;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Deals faults, several at a time, for the length of a storm, and notes when each was in force. */
final class Nemesis {
  private static final long RUN_ON_MS = 4000;
  private static final long POLL_MS = 200;

  private final World world;
  private final SimCluster cluster;
  private final SeedPlan shape;
  private final Consumer<SimRegion> onJoin;
  private final List<Disturbance> disturbances = new ArrayList<>();
  private final Map<String, String> heirs = new HashMap<>();
  private final Set<SimNode> down = new HashSet<>();
  private final CrashTrigger trigger;
  private Consumer<SimNode> onStarve = _ -> {};
  private long stormEndsMs;
  private boolean joined;
  private boolean leaving;
  private int unfinished;

  Nemesis(SimCluster cluster, SeedPlan shape, Consumer<SimRegion> onJoin) {
    this.world = cluster.world();
    this.cluster = cluster;
    this.shape = shape;
    this.onJoin = onJoin;
    this.trigger = new CrashTrigger(world);
    cluster.internet().onSend(trigger::sent);
  }

  /** Sets who is told of a node that has just been left short of CPU. */
  void onStarve(Consumer<SimNode> listener) {
    onStarve = listener;
  }

  List<Disturbance> disturbances() {
    return disturbances;
  }

  Map<String, String> heirs() {
    return heirs;
  }

  /** Whether every join and leave has run to its end. */
  boolean finished() {
    return unfinished == 0;
  }

  /** Starts the storm. Each of its faults is undone by its end. */
  void unleash() {
    stormEndsMs = world.millis() + shape.stormMs();
    if (!shape.mishaps().equals(FaultRates.NONE)) {
      cluster.links().setMishaps(shape.mishaps());
      during(Kind.MISHAPS, "", shape.stormMs(), () -> cluster.links().setMishaps(FaultRates.NONE));
      if (shape.stormMs() % 2 == 0) {
        world.count("fault: thin links");
        cluster.links().narrowTo(2L << (shape.stormMs() / 2 % 5), shape.stormMs());
        during(Kind.PARTITION, "", shape.stormMs(), () -> {});
      }
    }
    if (!shape.faults().isEmpty()) {
      dealLater();
    }
  }

  /** Cuts the power to every node at once, and restores it. */
  void blackout() {
    cluster.nodes().forEach(node -> takeDown(node, 500, SimNode::losePower));
  }

  private void dealLater() {
    long gapMs = (long) (world.random().nextExponential() * shape.faultGapMs());
    if (world.millis() + gapMs < stormEndsMs) {
      world.after(gapMs * World.MS, this::deal);
    }
  }

  private void deal() {
    SimFault fault = pick(List.copyOf(shape.faults()));
    for (int i = fault.strikesOneNode() ? shape.magnitude() : 1; i > 0; i--) {
      strike(fault);
    }
    dealLater();
  }

  private void strike(SimFault fault) {
    SimRegion region = pick(cluster.regions());
    SimRegion other = pick(cluster.regions());
    SimNode node = pick(region.nodes());
    long ms =
        Math.min(
            Math.max(0, stormEndsMs - world.millis()),
            (long) Math.pow(10, world.random().nextDouble(1.7, 3.9)));
    world.count("fault: " + fault);
    world.trace(
        () ->
            "FAULT "
                + fault
                + " of "
                + node.name()
                + " or its region (other: "
                + other.name()
                + ") for "
                + ms
                + " ms");
    Predicate<SimProcess> isNode = it -> it.name().equals(node.name());
    switch (fault) {
      case CRASH -> takeDown(node, ms, SimNode::crash);
      case POWER_LOSS -> takeDown(node, ms, SimNode::losePower);
      case REGION_POWER_LOSS -> region.nodes().forEach(it -> takeDown(it, ms, SimNode::losePower));
      case CRASH_AFTER_SEND -> trigger.arm(sender -> crashSender(sender, ms));
      case RESTART -> takeDown(node, ms, SimNode::stop);
      case PAUSE -> {
        node.process().pause(ms);
        during(Kind.NODE, node.name(), ms, () -> {});
      }
      case STARVE -> {
        node.process().starve(ms, (long) Math.pow(10, world.random().nextDouble(5, 7.5)));
        onStarve.accept(node);
        during(Kind.NODE, node.name(), ms, () -> {});
      }
      case CLOCK_STEP ->
          node.process().stepWallClock(world.random().nextLong(-3_600_000, 3_600_000));
      case ISOLATE ->
          cut(Kind.NODE, node.name(), ms, between(isNode, it -> it.role() != Role.CLIENT));
      case LOSE_PEERS ->
          cut(Kind.NODE, node.name(), ms, between(isNode, it -> it.role() == Role.NODE));
      case STRAND ->
          strand(List.of(node), pick(region.clients()).process(), world.random().nextBoolean(), ms);
      case LOSE_STORE ->
          cut(Kind.NODE, node.name(), ms, between(isNode, it -> it.role() == Role.STORE));
      case CUT_NODES -> {
        String target = pick(other.nodes()).name();
        during(Kind.NODE, target, ms, () -> {});
        cut(
            Kind.NODE,
            node.name(),
            ms,
            (from, to) -> isNode.test(from) && to.name().equals(target));
      }
      case SLOW_STORE -> {
        long slowMs = 10L << world.random().nextInt(9);
        region.store().slowDown(slowMs);
        during(Kind.STORE, region.name(), ms, () -> region.store().slowDown(-slowMs));
      }
      case ABSENT_STORE -> {
        cut(
            Kind.STORE,
            region.name(),
            ms,
            between(it -> it == region.store().process(), _ -> true));
        if (ms % 2 == 0) {
          world.after(ms * World.MS, region.store()::coldStart);
        }
      }
      case CUT_OFF_REGION -> cutOff(region, ms);
      case CUT_REGIONS ->
          cut(Kind.PARTITION, "", ms, between(in(region), in(other).and(in(region).negate())));
      case CUT_ONE_WAY ->
          cut(
              Kind.PARTITION,
              "",
              ms,
              (from, to) -> region != other && in(region).test(from) && in(other).test(to));
      case FLAP -> flap(between(in(region), in(region).negate()), ms);
      case JOIN -> join();
      case LEAVE -> leave(region, other);
      case MISS_ASSIGNMENTS -> missAssignments(node, pick(region.nodes()));
      case DIRECTORY_GOES_BACK -> takeDirectoryBack();
    }
  }

  /** It keeps its topologies, by which the run itself tells which regions there are. */
  private void takeDirectoryBack() {
    long backNanos = (long) Math.pow(10, world.random().nextDouble(8, 10.5));
    SimDirectory directory = cluster.directory();
    directory.goBackTo(Math.max(directory.topologyChangedNanos(), world.nanos() - backNanos));
    noteUntilChecked();
  }

  private void noteUntilChecked() {
    if (cluster.directory().check().unfinished()) {
      during(Kind.DIRECTORY, "", POLL_MS, this::noteUntilChecked);
    }
  }

  void cutOff(SimRegion region, long ms) {
    cut(Kind.PARTITION, "", ms, between(in(region), in(region).negate()));
  }

  void takeDown(SimNode node, long ms, Consumer<SimNode> how) {
    if (down.add(node)) {
      how.accept(node);
      Runnable restart =
          () -> {
            node.crash();
            node.start();
            down.remove(node);
          };
      during(Kind.NODE, node.name(), ms, restart);
    }
  }

  private void crashSender(SimProcess sender, long ms) {
    long leftMs = stormEndsMs - world.millis();
    for (SimNode node : cluster.nodes()) {
      if (node.process() == sender && leftMs > 0) {
        takeDown(node, Math.min(ms, leftMs), SimNode::crash);
      }
    }
  }

  private void cut(Kind kind, String place, long ms, Cut cut) {
    cluster.links().add(cut);
    during(kind, place, ms, () -> cluster.links().remove(cut));
  }

  /** Cuts some nodes of one region, and a client, off from all other nodes. */
  void strand(List<SimNode> nodes, SimProcess client, boolean keepsStore, long ms) {
    SimNode node = nodes.getFirst();
    List<String> names = nodes.stream().map(SimNode::name).toList();
    Predicate<SimProcess> stranded = it -> it == client || names.contains(it.name());
    node.region().nodes().forEach(it -> during(Kind.NODE, it.name(), ms, () -> {}));
    Predicate<SimProcess> lost =
        it -> it.role() == Role.NODE || (it.role() == Role.STORE && !keepsStore);
    cut(Kind.NODE, node.name(), ms, between(stranded, stranded.negate().and(lost)));
  }

  /** The node is heard again before it hears, and gets its store back last. */
  private void missAssignments(SimNode node, SimNode successor) {
    long muteMs = world.random().nextLong(800, 1200);
    long deafMs = muteMs + world.random().nextLong(200, 600);
    long noStoreMs = deafMs + world.random().nextLong(1000);
    if (world.millis() + noStoreMs > stormEndsMs) {
      return;
    }
    Predicate<SimProcess> isNode = it -> it.name().equals(node.name());
    Predicate<SimProcess> isPeer = isNode.negate().and(it -> it.role() == Role.NODE);
    cluster.links().loseBehindCuts();
    cut(Kind.NODE, node.name(), muteMs, (from, to) -> isNode.test(from) && isPeer.test(to));
    cut(Kind.NODE, node.name(), deafMs, (from, to) -> isPeer.test(from) && isNode.test(to));
    cut(Kind.NODE, node.name(), noStoreMs, between(isNode, it -> it.role() == Role.STORE));
    world.after(muteMs * World.MS, () -> takeDown(successor, noStoreMs - muteMs, SimNode::crash));
  }

  private void flap(Cut cut, long ms) {
    long periodMs = world.random().nextLong(100, 2000);
    for (long atMs = 0; atMs < ms; atMs += 2 * periodMs) {
      long cutMs = Math.min(periodMs, ms - atMs);
      world.after(atMs * World.MS, () -> cut(Kind.PARTITION, "", cutMs, cut));
    }
  }

  void join() {
    if (!joined) {
      joined = true;
      SimRegion region = cluster.start(shape.latecomer());
      onJoin.accept(region);
      until(
          region,
          () -> region.destroyed() || region.nodes().stream().allMatch(SimNode::ready),
          () -> {});
    }
  }

  void leave(SimRegion region, SimRegion heir) {
    if (leaving || region == heir || !region.is(Standing.ACTIVE) || !heir.is(Standing.ACTIVE)) {
      return;
    }
    leaving = true;
    heirs.put(region.name(), heir.name());
    BooleanSupplier left =
        () -> {
          if (region.is(Standing.ACTIVE)) {
            pick(region.nodes()).requestLeave(heir.name());
          }
          return region.is(Standing.LEFT);
        };
    Runnable delete =
        () -> {
          world.count("region left and was deleted");
          world.trace(() -> "FAULT " + region.name() + " is deleted");
          region.destroy();
          leaving = false;
        };
    // Nobody turns its machines off at once, and what they still send must do no harm.
    Runnable runOn =
        () -> {
          long endMs = world.millis() + world.random().nextLong(RUN_ON_MS);
          until(region, () -> world.millis() >= endMs, delete);
        };
    until(region, left, runOn);
  }

  /** Notes a change of topology as a disturbance that lasts until it is done. */
  private void until(SimRegion region, BooleanSupplier done, Runnable then) {
    unfinished++;
    world.after(
        POLL_MS * World.MS,
        () -> {
          unfinished--;
          disturbances.add(
              new Disturbance(
                  Kind.TOPOLOGY, region.name(), world.nanos() - POLL_MS * World.MS, world.nanos()));
          if (done.getAsBoolean()) {
            then.run();
            disturbances.add(
                new Disturbance(
                    Kind.TOPOLOGY, region.name(), world.nanos(), world.nanos() + 2000 * World.MS));
          } else {
            until(region, done, then);
          }
        });
  }

  private void during(Kind kind, String place, long ms, Runnable undo) {
    disturbances.add(new Disturbance(kind, place, world.nanos(), world.nanos() + ms * World.MS));
    world.after(ms * World.MS, undo);
  }

  private <T> T pick(List<T> choices) {
    return choices.get(world.random().nextInt(choices.size()));
  }

  private static Predicate<SimProcess> in(SimRegion region) {
    return process -> process.region().equals(region.name());
  }

  private static Cut between(Predicate<SimProcess> one, Predicate<SimProcess> other) {
    return (from, to) -> (one.test(from) && other.test(to)) || (other.test(from) && one.test(to));
  }
}
