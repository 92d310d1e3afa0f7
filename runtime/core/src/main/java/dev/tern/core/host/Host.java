package dev.tern.core.host;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.budget.HostBudgets;
import dev.tern.core.call.CallMessage;
import dev.tern.core.caller.Caller;
import dev.tern.core.cluster.Cluster;
import dev.tern.core.cluster.Headroom;
import dev.tern.core.cluster.ShardHost;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.DirectoryCheck;
import dev.tern.core.directory.RegionCheck;
import dev.tern.core.link.RegionLinks;
import dev.tern.core.link.ShardEnvelope;
import dev.tern.core.mirror.JournalMirror;
import dev.tern.core.ownership.EvacuationPacer;
import dev.tern.core.ownership.NameRefills;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import dev.tern.core.quarantine.Quarantine;
import dev.tern.core.recovery.RecoveryHandler;
import dev.tern.core.recovery.RecoveryMessage;
import dev.tern.core.schema.Catalog;
import dev.tern.core.schema.Schema;
import dev.tern.core.sequencer.InboxBudget;
import dev.tern.core.shard.CircuitBreaker;
import dev.tern.core.shard.CopyMemory;
import dev.tern.core.shard.CrowdPacer;
import dev.tern.core.shard.EffectTimeSlice;
import dev.tern.core.shard.HostContext;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.IdleActorArena;
import dev.tern.core.shard.Outbox;
import dev.tern.core.shard.PendingReads;
import dev.tern.core.shard.PendingWork;
import dev.tern.core.shard.ServingTime;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.SlowCalls;
import dev.tern.core.shard.StopQueue;
import dev.tern.core.shard.UnjournaledKeys;
import dev.tern.core.shard.WakePacer;
import dev.tern.core.shard.WallClocks;
import dev.tern.core.sight.ActorInspection;
import dev.tern.core.sight.CallMeters;
import dev.tern.core.standby.EarlyInbox;
import dev.tern.core.standby.GatedDirectory;
import dev.tern.core.standby.HostStandby;
import dev.tern.core.standby.NeedsNetwork;
import dev.tern.core.standby.StandbyGate;
import dev.tern.core.state.ActorFailures;
import dev.tern.core.store.Store;
import dev.tern.core.task.StuckTask;
import dev.tern.core.witness.CommitMarkGossip;
import dev.tern.core.witness.CommitMarkStorage;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * One loop's part of a node: its {@link HostedShards}, the {@link HostDispatcher} to them, and what
 * they share.
 */
public final class Host implements ShardHost {
  private final HostContext context;
  private final CommitMarkGossip marks;
  private final Quarantine quarantine;
  private final Catalog catalog;
  private final HostCallers callers;
  private final CallMeters meters;
  private final HostedShards slots;
  private final HostDispatcher door;
  private final EvacuationPacer exodus;
  private final HeadroomGauge strain;
  private final HeapRelief relief;
  private final NameRefills refills = new NameRefills();

  public Host(
      Loop loop,
      Network network,
      Store store,
      Directory directory,
      Cluster cluster,
      Catalog catalog,
      HostSettings settings) {
    this.catalog = catalog;
    long memory = settings.memoryBytes();
    HostBudgets budgets = HostBudgets.of(memory, settings.workBytes());
    HostStats stats = new HostStats();
    HostStandby standby =
        new HostStandby(loop, store, directory, cluster, catalog, budgets.awaitingStandby());
    NeedsNetwork withNeeds = new NeedsNetwork(network, store, standby.gate());
    RegionLinks links =
        new RegionLinks(
            loop,
            cluster,
            standby.gate(),
            settings.thresholds().linkPieceBytes(),
            () -> InboxBudget.grantableBytes(budgets.inboxes()),
            this::receive);
    exodus = new EvacuationPacer(loop, 1000 * settings.leaveS(), links::leaveHeldMs);
    PendingWork chores =
        new PendingWork(loop, () -> links.sent() + stats.count(HostStats.Event.ACTOR_LOADED));
    marks =
        new CommitMarkGossip(
            loop, network, cluster, standby.gate(), store, budgets.neighboursTails());
    quarantine = new Quarantine(loop, network, cluster, catalog, stats);
    context =
        new HostContext(
            loop,
            store,
            new GatedDirectory(loop, directory, standby.gate()),
            cluster,
            standby,
            links,
            marks,
            chores,
            new PendingReads(loop),
            new CircuitBreaker(loop),
            new CircuitBreaker(loop),
            new RegionCheck(loop, directory),
            new ServingTime(loop),
            new EffectTimeSlice(loop),
            new SlowCalls(loop),
            new StopQueue(loop),
            new WallClocks(loop),
            stats,
            new ActorFailures(loop::wallMs),
            quarantine,
            new UnjournaledKeys(loop, network, cluster),
            new JournalMirror(loop, withNeeds, cluster, budgets),
            new IdleActorArena(budgets.mostIdleBytes()),
            budgets,
            new CopyMemory(loop, chores, budgets),
            new WakePacer(loop, budgets.waking(), memory / 2),
            new WakePacer(loop, budgets.retrying(), memory / 2),
            new WakePacer(loop, budgets.sequencers(), memory / 2).neverStarved(),
            new CrowdPacer(loop, stats),
            new Output(4096),
            settings.leaseMs(),
            settings.thresholds());
    meters = new CallMeters(loop);
    strain = new HeadroomGauge(loop, stats);
    relief = new HeapRelief(loop, budgets);
    callers =
        new HostCallers(
            Caller.forGateway(loop, network, cluster),
            Caller.forActors(loop, withNeeds, cluster),
            withNeeds);
    slots = new HostedShards(context, settings, new Landlord());
    context.reads().afterEach(slots::makeRoom);
    door = new HostDispatcher(context, catalog, slots, callers, meters);
    CallPrefetch calls = new CallPrefetch(loop, slots, context.resting(), door::receive);
    withNeeds.listenPlainly(
        Protocol.CALL,
        (from, in) -> {
          CallMessage message = CallMessage.read(in);
          calls.receive(callers.answerTo(from, message), message);
        });
    Network.Receiver shards = (from, message) -> door.receive(from, ShardEnvelope.read(message));
    withNeeds.listenPlainly(Protocol.SHARD, shards);
    network.listen(Protocol.EARLY, new EarlyInbox(loop, shards, standby.gate()::takeBack));
    RecoveryHandler desk =
        new RecoveryHandler(
            context,
            catalog,
            shard -> slots.serving(shard) instanceof OpenShard it ? it.contents() : null);
    network.listen(
        Protocol.RECOVERY, (from, message) -> desk.receive(from, RecoveryMessage.read(message)));
    cluster.onChange(this::clusterChanged);
    cluster.directoryCheck().whileAwaited(this::answer);
    slots.startTidying();
  }

