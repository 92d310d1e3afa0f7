package dev.tern.testkit.simulation;

import static java.util.function.UnaryOperator.identity;

import dev.tern.api.Identity;
import dev.tern.api.Instances;
import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.cluster.MembershipSettings;
import dev.tern.core.quarantine.Quarantine;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.history.ActorHistory;
import dev.tern.testkit.history.EpochGrant;
import dev.tern.testkit.history.History;
import dev.tern.testkit.history.Intent;
import dev.tern.testkit.history.ObservedAnswer;
import dev.tern.testkit.history.Operation;
import dev.tern.testkit.history.ProbedActor;
import dev.tern.testkit.history.StoreRestart;
import dev.tern.testkit.invariant.Invariant;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.invariant.WatchesAdvance;
import dev.tern.testkit.market.Market;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.Sight;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.tasks.TaskWorkload;
import dev.tern.testkit.trades.MerchantType;
import dev.tern.testkit.trades.TradeWorkload;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One seed's run, from an empty world to its report. */
public final class Simulation {
  static final Catalog PROBES =
      new Catalog(List.of(SingleProbeType.INSTANCE, MultiProbeType.INSTANCE));

  /** How long a cluster that nothing disturbs may take over anything, in virtual time. */
  private static final long PATIENCE_MS = 60_000;

  private static final long STEP_MS = 100;

  /** Outlasts every message and store request that a mishap held up. */
  private static final long AFTERMATH_MS = 6_500;

  private static final long VISIBLE_MS = 3_100;

  private final long seed;
  private final World world;
  private final SeedPlan shape;
  final SimCluster cluster;
  final HistoryRecorder recorder;
  final SimWorkload workload;
  private final WatchWorkload audience;
  private final ExportWorkload exports;
  private final StopInjector stops;
  private final HeldAttempts held;
  final Nemesis nemesis;
  private boolean evicted;
  private @Nullable Market market;
  private @Nullable TaskWorkload tasks;
  private @Nullable TradeWorkload trades;

  public Simulation(long seed) {
    this(seed, Wiring.DIRECT);
  }

  public Simulation(long seed, Wiring wiring) {
    this(seed, wiring, identity());
  }

  /** The seed's troubles on so many nodes in five regions, with more actors and calls to match. */
  public static Simulation ofNodes(long seed, int nodes) {
    return new Simulation(seed, Wiring.DIRECT, shape -> shape.grownTo(nodes));
  }

  Simulation(long seed, Wiring wiring, UnaryOperator<SeedPlan> resize) {
    this.seed = seed;
    this.world = new World(seed);
    this.shape = resize.apply(SeedPlan.draw(world.random()));
    this.stops = new StopInjector(world, seed);
    this.cluster = new SimCluster(world, catalog(), wiring);
    SizeDraw.applyTo(cluster);
    if (seed % 2 != 0) {
      // One subject for all, because the clients repeat each other's keys and ask after receipts.
      cluster.secure(
          List.of(), VerifiedToken.until(Long.MAX_VALUE, Identity.of("game", "service")));
    }
    this.recorder = new HistoryRecorder(world, new EarnedBans(stops.stoppedRuns()));
    this.held = new HeldAttempts(cluster);
    cluster
        .internet()
        .onCall(
            (from, call) -> {
              recorder.sent(from, call);
              held.sent(from, call);
            });
    this.workload = new SimWorkload(world, recorder, shape.magnitude());
    this.audience = new WatchWorkload(world, recorder, workload::clients);
    this.exports = new ExportWorkload(world, recorder, workload::clients);
    this.nemesis = new Nemesis(cluster, shape, workload::connect);
  }

  /** Gives every region a standby, which must break no promise. */
  public Simulation withStandbys() {
    cluster.allowStandbys(true);
    return this;
  }

  /** Whether the seed's run also tests letters, reminders and deletion. */
  static boolean hasMarket(long seed) {
    return seed % 4 == 3;
  }

  /** Whether the seed's run also tests tasks that branch, mint keys and are retried. */
  static boolean hasTasks(long seed) {
    return seed % 8 == 1 || seed % 8 == 2;
  }

  /** Whether the seed's run also tests trades. */
  static boolean hasTrades(long seed) {
    return seed % 8 == 5 || seed % 8 == 6;
  }

  /** Whether the seed's run also stops runs of the probes' code. */
  static boolean hasStops(long seed) {
    return seed % 5 == 4;
  }

