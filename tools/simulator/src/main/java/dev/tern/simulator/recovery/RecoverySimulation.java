package dev.tern.simulator.recovery;

import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.simulator.recovery.RecoveryWorkload.Repeatable;
import dev.tern.simulator.recovery.RecoveryWorkload.SentCall;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.rooms.GuestWorkload;
import dev.tern.testkit.simulation.FeedConsumer;
import dev.tern.testkit.simulation.SeedReport;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One seed's run: its disasters, a last round of calls from everywhere, and the checks. */
public final class RecoverySimulation {
  /** How long a cluster that nothing disturbs may take over anything, in virtual time. */
  private static final long PATIENCE_MS = 60_000;

  private static final long STEP_MS = 100;

  /** Outlasts every message and store request that a mishap held up. */
  private static final long AFTERMATH_MS = 6_500;

  private static final double LAST_REPEATS = 150;

  private final World world;
  private final DisasterScript script;
  private final RecoveryWorkload workload;
  private final @Nullable GuestWorkload guests;
  private @Nullable FeedConsumer feed;

  private RecoverySimulation(long seed) {
    this.world = new World(seed);
    List<ActorType<?>> probes = List.of(SingleProbeType.INSTANCE, MultiProbeType.INSTANCE);
    boolean hasGuests = seed % 4 == 2;
    this.script =
        new DisasterScript(world, hasGuests ? GuestWorkload.beside(probes) : new Catalog(probes));
    this.guests = hasGuests ? new GuestWorkload(world, this::survivingClients) : null;
    this.workload = script.workload();
  }

  public static SeedReport run(long seed, @Nullable Consumer<String> trace) {
    RecoverySimulation simulation = new RecoverySimulation(seed);
    World world = simulation.world;
    world.traceTo(trace);
    Throwable failure = null;
    try {
      if (seed % 3 == 1) {
        simulation.followChanges();
      }
      simulation.script.run();
      simulation.settle();
      simulation.checkFeed();
      if (simulation.guests != null) {
        simulation.guests.audit();
      }
      simulation.check();
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      failure = e;
    }
    Map<String, Long> counters = new TreeMap<>(world.counters());
    for (HostStats.Event event : HostStats.Event.values()) {
      counters.put("host: " + event, simulation.count(event));
    }
    return new SeedReport(seed, failure, world.digest(), world.millis(), world.turns(), counters);
  }

  private List<SimClient> survivingClients() {
    SimDeployment now = script.current();
    return now.clients().stream().filter(it -> now.survivors().contains(it.region())).toList();
  }

  private void followChanges() {
    feed =
        new FeedConsumer(
            world, SingleProbeType.INSTANCE, () -> script.current().clients(), Map::of);
    feed.beginWithinMs(5000);
  }

  /** Whatever was taken back, the feed's last round must end with the versions that there are. */
  private void checkFeed() {
    if (!(feed instanceof FeedConsumer consumer)) {
      return;
    }
    await(() -> consumer.tryEnd() ? List.of() : List.of(consumer));
    SimClient client = script.current().clients().getFirst();
    List<Supplier<SentCall>> reads = new ArrayList<>();
    for (TrackedActor actor : workload.actors()) {
      if (!actor.multi) {
        reads.add(() -> workload.read(actor, client, View.LATEST));
      }
    }
    for (SentCall read : insist(reads)) {
      long given = consumer.versions().getOrDefault(read.actor.id(), 0L);
      if (read.answer instanceof Answer.Confirmed it && it.version() != given) {
        throw new Violation(
            "ChangeFeed",
            "%s is at version %d, and came at %d".formatted(read.actor, it.version(), given));
      }
    }
  }

  /** With the faults over, all that was begun must end, and every actor work from everywhere. */
  private void settle() {
    world.trace(() -> "PHASE settle");
    SimDeployment deployment = script.current();
    world.runForMs(AFTERMATH_MS);
    await(
        () ->
            deployment.survivors().stream()
                .filter(it -> !it.is(Standing.ACTIVE) || !it.clients().getFirst().connected())
                .map(it -> "the join or leave of " + it.name())
                .toList());
    awaitReady();
    await(workload::openUpdates);

    List<SimClient> clients = deployment.clients();
    List<Supplier<SentCall>> calls = new ArrayList<>();
    for (TrackedActor actor : workload.actors()) {
      clients.forEach(client -> calls.add(() -> workload.append(actor, client, false)));
    }
    insist(calls);
    repeatSome(clients);

    world.trace(() -> "PHASE read back");
    deployment.blackout();
    awaitReady();
    calls.clear();
    for (TrackedActor actor : workload.actors()) {
      clients.forEach(client -> calls.add(() -> workload.read(actor, client, View.LATEST)));
    }
    insist(calls);
  }

  /** Each takes its actor back to the region that it was first sent in, which may remember it. */
  private void repeatSome(List<SimClient> clients) {
    List<SentCall> repeats = new ArrayList<>();
    for (Repeatable update : workload.repeatables()) {
      if (!update.actor().rollbacks.isEmpty()
          && world.chance(LAST_REPEATS / workload.repeatables().size())) {
        if (clients.contains(update.client())) {
          repeats.add(workload.repeat(update, update.client(), true));
        } else if (!update.actor().multi) {
          repeats.add(workload.repeat(update, clients.getFirst(), false));
        }
      }
    }
    await(() -> repeats.stream().filter(SentCall::open).toList());
  }

  /** Makes each call again and again until it is confirmed. */
  private List<SentCall> insist(List<Supplier<SentCall>> calls) {
    List<SentCall> latest = new ArrayList<>(calls.stream().map(Supplier::get).toList());
    await(
        () -> {
          List<SentCall> unconfirmed = new ArrayList<>();
          for (int i = 0; i < latest.size(); i++) {
            SentCall call = latest.get(i);
            if (!(call.answer instanceof Answer.Confirmed)) {
              unconfirmed.add(call);
              latest.set(i, call.open() ? call : calls.get(i).get());
            }
          }
          return unconfirmed;
        });
    return latest;
  }

  private void awaitReady() {
    await(
        () ->
            script.current().cluster.nodes().stream()
                .filter(node -> !node.ready())
                .map(SimNode::name)
                .toList());
  }

  private void await(Supplier<List<?>> awaited) {
    long endMs = world.millis() + PATIENCE_MS;
    for (List<?> missing = awaited.get(); !missing.isEmpty(); missing = awaited.get()) {
      if (world.millis() >= endMs) {
        check();
        throw new Violation(
            "Progress", "a minute without faults was not enough for " + missing.getFirst());
      }
      world.runForMs(STEP_MS);
    }
  }

  private void check() {
    // A host recovers from these by itself, so no client would show that they had happened.
    for (HostStats.Event alarm :
        List.of(HostStats.Event.SHARD_CRASHED, HostStats.Event.CHECKSUM_MISMATCH)) {
      if (count(alarm) > 0) {
        throw new Violation("NoAlarms", "a host counted " + alarm + "; its log has the details");
      }
    }
    workload.actors().forEach(RecoveryInvariants::check);
  }

  private long count(HostStats.Event event) {
    return script.deployments().stream().mapToLong(it -> it.cluster.count(event)).sum();
  }
}