  /** For a node's first host, which is the one that its neighbours tell their marks. */
  public void keepMarksOn(CommitMarkStorage disk) {
    marks.keepOn(disk);
  }

  /** Asks for no shard that has another owner until the node's replicas have caught up. */
  public void awaitReplicas(BooleanSupplier caughtUp) {
    strain.await(caughtUp);
  }

  /** Holds so much less for a while, because the heap has been measured to be too full. */
  public void giveUpMemory(long bytes) {
    relief.add(bytes);
    slots.makeRoom();
  }

  /** All that the host counts against its budgets, which is all but its idle actors. */
  public long workBytes() {
    return context.budgets().pool().usedBytes();
  }

  /** Makes calls from this loop, to any actor. */
  public Caller caller() {
    return callers.ofClients();
  }

  public StandbyGate standbyGate() {
    return context.standby().gate();
  }

  public HostStandby standby() {
    return context.standby();
  }

  public HostStats stats() {
    return context.stats();
  }

  public ActorFailures failures() {
    return context.failures();
  }

  public Quarantine quarantine() {
    return quarantine;
  }

  public CallMeters meters() {
    return meters;
  }

  /**
   * Looks an actor up without creating, claiming or moving it. Does nothing if its shard is
   * elsewhere.
   */
  public void inspect(ActorId actor, Consumer<ActorInspection> then) {
    slots.deliver(actor.shard(), openShard -> openShard.inspect(actor, then));
  }

  /** The bytes that idle actors take. Other threads may read it loosely, as they may the next. */
  public long restingBytes() {
    return context.resting().usedBytes();
  }

  /** The bytes of tentative updates that wait in memory for their sequencers. */
  public long queuedBytes() {
    return context.budgets().queued().usedBytes() + context.budgets().inboxes().usedBytes();
  }

  /** For simulations: takes room as others' batches and writes would, or gives it back. */
  public void occupy(long inboxBytes, long unconfirmedBytes) {
    context.budgets().inboxes().take(inboxBytes);
    context.budgets().unconfirmed().take(unconfirmedBytes);
  }

  /** The same, for so many quarters of the room for unfinished tasks. */
  public void occupyTaskRoom(int quarters) {
    context.budgets().taskMarks().take(context.budgets().taskMarks().mostBytes() / 4 * quarters);
  }

  /** How many actors, copies and pointers are at rest in memory. */
  public long actorsInMemory() {
    return slots.serving().mapToLong(OpenShard::actorsInMemory).sum();
  }

  /** About what the actors take that this region owns, and that are not at rest. */
  public long awakeBytes() {
    return slots
        .serving()
        .flatMap(it -> it.contents().ownership().homes().active().stream())
        .mapToLong(it -> it.awakeBytes(0))
        .sum();
  }

  /** Whether this host has a copy of the actor whose unfinished business is only in the store. */
  public boolean copyOnlyInStore(ActorId actor) {
    return slots.serving(actor.shard()) instanceof OpenShard it
        && it.contents().copies().onlyInStore(actor);
  }

  /** How many dead letters this host's actors hold. */
  public long deadLetters() {
    return slots.serving().mapToLong(it -> it.deadLetters().total()).sum();
  }

