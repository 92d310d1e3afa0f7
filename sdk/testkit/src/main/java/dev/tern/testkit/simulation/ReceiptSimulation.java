package dev.tern.testkit.simulation;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.directory.Topology;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.history.ObservedAnswer;
import dev.tern.testkit.history.ProbedActor;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.probe.Sight;
import dev.tern.testkit.simulation.TrackedUpdate.Asking;
import dev.tern.testkit.world.SimLinks.Cut;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A seed about what becomes of an update once its client, its region or its outcome is gone. It has
 * a few short storms, in which regions leave and join again and clients close, with jumps of up to
 * 70 minutes between them. Whatever a call or a receipt says must be true, and while an update is
 * young, "unknown" is no answer.
 */
public final class ReceiptSimulation {
  private static final long PATIENCE_MS = 60_000;
  private static final long STEP_MS = 100;

  /** Outlasts every message and store request that a mishap held up. */
  private static final long AFTERMATH_MS = 6_500;

  private final World world;
  private final SimCluster cluster;
  private final SeedPlan shape;
  private final ReceiptWorkload workload;
  private final RegionTurnover turnover;
  private final Nemesis nemesis;
  private final SocketPlayers players;

  private ReceiptSimulation(World world) {
    this.world = world;
    this.cluster = new SimCluster(world, Simulation.PROBES, Wiring.DIRECT);
    SeedPlan drawn = SeedPlan.draw(world.random());
    while (drawn.regions().size() < 2 || drawn.regions().size() > 3) {
      drawn = SeedPlan.draw(world.random());
    }
    drawn.faults().removeAll(List.of(SimFault.JOIN, SimFault.LEAVE));
    this.shape = drawn.lasting(world.random().nextLong(2_000, 6_000));
    SizeDraw.applyTo(cluster);
    this.workload = new ReceiptWorkload(cluster);
    this.turnover = workload.turnover;
    this.players = new SocketPlayers(world);
    this.nemesis = new Nemesis(cluster, shape, _ -> {});
  }

  /** Runs one seed. A trace, if there is one, gets a line for all that happens. */
  public static SeedReport run(long seed, @Nullable Consumer<String> trace) {
    World world = new World(seed);
    world.traceTo(trace);
    ReceiptSimulation simulation = new ReceiptSimulation(world);
    Throwable failure = null;
    try {
      simulation.play();
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      failure = e;
    }
    Map<String, Long> counters = new TreeMap<>(world.counters());
    for (HostStats.Event event : HostStats.Event.values()) {
      counters.put("host: " + event, simulation.cluster.count(event));
    }
    return new SeedReport(seed, failure, world.digest(), world.millis(), world.turns(), counters);
  }

  private void play() {
    world.trace(shape::toString);
    shape.regions().forEach(region -> turnover.add(cluster.start(region)));
    awaitReady();
    for (int storms = world.random().nextInt(2, 5); storms > 0; storms--) {
      storm();
      if (world.chance(0.35)) {
        jump();
      }
    }
    world.trace(() -> "PHASE settle");
    await(() -> !turnover.busy(), () -> "a leave, in " + turnover.topology());
    awaitReady();
    world.runForMs(AFTERMATH_MS);
    await(() -> unanswered() == null, () -> "the verdict of " + unanswered());
    askAgain();
    workload.reads.check();
    for (ProbedActor subject : workload.subjects) {
      check(subject, readBack(subject));
    }
    players.check(readBack(SocketPlayers.LOBBY));
    checkAlarms();
  }

  private void storm() {
    world.trace(() -> "PHASE storm");
    workload.runUntilMs(world.millis() + shape.stormMs());
    nemesis.unleash();
    if (world.chance(0.6)) {
      sometime(turnover::begin);
    }
    for (int i = world.random().nextInt(4); i > 0; i--) {
      sometime(() -> workload.withAny(workload.clients(), this::trouble));
    }
    if (world.chance(0.4)) {
      workload.withAny(workload.clients(), this::leavePlayersInDoubt);
    }
    world.runForMs(shape.stormMs() + 1);
  }

  /** Players begin at a gateway that hears no answers, or whose calls are lost, for a while. */
  private void leavePlayersInDoubt(SimClient gateway) {
    boolean deaf = world.random().nextBoolean();
    cutFor(1800, (from, to) -> (deaf ? to : from) == gateway.process());
    players.begin(gateway, () -> workload.isOpen(gateway));
  }

