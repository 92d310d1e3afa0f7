package dev.tern.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.core.ActorId;
import dev.tern.core.copy.StoppedCopy;
import dev.tern.core.data.Erasure;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.ownership.ErasureMark;
import dev.tern.core.recovery.LocationReport;
import dev.tern.core.recovery.RecoveryRequest;
import dev.tern.core.recovery.RecoveryResponse;
import dev.tern.core.store.Store;
import dev.tern.core.trade.StoredTrades;
import dev.tern.core.trade.TradeRecord;
import dev.tern.recovery.BackupSelection.Branch;
import dev.tern.recovery.BackupSelection.Reading;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The restore of one shard: a survey of the survivors, a fate for each actor, and the writes. */
final class ShardRestore {
  private static final int MEMORIES_A_PARCEL_BYTES = 1 << 20;
  private static final int JOURNALS_AT_ONCE = 64;
  private static final int POINTERS_A_PARCEL = 1000;
  private static final int ACTORS_AT_ONCE = 256;
  private static final int ACTORS_AT_ONCE_BYTES = 1 << 20;

  /** A lost region's copy of an actor, and the snapshot that it is in. */
  record LeftCopy(StoppedCopy copy, ShardBackup snapshot) {}

  /** A surviving region, and what it is to be sent. */
  static final class Witness {
    final Topology.Region region;
    final List<Store.Entry> memories = new ArrayList<>();
    final List<ShardMessage.Handover> actors = new ArrayList<>();
    final List<RecoveryRequest.Redo> traders = new ArrayList<>();
    final List<ShardMessage.Moved> pointers = new ArrayList<>();

    /** Those whose sequencers it has, or is to have. */
    final List<LeftCopy> copies = new ArrayList<>();

    long session;

    Witness(Topology.Region region) {
      this.region = region;
    }
  }

  private final RecoveryClient envoy;
  private final Topology topology;
  private final int shard;
  private final boolean together;
  private final boolean acceptsLoss;
  private final Consumer<String> progress;
  private final List<Witness> survivors;
  private final Topology.Region lost;
  private final Witness heir;
  private final Map<ActorId, Dossier> dossiers = new LinkedHashMap<>();
  private final List<Reading> readings;
  private final Map<ActorId, MissedTrades> missedTrades = new HashMap<>();
  private Restore.Tally tally = Restore.Tally.NONE;

  /**
   * @param acceptsLoss whether to go on without tentative updates that cannot be ordered
   */
  ShardRestore(
      RecoveryClient envoy,
      Topology topology,
      int shard,
      BackupSelection backups,
      boolean acceptsLoss,
      Consumer<String> progress) {
    this.progress = progress;
    this.together = backups.goBackTogether();
    this.readings = backups.read(shard);
    this.acceptsLoss = acceptsLoss;
    this.envoy = envoy;
    this.topology = topology;
    this.shard = shard;
    this.survivors =
        topology.regions().stream().filter(it -> !it.standing().gone()).map(Witness::new).toList();
    this.lost = LostRegions.open(topology).getFirst();
    this.heir =
        survivors.stream().filter(it -> it.region.id() == lost.heir()).findAny().orElseThrow();
  }

  /**
   * Of two states that are as good, the first is used. What a promotion may have given up yields to
   * any state from after that, and says nothing of where an actor is if its region lives on.
   */
  private void consider(Reading reading) {
    boolean givenUp = reading.branch() == Branch.GIVEN_UP;
    boolean locates = !givenUp || topology.lost(topology.successor(reading.region()));
    ShardBackup snapshot = reading.snapshot();
    for (LocationReport sighting : snapshot.sightings().toList()) {
      if (locates) {
        dossierOf(sighting).past.add(sighting);
      }
      if (dossiers.get(sighting.actor()) instanceof Dossier known
          && !(givenUp
              && known.saved instanceof BackedUpState other
              && reading.predates(other.then()))) {
        offer(new BackedUpState(sighting, reading));
      }
    }
    if (reading.manifest().stopped()
        && topology.is(reading.region(), Topology.Standing.RECOVERING)) {
      snapshot.copies(reading.region()).forEach(it -> consider(it, snapshot));
    }
  }