  /**
   * Whether the seed's run ends with attempts that were held until their outcomes were forgotten.
   */
  static boolean holdsAttempts(long seed) {
    return seed % 7 == 5;
  }

  private Catalog catalog() {
    Catalog probes = hasStops(seed) ? stops.dealTo(PROBES) : PROBES;
    if (hasTasks(seed)) {
      return TaskWorkload.catalog(probes, world);
    }
    if (hasTrades(seed)) {
      return new Catalog(
          Stream.concat(probes.types().stream(), Stream.of(MerchantType.INSTANCE)).toList());
    }
    return hasMarket(seed)
        ? new Catalog(Stream.concat(probes.types().stream(), Market.TYPES.stream()).toList())
        : probes;
  }

  /** Has the run describe every message, store request, fault, call and answer. */
  public Simulation traceTo(Consumer<String> sink) {
    world.traceTo(sink);
    return this;
  }

  public SeedReport run() {
    return run(this::storm);
  }

  /** Runs a script in place of the seed's calls and faults, and then makes the same checks. */
  SeedReport run(Runnable storm) {
    Throwable failure = null;
    try {
      world.trace(shape::toString);
      boot();
      storm.run();
      evicted = cluster.count(HostStats.Event.ACTOR_EVICTED) > 0;
      settle();
      auditMarket();
      if (seed % 50 == 0) {
        strandReader();
      }
      check(readBack());
      auditTasks();
      auditTrades();
      auditMarket();
      if (holdsAttempts(seed)) {
        deliverHeldAttempts();
      }
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      failure = e;
    }
    Map<String, Long> counters = new TreeMap<>(world.counters());
    for (HostStats.Event event : HostStats.Event.values()) {
      counters.put("host: " + event, cluster.count(event));
    }
    return new SeedReport(seed, failure, world.digest(), world.millis(), world.turns(), counters);
  }

  private void boot() {
    if (seed % 7 == 3) {
      cluster.replaceNodesAfterMs(MembershipSettings.LEAST_SILENCE_MS);
    }
    shape.regions().forEach(region -> workload.connect(cluster.start(region)));
    // Commits then wait for no witness.
    if (seed % 2 == 0) {
      cluster.regions().forEach(it -> it.store().putOnEveryNode());
    }
    awaitReady();
  }

  private void storm() {
    stops.runUntilMs(world.millis() + 1000 + shape.stormMs());
    if (hasStops(seed)) {
      world.after((1000 + shape.stormMs()) * World.MS, this::releaseBans);
    }
    workload.runUntilMs(world.millis() + 1000 + shape.stormMs());
    // Not in every run, because a watched shard is never idle, and idle ones have their own traps.
    if (seed % 3 == 0) {
      audience.runUntilMs(world.millis() + 1000 + shape.stormMs());
    }
    // The clients of a secured run are no operators.
    if (seed % 8 == 4) {
      exports.beginWithinMs(1000 + shape.stormMs());
    }
    if (seed % 12 == 2 || seed % 12 == 4) {
      exports.followWithinMs(1000 + shape.stormMs() / 4);
    }
    if (seed % 12 == 6) {
      new RepairWorkload(world, recorder, workload::clients)
          .runUntilMs(world.millis() + shape.stormMs());
    }
    if (hasMarket(seed)) {
      market = new Market(cluster, workload::clients);
      market.runUntilMs(world.millis() + 1000 + shape.stormMs());
    }
    if (hasTasks(seed)) {
      tasks = new TaskWorkload(cluster, workload::clients);
      tasks.runUntilMs(world.millis() + 1000 + shape.stormMs());
    }
    if (hasTrades(seed)) {
      trades = new TradeWorkload(world, workload::clients);
      trades.runUntilMs(world.millis() + 1000 + shape.stormMs());
    }
    world.runForMs(1000);
    nemesis.onStarve(node -> workload.rush(node.region()));
    nemesis.unleash();
    world.runForMs(shape.stormMs() + 1);
  }

  /** Once the storm is over, an operator lifts each ban that appears. */
  private void releaseBans() {
    cluster.nodes().stream()
        .filter(it -> it.process().alive() && it.quarantine().active())
        .forEach(it -> it.quarantine().release(Quarantine.ALL));
    world.after(500 * World.MS, this::releaseBans);
  }