  /** The first of those actors after a name, each as {@code Type/key} with its count. */
  public List<Map.Entry<String, Integer>> deadLetterSenders(String after, int most) {
    return slots
        .serving()
        .flatMap(it -> it.deadLetters().after(after).limit(most))
        .sorted(Map.Entry.comparingByKey())
        .limit(most)
        .toList();
  }

  /** For how long the first of this host's actors should have been woken for a reminder. */
  public long remindersOverdueMs() {
    return Math.max(0, -slots.serving().mapToLong(OpenShard::firstAlarmInMs).min().orElse(0));
  }

  /** For how long no actor here has anything to do, unless it is called. */
  public long idleForMs() {
    return Math.max(0, slots.serving().mapToLong(OpenShard::idleForMs).min().orElse(0));
  }

  public long stuckTaskCount() {
    return slots.serving().mapToLong(it -> it.tasks().stuckCount()).sum();
  }

  /** The first of this host's stuck tasks whose ids sort after one. */
  public List<StuckTask> stuckTasks(String after, int most) {
    return slots
        .serving()
        .flatMap(it -> it.tasks().stuck().stream())
        .filter(it -> it.id().compareTo(after) > 0)
        .sorted(Comparator.comparing(StuckTask::id))
        .limit(most)
        .toList();
  }

  /** Some of the tasks of one method that have begun and not ended. */
  public List<StuckTask> unfinishedTasks(int type, int method, int most) {
    return slots.serving().flatMap(it -> it.tasks().unfinished(type, method)).limit(most).toList();
  }

  /**
   * Stops trying a stuck task, and passes it on if this host had it. It does so once that is
   * durable, and never if the shard is lost first.
   */
  public void dropStuckTask(String id, Consumer<List<StuckTask>> then) {
    for (OpenShard openShard : slots.serving().toList()) {
      if (openShard.tasks().drop(id) instanceof StuckTask dropped) {
        openShard.shard().afterCommit(() -> then.accept(List.of(dropped)));
        return;
      }
    }
    then.accept(List.of());
  }

  /** Drops every actor that is at rest from memory, and returns how many there were. */
  public long evictIdle() {
    long count = actorsInMemory();
    slots.serving().forEach(openShard -> openShard.evictIdle(-1));
    return count;
  }

  @Override
  public void acquire(int shard, long assignment, long ownedSince) {
    slots.at(shard).acquire(assignment, ownedSince);
  }

  @Override
  public void expect(int shard) {
    slots.at(shard).expect();
  }

  @Override
  public void release(int shard, Runnable released) {
    slots.release(shard, released);
  }

  @Override
  public boolean serves(int shard) {
    return slots.ready(shard);
  }

  @Override
  public long work(int shard) {
    return slots.work(shard);
  }

  @Override
  public boolean emptied(int shard) {
    return slots.serving(shard) instanceof OpenShard openShard && openShard.emptied();
  }

  @Override
  public String obstacle(int shard) {
    return slots.serving(shard) instanceof OpenShard openShard ? openShard.obstacle() : "";
  }

  @Override
  public Schema schema() {
    return catalog.schema();
  }

  @Override
  public Collection<ActorType<?>> types() {
    return catalog.types();
  }

  @Override
  public void call(Request request, Consumer<Answer> then) {
    caller().callOnce(request, false, then);
  }

  @Override
  public boolean stalled() {
    return slots.stalled();
  }

  @Override
  public int newsHeldMs() {
    long heldMs = Math.max(slots.unansweredMs(), context.standby().gate().heldMs());
    return (int) Math.min(heldMs, ANY_TIME);
  }

  @Override
  public int newsHeldMs(int region, Peer host) {
    return context.links().newsHeldMs(region, host);
  }

  @Override
  public Headroom headroom() {
    return strain.headroom();
  }

  @Override
  public long evictionsForRoom() {
    return slots.evictionsForRoom();
  }

  @Override
  public int servedMs() {
    return context.servingTime().elapsedMs();
  }

  @Override
  public void neighbourServed(int servedMs) {
    context.servingTime().learn(servedMs);
  }

  private void receive(Peer from, ShardEnvelope envelope) {
    door.receive(from, envelope);
  }

  private void answer(DirectoryCheck check) {
    refills.advance();
    slots.serving().forEach(it -> it.contents().ownership().claims().answer(check, refills));
  }

  private void clusterChanged() {
    context.chores().hurry();
    slots
        .serving()
        .forEach(
            openShard -> {
              openShard.followOwners();
              openShard.departIfLeaving(exodus);
            });
  }

  private final class Landlord implements ShardLifecycle.Landlord {
    @Override
    public OpenShard open(Shard shard, List<Outbox.Sender> senders) {
      OpenShard openShard = new OpenShard(shard, catalog, callers.ofActors(), senders);
      context.reads().shardOpened();
      quarantine.shardOpened(shard);
      openShard.departIfLeaving(exodus);
      return openShard;
    }

    @Override
    public void closed() {
      door.cutOrphansSoon();
      slots.sweepSoon();
    }
  }
}