  /** An actor's first updates may have been journaled before it had a sequencer anywhere. */
  private void consider(StoppedCopy copy, ShardBackup snapshot) {
    if (topology.awaitsDirectory() && !copy.journal().isEmpty()) {
      LocationReport unborn =
          new LocationReport(
              copy.actor(), LocationReport.Kind.COPY, new Location(copy.region(), 1));
      dossierOf(unborn).past.add(unborn);
    }
    if (dossiers.get(copy.actor()) instanceof Dossier dossier) {
      dossier.copies.add(new LeftCopy(copy, snapshot));
    }
  }

  /** A trade may be all that is known of an actor that was created in a lost region. */
  private void consider(ActorId actor, List<TradeRecord> trades) {
    for (TradeRecord trade : trades) {
      Location at = trade.shareOf(actor).votedAt();
      if (topology.is(topology.successor(at.region()), Topology.Standing.RECOVERING)) {
        LocationReport sighting = new LocationReport(actor, LocationReport.Kind.POINTER, at);
        dossierOf(sighting).past.add(sighting);
      }
    }
  }

  /** A trade that a promotion may have given up counts only if an actor goes on from after it. */
  CompletableFuture<Void> addBackedUpTrades(TradeLedger trades) {
    List<Reading> givenUp = readings(Branch.GIVEN_UP).toList();
    for (Reading reading : readings(Branch.MAIN).toList()) {
      boolean beforeAny =
          givenUp.stream().noneMatch(it -> it.predates(reading.manifest().topology()));
      reading.snapshot().tradeRecords().forEach(beforeAny ? trades::addOfEveryBranch : trades::add);
      reading.snapshot().taskPartners().forEach(trades.tasks()::add);
    }
    if (givenUp.isEmpty()) {
      return completedFuture(null);
    }
    return gather()
        .thenRun(
            () ->
                dossiers.forEach(
                    (actor, dossier) -> {
                      if (dossier.saved instanceof BackedUpState saved
                          && saved.branch() == Branch.GIVEN_UP
                          && dossier.decision(topology) instanceof RestoreDecision.Stranded) {
                        trades.addGivenUp(actor, saved.snapshot().tradeRecords(actor));
                      }
                    }));
  }

  private CompletableFuture<Void> gather() {
    readings(Branch.MAIN).forEach(this::consider);
    return ShardSweep.together(survivors, this::survey)
        .thenRun(() -> readings(Branch.GIVEN_UP).forEach(this::consider))
        .thenRun(() -> readings(Branch.PASSED_OVER).forEach(this::offerEmigrants));
  }

  private Stream<Reading> readings(Branch branch) {
    return readings.stream().filter(it -> it.branch() == branch);
  }

  /** The restore of a region gave up nothing of an actor that had left it. */
  private void offerEmigrants(Reading reading) {
    for (LocationReport then : reading.snapshot().sightings().toList()) {
      if (dossiers.get(then.actor()) instanceof Dossier known) {
        Location last = RestoreDecision.latest(known.living, known.past);
        if (last.region() != reading.region()
            && last.era() == then.location().era()
            && last.generation() >= then.location().generation()) {
          offer(new BackedUpState(then, reading));
        }
      }
    }
  }

  /** Actors go in before any pointer to them, so that a repeat finds whatever is pointed at. */
  CompletableFuture<Restore.Tally> carryOut(TradeLedger trades, Erasures erasures) {
    return plan(trades, erasures)
        .thenRun(() -> trades.reportDoubts(shard, missedTrades, progress))
        .thenRun(() -> trades.tasks().linesFor(shard, topology, dossiers).forEach(progress))
        .thenCompose(_ -> ShardSweep.together(survivors, this::installActors))
        .thenCompose(_ -> ShardSweep.together(survivors, this::installTraders))
        .thenCompose(_ -> ShardSweep.together(survivors, this::settleCopies))
        .thenCompose(_ -> ShardSweep.together(survivors, this::installPointers))
        .thenApply(_ -> tally);
  }

  /** In place of {@link #carryOut}: names the actors that it would leave without some parts. */
  CompletableFuture<List<String>> findTornTrades(TradeLedger trades, Erasures erasures) {
    return plan(trades, erasures)
        .thenApply(_ -> missedTrades.values().stream().flatMap(it -> it.loss().stream()).toList());
  }