  /**
   * With the faults over, all that was begun must end, and every actor must work from everywhere.
   */
  private void settle() {
    world.trace(() -> "PHASE settle");
    await(
        () ->
            nemesis.finished()
                ? List.of()
                : List.of("a join or leave, in " + cluster.directory().topology()));
    awaitReady();
    world.runForMs(AFTERMATH_MS);
    await(this::openOperations);
    await(exports::unfinished);
    List<Supplier<Operation>> appends = new ArrayList<>();
    List<Supplier<Operation>> reads = new ArrayList<>();
    for (ProbedActor subject : recorder.operations().keySet()) {
      SimClient writer = anyClient();
      appends.add(
          () ->
              recorder.append(
                  writer, subject, Intent.Append.plain(workload.nextTag()), identity()));
      for (SimClient reader : workload.clients()) {
        reads.add(
            () ->
                recorder.read(
                    reader,
                    subject,
                    world.random().nextBoolean() ? View.CONFIRMED : View.TENTATIVE,
                    identity()));
      }
    }
    insist(appends);
    world.runForMs(VISIBLE_MS);
    insist(reads);
    await(this::openOperations);
    if (seed % 4 == 0) {
      LongPartition.play(world, nemesis, workload, recorder);
      await(this::openOperations);
    }
  }

  private void strandReader() {
    workload.clients().stream()
        .map(SimClient::region)
        .filter(region -> region.nodes().size() >= 3)
        .findFirst()
        .ifPresent(region -> StrandedClient.play(this, region, 0, StrandedClient::read));
  }

  /** After a crash of everything, asks for every receipt's verdict and every actor's state. */
  private History readBack() {
    world.trace(() -> "PHASE read back");
    nemesis.blackout();
    awaitReady();
    List<Supplier<Operation>> inquiries = new ArrayList<>();
    for (HistoryRecorder.Issued receipt : recorder.receipts()) {
      inquiries.add(() -> recorder.inquire(clientFor(receipt.region()), receipt));
    }
    insist(inquiries);
    List<Supplier<Operation>> reads = new ArrayList<>();
    for (ProbedActor subject : recorder.operations().keySet()) {
      reads.add(() -> recorder.read(anyClient(), subject, View.LATEST, identity()));
    }
    List<ActorHistory> actors = new ArrayList<>();
    for (Operation read : insist(reads)) {
      Sight last = Objects.requireNonNull(read.heard().getLast().sight(), read::toString);
      actors.add(new ActorHistory(read.subject(), recorder.operations().get(read.subject()), last));
    }
    recorder.countAgain(cluster.internet().revivedCalls());
    return new History(
        actors,
        nemesis.disturbances(),
        recorder.unanswered(),
        nemesis.heirs(),
        grants(),
        restarts(),
        cluster.internet().stalls(),
        new History.Strains(hasStops(seed), evicted));
  }

  private void deliverHeldAttempts() {
    // Most regions will have forgotten nothing in its shard, and leave its key to the sequencer.
    ProbedActor unknown = new ProbedActor(Instances.MULTI, "held");
    Intent.Append keyed = Intent.Append.plain(workload.nextTag());
    insist(
        List.of(
            () ->
                recorder.append(anyClient(), unknown, keyed, it -> it.withIdempotencyKey("held"))));
    held.deliverLate(workload.clients(), this::updateAll);
    updateAll();
    List<Supplier<Operation>> reads = new ArrayList<>();
    for (ProbedActor subject : recorder.operations().keySet()) {
      reads.add(() -> recorder.read(anyClient(), subject, View.LATEST, identity()));
    }
    for (Operation read : insist(reads)) {
      Sight last = Objects.requireNonNull(read.heard().getLast().sight(), read::toString);
      HeldAttempts.check(last.log(), recorder.operations().get(read.subject()));
    }
    checkAlarms();
  }

  /** Through a new client each time, and moving some of the actors. */
  private void updateAll() {
    awaitReady();
    SimClient writer = recorder.connect(anyClient().region());
    List<Supplier<Operation>> appends = new ArrayList<>();
    for (ProbedActor subject : recorder.operations().keySet()) {
      boolean moves = !subject.multi() && world.random().nextBoolean();
      appends.add(
          () ->
              recorder.append(
                  writer,
                  subject,
                  Intent.Append.plain(workload.nextTag()),
                  it -> moves ? it.withMoveHere() : it));
    }
    insist(appends);
  }

  private List<StoreRestart> restarts() {
    return cluster.everyRegion().stream()
        .flatMap(
            it -> it.store().coldStartNanos().stream().map(at -> new StoreRestart(it.name(), at)))
        .toList();
  }