  /** What befalls one client, just as it has updates open. */
  private void trouble(SimClient client) {
    SimProcess process = client.process();
    String name = client.region().name();
    List<SimNode> nodes = turnover.latest(name).nodes();
    int kind = world.random().nextInt(4);
    world.trace(() -> "FAULT of kind " + kind + " for " + process);
    if (kind == 0) {
      // Its updates are answered, and their host dies before it can journal them.
      List<SimProcess> doomed = nodes.stream().map(SimNode::process).toList();
      cutFor(200, (from, to) -> doomed.contains(from) && to.role() == SimProcess.Role.STORE);
      within(100, () -> nodes.forEach(it -> nemesis.takeDown(it, 100, SimNode::crash)));
      if (world.chance(0.7)) {
        world.after(100 * World.MS, () -> replaceOnceServed(client, nodes, world.millis() + 4000));
      }
    } else if (kind == 1) {
      // Its region is cut off and restarts, just as a verdict has come or at any time.
      Runnable strike =
          () -> {
            cutFor(4000, (from, to) -> from.region().equals(name) != to.region().equals(name));
            nodes.forEach(it -> nemesis.takeDown(it, 100, SimNode::crash));
            within(4000, () -> workload.readAll(client));
          };
      if (world.random().nextBoolean()) {
        workload.floodThen(client, strike);
      } else {
        within(800, strike);
      }
    } else if (kind == 2) {
      // It misses its verdicts.
      Cut away = (from, to) -> from == process || to == process;
      long awayMs = world.random().nextLong(1000, 15_000);
      within(20, () -> cutFor(awayMs, away));
    }
    workload.burst(client);
    if (kind == 3 || world.chance(0.4)) {
      within(kind == 3 ? 300 : 3000, () -> workload.replace(client));
    }
  }

  /** Has a client close as soon as its hosts are back, and so before it asks what they lost. */
  private void replaceOnceServed(SimClient client, List<SimNode> hosts, long untilMs) {
    if (hosts.stream().allMatch(SimNode::ready)) {
      workload.replace(client);
    } else if (world.millis() < untilMs) {
      world.after(5 * World.MS, () -> replaceOnceServed(client, hosts, untilMs));
    }
  }

  /**
   * Lets many minutes pass at little cost: every process is frozen for most of them, with its
   * clocks running, and wakes for a moment now and then.
   */
  private void jump() {
    long totalMs = world.random().nextLong(5, 71) * 60_000;
    int pieces = world.random().nextInt(1, 5);
    world.count("jump of " + (totalMs < 20 * 60_000 ? "under" : "over") + " 20 minutes");
    world.runForMs(world.random().nextLong(2000));
    // A region that started in the middle of a jump would run through all of it.
    await(() -> !turnover.returning(), () -> "a region to start again");
    world.trace(() -> "PHASE jump of " + totalMs + " ms");
    if (world.chance(0.2)) {
      cutFor(totalMs, (from, to) -> !from.region().equals(to.region()));
    }
    for (SimClient client : workload.running()) {
      if (world.chance(0.3)) {
        workload.burst(client);
        SimProcess away = client.process();
        within(20, () -> cutFor(totalMs + 8000, (from, to) -> from == away || to == away));
      }
    }
    world.runForMs(world.random().nextLong(20, 1000));
    for (int i = 0; i < pieces; i++) {
      cluster.nodes().forEach(node -> node.process().pause(totalMs / pieces));
      workload.running().forEach(client -> client.process().pause(totalMs / pieces));
      world.runForMs(totalMs / pieces + world.random().nextLong(100, 2500));
    }
  }

  /** Asks after every receipt wherever it is promised an answer, and repeats every key. */
  private void askAgain() {
    world.trace(() -> "PHASE ask again");
    Topology topology = turnover.topology();
    Map<Integer, SimClient> askers = new HashMap<>();
    for (SimRegion region : cluster.regions()) {
      askers.put(region.entry().orElseThrow().id(), workload.connect(region));
    }
    world.runForMs(1000);
    for (int id = Topology.FIRST_REGION; id <= topology.regions().size(); id++) {
      if (askers.get(topology.successor(id)) instanceof SimClient atHeir
          && askers.get(topology.latestIncarnation(id)) instanceof SimClient atNamesake
          && atHeir != atNamesake) {
        workload.sendToBoth(atHeir, atNamesake);
      }
    }
    List<Runnable> checks = new ArrayList<>();
    for (TrackedUpdate update : workload.updates) {
      if (update.receipt instanceof UpdateReceipt receipt) {
        int heir = topology.successor(receipt.region());
        int namesake = topology.latestIncarnation(receipt.region());
        boolean fetched = topology.previousIncarnation(namesake) == receipt.region();
        if (fetched && !topology.gone(namesake) && namesake != heir && world.chance(0.7)) {
          workload.repeatAtHolders(update, List.of(askers.get(heir), askers.get(namesake)));
        }
        checks.add(inquire(askers.get(heir), update));
        if (fetched && !topology.gone(namesake)) {
          checks.add(inquire(askers.get(namesake), update));
        }
      }
      workload.withAny(workload.clients(), client -> workload.repeat(client, update));
      world.runForMs(1);
    }
    world.runForMs(2000);
    checks.forEach(Runnable::run);
    await(() -> unanswered() == null, () -> "the verdict of " + unanswered());
  }