  private CompletableFuture<Void> plan(TradeLedger trades, Erasures erasures) {
    trades.of(shard).forEach(this::consider);
    readings.forEach(it -> it.snapshot().erasures().forEach(erasures::add));
    return gather()
        .thenRun(() -> erasures.actorsIn(shard).forEach(it -> considerErased(it, erasures)))
        .thenRun(
            () -> dossiers.forEach((actor, dossier) -> decide(actor, dossier, trades, erasures)));
  }

  /**
   * Its erasure may be all that is known of an actor. One that lives in a survivor has been
   * reported, unless only another cluster of the family has erased it.
   */
  private void considerErased(ActorId actor, Erasures erasures) {
    if (topology.awaitsDirectory() || erasures.isKnownToSurvivors(actor)) {
      if (!dossiers.containsKey(actor) && topology.schemas().latest().hasType(actor.type())) {
        LocationReport sighting =
            new LocationReport(actor, LocationReport.Kind.POINTER, new Location(lost.id(), 1));
        dossierOf(sighting).past.add(sighting);
      }
    }
    if (topology.awaitsDirectory()) {
      erasures.after(actor, Set.of()).ifPresent(this::record);
    }
  }

  private void record(Erasure erasure) {
    survivors.forEach(it -> it.memories.add(Erasures.rowOf(erasure)));
  }

  private CompletableFuture<Void> survey(Witness witness) {
    List<LocationReport> seen = new ArrayList<>();
    return envoy
        .read(
            witness.region,
            shard,
            new RecoveryRequest.Survey(topology.version(), topology.era(), together),
            RecoveryResponse.Sightings.class,
            page -> seen.addAll(page.seen()))
        .thenCompose(
            session -> {
              witness.session = session;
              for (LocationReport sighting : seen) {
                dossierOf(sighting).living.add(sighting);
                dossierOf(sighting).witnesses.add(witness);
              }
              return seen.stream().anyMatch(it -> it.kind() == LocationReport.Kind.MOVING)
                  ? fetchUndelivered(witness)
                  : completedFuture(null);
            });
  }

  /** What a survivor was still handing to a lost region may be newer than any backup. */
  private CompletableFuture<Void> fetchUndelivered(Witness witness) {
    return ShardBackup.take(envoy, witness.region, shard)
        .thenAccept(
            snapshot ->
                snapshot
                    .sightings()
                    .filter(
                        it ->
                            it.kind() == LocationReport.Kind.MOVING
                                && dossiers.containsKey(it.actor()))
                    .forEach(
                        it ->
                            offer(
                                new BackedUpState(
                                    it,
                                    snapshot,
                                    topology,
                                    Branch.MAIN,
                                    BackedUpState.UNKNOWN_AGE))));
  }

  private void offer(BackedUpState saved) {
    Dossier dossier = dossierOf(saved.sighting());
    if (saved.sighting().holdsState()
        && (dossier.saved == null || saved.isLaterThan(dossier.saved))) {
      dossier.saved = saved;
    }
  }