  private List<EpochGrant> grants() {
    List<EpochGrant> grants = new ArrayList<>();
    for (ProbedActor subject : recorder.operations().keySet()) {
      if (subject.multi()) {
        int shard = ActorId.of(MultiProbeType.INSTANCE.id(), subject.key()).shard();
        for (SimRegion region : cluster.everyRegion()) {
          region
              .store()
              .grantNanos(shard)
              .forEach(
                  (epoch, nanos) ->
                      grants.add(new EpochGrant(subject, region.name(), epoch, nanos)));
        }
      }
    }
    return grants;
  }

  private void check(History history) {
    checkAlarms();
    for (Invariant invariant : Invariant.all()) {
      history.actors().forEach(actor -> invariant.check(actor, history));
    }
    Invariant watches = new WatchesAdvance(audience.conclude());
    history.actors().forEach(actor -> watches.check(actor, history));
  }

  private void auditMarket() {
    if (market != null) {
      world.trace(() -> "PHASE audit the market");
      market.audit(shape.faults().contains(SimFault.CLOCK_STEP));
      checkAlarms();
    }
  }

  private void auditTasks() {
    if (tasks != null) {
      world.trace(() -> "PHASE audit the tasks");
      tasks.audit(shape.faults().contains(SimFault.CLOCK_STEP));
      checkAlarms();
    }
  }

  private void auditTrades() {
    if (trades != null) {
      world.trace(() -> "PHASE audit the trades");
      trades.audit();
      checkAlarms();
    }
  }

  /** A host recovers from these by itself, so no client would show that they had happened. */
  private void checkAlarms() {
    for (HostStats.Event alarm :
        List.of(
            HostStats.Event.SHARD_CRASHED,
            HostStats.Event.CHECKSUM_MISMATCH,
            HostStats.Event.HANDOVER_OF_RESIDENT,
            HostStats.Event.RESULTS_MISSING)) {
      if (cluster.count(alarm) > 0) {
        throw new Violation("NoAlarms", "a host counted " + alarm + "; its log has the details");
      }
    }
  }

  /** Makes each call again and again until it is decided, and returns the attempts that were. */
  private List<Operation> insist(List<Supplier<Operation>> calls) {
    List<Operation> latest = new ArrayList<>(calls.stream().map(Supplier::get).toList());
    await(
        () -> {
          List<Operation> undecided = new ArrayList<>();
          for (int i = 0; i < latest.size(); i++) {
            Operation operation = latest.get(i);
            if (!decided(operation)) {
              undecided.add(operation);
              latest.set(i, operation.ended() ? calls.get(i).get() : operation);
            }
          }
          return undecided;
        });
    return latest;
  }

  private static boolean decided(Operation operation) {
    List<ObservedAnswer> heard = operation.heard();
    return operation.ended()
        && switch (heard.getLast().answer()) {
          case Answer.Confirmed _, Answer.Invalid _ -> true;
          case Answer.Rejected _ -> operation.intent() instanceof Intent.Inquire;
          case Answer.Tentative _ -> operation.intent() instanceof Intent.Read;
          case Answer.Refused _, Answer.InDoubt _ -> false;
        };
  }

  private void awaitReady() {
    await(() -> cluster.nodes().stream().filter(node -> !node.ready()).map(SimNode::name).toList());
    await(
        () ->
            cluster.regions().stream()
                .filter(
                    region -> workload.clients().stream().noneMatch(it -> it.region() == region))
                .map(region -> "a client of " + region.name())
                .toList());
  }

  /** Progress, the one invariant that is checked as the run goes: what is awaited comes. */
  private void await(Supplier<List<?>> awaited) {
    long endMs = world.millis() + PATIENCE_MS;
    for (List<?> missing = awaited.get(); !missing.isEmpty(); missing = awaited.get()) {
      if (world.millis() >= endMs) {
        checkAlarms();
        throw new Violation(
            "Progress", "a minute without faults was not enough for " + missing.getFirst());
      }
      world.runForMs(STEP_MS);
    }
  }

  private List<Operation> openOperations() {
    return recorder.operations().values().stream()
        .flatMap(List::stream)
        .filter(it -> !it.ended() && !nemesis.heirs().containsKey(it.region()))
        .toList();
  }

  private SimClient anyClient() {
    List<SimClient> clients = workload.clients();
    return clients.get(world.random().nextInt(clients.size()));
  }

  private SimClient clientFor(String region) {
    String heir = nemesis.heirs().get(region);
    return heir != null
        ? clientFor(heir)
        : workload.clients().stream()
            .filter(it -> it.region().name().equals(region))
            .findFirst()
            .orElseThrow();
  }
}