  /** Asks, and returns the check of what is then heard. */
  private Runnable inquire(@Nullable SimClient client, TrackedUpdate update) {
    Supplier<Asking> ask =
        () ->
            workload.inquire(
                Objects.requireNonNull(client), update, Objects.requireNonNull(update.receipt));
    Asking first = ask.get();
    return () -> {
      Asking asking = first;
      long endMs = world.millis() + PATIENCE_MS;
      while (world.millis() < endMs
          && (last(asking) instanceof Answer.Refused || last(asking) instanceof Answer.Tentative)) {
        asking = ask.get();
        world.runForMs(2000);
      }
      Answer answer = last(asking);
      boolean unknown = answer instanceof Answer.Invalid || answer instanceof Answer.InDoubt;
      if (unknown) {
        world.count("receipt unknown");
      }
      require(
          TrackedUpdate.isVerdict(answer) || (unknown && !update.youngAt(world.millis())),
          "ReceiptsResolve",
          update);
    };
  }

  /** An update that an open client has heard nothing of, or only that it is tentative. */
  private @Nullable TrackedUpdate unanswered() {
    for (TrackedUpdate update : workload.updates) {
      for (Asking it : update.askings) {
        if (workload.isOpen(it.client())
            && (it.heard().isEmpty() || (!it.inquiry() && last(it) instanceof Answer.Tentative))) {
          return update;
        }
      }
    }
    return null;
  }

  private List<Long> readBack(ProbedActor subject) {
    List<Sight> sights = new ArrayList<>();
    await(
        () -> {
          SimClient client = workload.clients().getLast();
          client
              .caller()
              .call(
                  ReceiptWorkload.look(subject, View.LATEST),
                  answer -> {
                    if (HistoryRecorder.sight(answer) instanceof Sight sight) {
                      sights.add(sight);
                    }
                  });
          return !sights.isEmpty();
        },
        () -> "a read of " + subject);
    return sights.getFirst().log();
  }

  private void check(ProbedActor subject, List<Long> log) {
    for (TrackedUpdate update : workload.updates) {
      if (!update.subject.equals(subject)) {
        continue;
      }
      require(Collections.frequency(log, update.tag) <= 1, "ExactlyOnce", update);
      int version = log.indexOf(update.tag) + 1;
      for (Asking asking : update.askings) {
        for (ObservedAnswer heard : asking.heard()) {
          if (heard.answer() instanceof Answer.Confirmed it) {
            boolean exact = it.result() != null || !asking.inquiry();
            require(
                version > 0 && (exact ? it.version() == version : it.version() >= version),
                "ConfirmedIsApplied",
                update);
          } else if (heard.answer() instanceof Answer.Rejected) {
            require(version == 0, "DeclinedIsNeverApplied", update);
          }
        }
        require(!deniedVerdict(update, asking), "ReceiptsResolve", update);
      }
    }
  }

  /** Only a client that is two incarnations behind its region may be left in doubt so soon. */
  private boolean deniedVerdict(TrackedUpdate update, Asking call) {
    Topology topology = turnover.topology();
    if (call.heard().size() < 2
        || !(call.heard().getFirst().answer() instanceof Answer.Tentative first)
        || !(first.receipt() instanceof UpdateReceipt receipt)) {
      return false;
    }
    int latest = topology.latestIncarnation(receipt.region());
    return !TrackedUpdate.isVerdict(last(call))
        && workload.isOpen(call.client())
        && update.youngAt(call.heard().getLast().nanos() / World.MS)
        && receipt.region() >= topology.previousIncarnation(latest);
  }

  private void checkAlarms() {
    for (HostStats.Event alarm :
        List.of(
            HostStats.Event.SHARD_CRASHED,
            HostStats.Event.CHECKSUM_MISMATCH,
            HostStats.Event.HANDOVER_OF_RESIDENT,
            HostStats.Event.RESULTS_MISSING)) {
      require(cluster.count(alarm) == 0, "NoAlarms", "a host counted " + alarm);
    }
  }

  private void awaitReady() {
    await(() -> cluster.nodes().stream().allMatch(SimNode::ready), () -> "every node to be ready");
  }

  private void await(BooleanSupplier done, Supplier<String> what) {
    long endMs = world.millis() + PATIENCE_MS;
    while (!done.getAsBoolean()) {
      if (world.millis() >= endMs) {
        checkAlarms();
        throw new Violation("Progress", "a minute without faults was not enough for " + what.get());
      }
      world.runForMs(STEP_MS);
    }
  }

  private void sometime(Runnable event) {
    within(shape.stormMs(), event);
  }

  private void within(long mostMs, Runnable event) {
    world.after(world.random().nextLong(mostMs * World.MS), event);
  }

  private void cutFor(long ms, Cut cut) {
    cluster.links().add(cut);
    world.after(ms * World.MS, () -> cluster.links().remove(cut));
  }

  private static Answer last(Asking asking) {
    return asking.heard().getLast().answer();
  }

  private static void require(boolean holds, String invariant, Object evidence) {
    if (!holds) {
      throw new Violation(invariant, evidence.toString());
    }
  }
}