  private void decide(ActorId actor, Dossier dossier, TradeLedger trades, Erasures erasures) {
    switch (dossier.decision(topology)) {
      case RestoreDecision.Untouched _ -> {}
      case RestoreDecision.Orphaned(Location at) -> publish(actor, dossier, at);
      case RestoreDecision.Alive(Location at) -> {
        tally = tally.plus(new Restore.Tally(0, dossier.wasInLostRegion(topology) ? 1 : 0, 0));
        for (int i = 0; i < dossier.living.size(); i++) {
          if (dossier.living.get(i).kind() == LocationReport.Kind.RESIDENT) {
            dossier.witnesses.get(i).copies.addAll(copiesToSettle(dossier));
          }
        }
        publish(actor, dossier, at);
      }
      case RestoreDecision.Stranded(Location lastKnown)
          when erasureAfter(actor, dossier, erasures) instanceof Erasure erasure ->
          leaveMark(
              erasure, dossier, lastKnown.restoredIn(heir.region.id(), topology.era()), trades);
      case RestoreDecision.Stranded(Location lastKnown)
          when dossier.saved instanceof BackedUpState saved -> {
        Witness home = homeFor(saved);
        Location at = lastKnown.restoredIn(home.region.id(), topology.era());
        saved.snapshot().outcomes(saved.sighting(), at.era()).forEach(home.memories::add);
        saved.snapshot().records(actor).forEach(home.memories::add);
        saved.snapshot().erasuresOf(actor).forEach(this::record);
        revive(saved, home, at, trades);
        home.copies.addAll(copiesToSettle(dossier));
        tally = tally.plus(new Restore.Tally(1, 0, 0));
        publish(actor, dossier, at);
      }
      case RestoreDecision.Stranded(Location lastKnown) when !copiesToSettle(dossier).isEmpty() -> {
        heir.copies.addAll(copiesToSettle(dossier));
        tally = tally.plus(new Restore.Tally(1, 0, 0));
        publish(actor, dossier, lastKnown.restoredIn(heir.region.id(), topology.era()));
      }
      case RestoreDecision.Stranded(Location lastKnown)
          when trades.of(shard).containsKey(actor) -> {
        var missed = new MissedTrades(actor, trades, Location.UNKNOWN, 0, StoredTrades.NONE);
        missedTrades.put(actor, missed);
        missed.report(progress);
        heir.traders.add(new RecoveryRequest.Redo(heir.session, actor, null, missed.toRedo()));
        tally = tally.plus(new Restore.Tally(0, 0, 1));
        publish(actor, dossier, lastKnown.restoredIn(heir.region.id(), topology.era()));
      }
      case RestoreDecision.Stranded(Location lastKnown) -> {
        // A trail that ends in a lost region lets the heir create the actor when it is called.
        tally = tally.plus(new Restore.Tally(0, 0, 1));
        publish(actor, dossier, lastKnown.restoredIn(lost.id(), topology.era()));
      }
    }
  }

  private static @Nullable Erasure erasureAfter(ActorId actor, Dossier dossier, Erasures erasures) {
    Set<Erasure> recorded =
        dossier.saved instanceof BackedUpState saved
            ? saved.snapshot().erasuresOf(actor)
            : Set.of();
    return erasures.after(actor, recorded).orElse(null);
  }

  private void leaveMark(Erasure erasure, Dossier dossier, Location at, TradeLedger trades) {
    ActorId actor = erasure.actor();
    ShardBackup from =
        dossier.saved instanceof BackedUpState it ? it.snapshot() : ShardBackup.empty();
    List<TradeRecord> awaited =
        trades.inOrder(actor).stream().filter(it -> trades.isAwaitedFrom(actor, it)).toList();
    record(erasure);
    heir.actors.add(from.markOf(erasure, at, awaited));
    Erasures.report(actor, from.unfinishedTasks(actor)).forEach(progress);
    if (dossier.saved instanceof BackedUpState saved) {
      from.outcomes(saved.sighting(), at.era())
          .forEach(it -> ErasureMark.memory(it).ifPresent(heir.memories::add));
      Erasures.reportHold(actor, from.trades(actor)).ifPresent(progress);
    }
    // In a new cluster, any region may have got the id that a minted key names.
    survivors.forEach(it -> it.pointers.add(new ShardMessage.Moved(actor, at)));
  }

  private void revive(BackedUpState saved, Witness home, Location at, TradeLedger trades) {
    ActorId actor = saved.sighting().actor();
    ShardBackup from = saved.snapshot();
    var missed =
        new MissedTrades(
            actor, trades, saved.sighting().location(), from.version(actor), from.trades(actor));
    missed.report(progress);
    missedTrades.put(actor, missed);
    if (missed.toRedo().isEmpty()) {
      home.actors.add(from.handover(actor, at));
    } else {
      home.traders.add(
          new RecoveryRequest.Redo(home.session, actor, from.handover(actor, at), missed.toRedo()));
    }
  }

  private CompletableFuture<Void> installTraders(Witness witness) {
    return Batches.inTurn(witness.traders, it -> envoy.ask(witness.region, shard, it));
  }

  /**
   * A copy's verdicts are known to be true only of the state that was saved with it. In a new
   * cluster, an actor of which no backup has a state was never anything but its journals.
   */
  private List<LeftCopy> copiesToSettle(Dossier dossier) {
    return dossier.copies.stream()
        .filter(
            it ->
                dossier.saved instanceof BackedUpState saved
                    ? saved.snapshot() == it.snapshot()
                    : topology.awaitsDirectory() && !it.copy().journal().isEmpty())
        .toList();
  }

  private Witness homeFor(BackedUpState saved) {
    return survivors.stream()
        .filter(
            it ->
                it.region.name().equals(saved.regionName())
                    && it.region.standing() == Topology.Standing.ACTIVE)
        .findAny()
        .orElse(heir);
  }

  /** The heir must know of every actor. Others must hear only if theirs has gone back in time. */
  private void publish(ActorId actor, Dossier dossier, Location at) {
    Set<Witness> audience = new LinkedHashSet<>(List.of(heir));
    for (int i = 0; i < dossier.living.size(); i++) {
      if (dossier.living.get(i).location().era() < at.era()) {
        audience.add(dossier.witnesses.get(i));
      }
    }
    audience.forEach(witness -> witness.pointers.add(new ShardMessage.Moved(actor, at)));
  }

  private CompletableFuture<Void> installActors(Witness witness) {
    Stream<List<ShardMessage>> actors =
        Batches.of(
                witness.actors,
                it -> Math.max(it.state().length, ACTORS_AT_ONCE_BYTES / ACTORS_AT_ONCE),
                ACTORS_AT_ONCE_BYTES)
            .stream()
            .map(List::<ShardMessage>copyOf);
    return install(witness, Stream.concat(bequests(witness.memories), actors).toList());
  }

  private static Stream<List<ShardMessage>> bequests(List<Store.Entry> memories) {
    return Batches.of(memories, Store.Entry::sizeBytes, MEMORIES_A_PARCEL_BYTES).stream()
        .map(some -> List.of(new ShardMessage.Bequest(0, some, List.of())));
  }

  /** Has a witness's sequencers order the journals, and then gives the heir the receipts. */
  private CompletableFuture<Void> settleCopies(Witness witness) {
    List<Store.Entry> receipts = new ArrayList<>();
    return Batches.inTurn(
            Batches.of(witness.copies, _ -> 1, JOURNALS_AT_ONCE),
            some -> ShardSweep.together(some, left -> settle(witness, left, receipts)))
        .thenCompose(_ -> install(heir, bequests(receipts).toList()));
  }

  private CompletableFuture<Void> settle(
      Witness witness, LeftCopy left, List<Store.Entry> receipts) {
    StoppedCopy copy = left.copy();
    JournalReplay replay = new JournalReplay(envoy, witness.region, witness.session, copy);
    return replay
        .run()
        .thenAccept(
            whole -> {
              if (!whole) {
                giveUpJournal(copy.actor());
              }
              left.snapshot().receipts(copy.actor(), topology).forEach(receipts::add);
              receipts.addAll(copy.bequest(replay.verdicts()));
            });
  }

  private void giveUpJournal(ActorId actor) {
    if (!acceptsLoss) {
      throw new TransientFailure(
          "the tentative updates of '%s' get no verdict; see its host's log, or give them up with --accept-data-loss"
              .formatted(actor.key()));
    }
    progress.accept(
        "Gave up the tentative updates of '%s' that get no verdict. Some may yet be applied."
            .formatted(actor.key()));
  }

  private CompletableFuture<Void> installPointers(Witness witness) {
    return install(
        witness,
        Batches.of(witness.pointers, _ -> 1, POINTERS_A_PARCEL).stream()
            .map(some -> List.<ShardMessage>of(new ShardMessage.Bequest(0, List.of(), some)))
            .toList());
  }

  /** The parcels of a round go together, and each round waits for the one before. */
  private CompletableFuture<Void> install(Witness witness, List<List<ShardMessage>> rounds) {
    return Batches.inTurn(
        rounds,
        round ->
            ShardSweep.together(
                round,
                parcel ->
                    envoy.ask(
                        witness.region,
                        shard,
                        new RecoveryRequest.Install(witness.session, parcel))));
  }

  private Dossier dossierOf(LocationReport sighting) {
    return dossiers.computeIfAbsent(sighting.actor(), _ -> new Dossier());
  }
}
