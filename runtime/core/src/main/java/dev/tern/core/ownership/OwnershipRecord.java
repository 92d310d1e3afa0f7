package dev.tern.core.ownership;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.Check;
import dev.tern.core.activation.Activation;
import dev.tern.core.activation.Activations;
import dev.tern.core.activation.WakeConditions;
import dev.tern.core.data.ActorRow;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.core.effects.ActorEffects;
import dev.tern.core.effects.EffectsContext;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.link.ShardMessage.Taken;
import dev.tern.core.ownership.OwnershipHeader.Standing;
import dev.tern.core.sequencer.Sequencer;
import dev.tern.core.sequencer.VerdictPage;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.TaskKeyStamp;
import dev.tern.core.shard.TaskStorage;
import dev.tern.core.sight.ActorInspection;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.StoredState;
import dev.tern.core.trade.TradeRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What this region holds of one actor: the actor itself, the actor on its way out, or a pointer.
 * {@link HandoverProtocol} decides when another region may change that.
 */
public final class OwnershipRecord extends Activation {
  private final Ownership ownership;
  private @Nullable ActorLocator search;
  private @Nullable LargeUpdates largeUpdates;
  private Standing standing = Standing.POINTER;
  private Location location = Location.UNKNOWN;

  /** Null exactly while the standing is a pointer. */
  private @Nullable OwnedActor resident;

  private @Nullable Handover handover;
  private @Nullable MoveDelay moveDelay;

  /** Whether the store has a record of the actor. If not, the location is only a hint. */
  private boolean recorded;

  OwnershipRecord(Ownership ownership, Activations<?> among, ActorType<?> type, ActorId id) {
    super(among, type, id);
    this.ownership = ownership;
  }

  /** Runs a call here, or sees it on its way. */
  public void call(CallAttempt attempt) {
    if (standing == Standing.RESIDENT && TaskKeyStamp.isOn(attempt)) {
      new OwnedTaskStorage(shard, this, resident()).checkPostmark(attempt, () -> take(attempt));
    } else {
      take(attempt);
    }
  }

  private void take(CallAttempt attempt) {
    if (attempt.answered()) {
      return;
    }
    if (standing != Standing.RESIDENT) {
      attempt.mustSurvive(false);
      learn(attempt.believed());
      ownership.forwarding().route(this, attempt);
    } else if (!shard.exit().admits(attempt)) {
      return;
    } else if (attempt.method().kind() == ActorMethod.Kind.TASK) {
      ownership.startTask(attempt, this, resident());
    } else if (hasRoomFor(attempt)) {
      resident().call(attempt);
    }
  }

  void queryAbsent(CallAttempt query) {
    OwnedActor.queryAbsent(this, shard, type, query);
  }

  /** Makes this the home of an actor that no other region holds any more, unless it has been. */
  public void install(ShardMessage.Handover arrival) {
    install(arrival, () -> {});
  }

  private void install(ShardMessage.Handover arrival, Runnable beforeCalls) {
    Input header = new Input(arrival.header());
    long generation = OwnershipHeader.read(header).location().generation();
    if (hasHad(generation)) {
      return;
    }
    clearOutbox();
    settle(new Location(ownRegion(), generation));
    long shiftS = shard.clockS() - arrival.clockS();
    resident().readHeader(header, shiftS);
    resident().arrived(shiftS);
    shard.outcomes().inherit(arrival.memories());
    if (affairs() instanceof ActorEffects affairs) {
      affairs.arrived(shiftS, arrival.memories());
    }
    write(arrival.state(), null);
    shard.meta().changeLogs().note(id, arrival.state().length);
    List<byte[]> verdicts = new ArrayList<>(arrival.verdicts());
    verdicts.removeIf(ownership.tasks()::adopt);
    Sequencer sequencer = resident().sequencer();
    if (sequencer != null) {
      sequencer.feed().adopt(verdicts);
    }
    host.stats().add(HostStats.Event.HANDOVER_TAKEN);
    announce();
    beforeCalls.run();
    found();
  }

  /**
   * The same for an actor that goes back in time, while those that it writes to may not.
   *
   * @param arrival null if it starts afresh
   * @param missed the trades whose parts it must have before any call sees it
   */
  public void installDoubtingEffects(
      ShardMessage.@Nullable Handover arrival, List<TradeRecord> missed) {
    if (arrival == null) {
      create(true, () -> catchUp(missed));
    } else {
      install(arrival, () -> catchUp(missed));
    }
  }

  private void catchUp(List<TradeRecord> missed) {
    if (affairs() instanceof ActorEffects affairs) {
      affairs.doubt();
      write(state(), StoredState.NO_BYTES);
    }
    if (!missed.isEmpty()) {
      resident().openAffairs().redo(missed);
    }
  }

  /** A generation is installed once, so one that is only pointed at here has not arrived before. */
  boolean hasHad(long generation) {
    return generation < location.generation()
        || (generation == location.generation() && standing == Standing.RESIDENT);
  }

  private void announce() {
    Location here = location;
    shard.afterCommit(() -> host.directory().follow(id, here));
  }

  void receive(Taken taken) {
    if (standing == Standing.MOVING && taken.generation() == location.generation()) {
      leavePointer();
    }
  }

  /**
   * Takes a hint. Hints are only ever given out once they are durable, so a later one ends a
   * handover.
   */
  void learn(Location hint) {
    if (standing == Standing.RESIDENT || hint.generation() <= location.generation()) {
      return;
    }
    adopt(hint);
  }

  /**
   * As {@link #learn}, for the word of the directory or of the region that was asked. A claim that
   * was never used may have been lost with the end of the directory's log, and granted to another.
   */
  void correct(Location word) {
    if (!recorded && location.rivals(word)) {
      adopt(word);
    } else {
      learn(word);
    }
  }

  private void adopt(Location hint) {
    location = hint;
    if (standing == Standing.MOVING) {
      leavePointer();
    } else {
      cache(new OwnershipHeader(standing, location).asCached(recorded));
    }
    found();
  }

  /**
   * Keeps a pointer from a region that is leaving, so that its claim can never be taken for unused.
   */
  public void inherit(Location pointer) {
    learn(pointer);
    if (standing == Standing.POINTER) {
      host.stats().add(HostStats.Event.POINTER_INHERITED);
      write(StoredState.NO_BYTES, null);
    }
  }

  /**
   * Gives the actor up, if it is here and fit to go. From this batch on, the region only forwards.
   */
  void moveTo(int region) {
    Topology topology = host.cluster().topology();
    if (topology.recovering()
        || shard.meta().lostLately()
        || standing != Standing.RESIDENT
        || (moveDelay != null && moveDelay.putsOff())
        || (resident().sequencer() instanceof Sequencer it && !it.fitToHandOver())) {
      return;
    }
    host.stats().add(HostStats.Event.HANDOVER_STARTED);
    resident().retire();
    standing = Standing.MOVING;
    location = new Location(topology.successor(region), location.generation() + 1);
    write(state(), StoredState.NO_BYTES);
    shard.put(StoreKeys.outbox(StoreKeys.Role.HOME, id), StoredState.NO_BYTES);
    startHandover();
  }

  /**
   * A first generation that is this region's, with no record of it here, has never been used. An
   * orphan is gone for good, and starts afresh.
   */
  public void create(boolean orphan) {
    create(orphan, () -> {});
  }

  private void create(boolean orphan, Runnable beforeCalls) {
    if (standing == Standing.POINTER) {
      boolean forLeaver =
          location.region() != ownRegion() && !host.cluster().topology().lost(location.region());
      if (orphan) {
        settle(location.restoredIn(ownRegion(), host.cluster().topology().era()));
        announce();
      } else {
        settle(new Location(ownRegion(), 1));
      }
      if (forLeaver) {
        resident().openAffairs().createdForLeaver();
      }
      write(StoredState.NO_BYTES, null);
      beforeCalls.run();
      found();
    }
  }

  /** Has the actor fire its reminders. An alarm that is not its own is cleared. */
  void ring(long alarmMs) {
    if (!(affairs() instanceof ActorEffects affairs && affairs.ring(alarmMs))) {
      post().alarms().clear(id, alarmMs);
    }
  }

  void release(CallId call) {
    resident().release(call);
  }

  void reviewLeases() {
    if (affairs() instanceof ActorEffects affairs) {
      affairs.reviewLeases();
    }
  }

  void taskStorage(Consumer<TaskStorage> then) {
    if (resident != null) {
      then.accept(new OwnedTaskStorage(shard, this, resident));
    }
  }

  MoveDelay moveDelay() {
    if (moveDelay == null) {
      moveDelay = new MoveDelay(shard, this);
    }
    return moveDelay;
  }

  EffectsContext post() {
    return ownership.post();
  }

  boolean recorded() {
    return recorded;
  }

  public ActorInspection.Seat describe() {
    return new ActorInspection.Seat(
        occupied(),
        region(),
        location.generation(),
        occupied() ? resident().savedVersion() : 0,
        occupied() && LiveState.hasEnded(state()));
  }

  /** The actor as of the open batch, as an operator sees it. */
  public ActorRow row() {
    return occupied()
        ? OwnershipHeader.rowOf(id, image(), OwnershipHeader.LEASES_ALONE)
        : ActorRow.unsettled(id);
  }

  /** Lists the actor for the change feed if a trade holds it. */
  public void listIfHeld() {
    if (occupied() && resident().isHeld()) {
      shard.meta().changeLogs().note(id, state().length);
    }
  }

  long tradesMade() {
    return resident().savedVersion() == 0 ? 0 : OwnershipHeader.tradesIn(image().header()).made();
  }

  boolean singleInstance() {
    return type.instances() == Instances.SINGLE;
  }

  /** The region that now answers for the location, or 0 if none is known. */
  int region() {
    return host.cluster().topology().successor(location.region());
  }

  boolean occupied() {
    return standing == Standing.RESIDENT;
  }

  boolean handingOver() {
    return standing == Standing.MOVING || !loaded();
  }

  boolean houses(OwnedActor candidate) {
    return standing == Standing.RESIDENT && resident == candidate;
  }

  Standing standing() {
    return standing;
  }

  ActorLocator search() {
    if (search == null) {
      search = new ActorLocator(this, shard, ownership.claims(), id);
    }
    return search;
  }

  private void found() {
    if (search != null) {
      search.found();
    }
  }

  private boolean hasRoomFor(CallAttempt attempt) {
    if (large() && sequencer() instanceof Sequencer it && it.lacksRoomForCalls()) {
      attempt.refuse(
          Answer.Cause.OVERLOADED, "too many large actors are in use here at once; slow down");
      return false;
    }
    if (attempt.isQuery() || !large()) {
      return true;
    }
    if (largeUpdates == null) {
      largeUpdates = new LargeUpdates(this, shard);
    }
    return largeUpdates.admits(attempt);
  }

  /** Null unless the actor is here, and multi-instance. */
  public @Nullable Sequencer sequencer() {
    return standing == Standing.RESIDENT ? resident().sequencer() : null;
  }

  Location location() {
    return location;
  }

  byte[] state() {
    return image().state();
  }

  boolean large() {
    return state().length > LARGE_BYTES;
  }

  void write(byte[] state, byte @Nullable [] change) {
    Check.that(
        (resident == null) == (standing == Standing.POINTER),
        "a pointer holds an actor, or an owner holds none");
    recorded = true;
    save(header(), state, change);
  }

  @Override
  protected void restore(StoredState image) {
    if (image.header().length == 0) {
      location = id.birthRegion() == 0 ? Location.UNKNOWN : new Location(id.birthRegion(), 1);
      return;
    }
    Input header = new Input(image.header());
    OwnershipHeader stored = OwnershipHeader.read(header);
    location = stored.location();
    recorded = stored.recorded(header);
    if (stored.standing() != Standing.POINTER) {
      resident = new OwnedActor(this, shard, type, id);
      resident.readHeader(header, 0);
    }
    standing = stored.standing();
    ownership.putAway().recallHold(this);
  }

  @Override
  protected void afterLoad() {
    if (occupied() && singleInstance()) {
      host.reads().lead().loaded();
    }
    if (affairs() instanceof ActorEffects affairs) {
      affairs.loaded();
    }
  }

  @Override
  protected void restoreEntry(byte[] entry) {
    // The mark of undelivered letters is empty, for they themselves are in the header.
    if (entry.length > 0 && !ownership.tasks().restore(entry)) {
      if (recorded && standing == Standing.POINTER) {
        shard.delete(VerdictPage.of(entry).key(id)); // Its state was never saved (O8).
      } else {
        Objects.requireNonNull(resident().sequencer()).feed().restore(entry);
      }
    }
  }

  @Override
  protected void resume() {
    Check.that(recorded, "an actor has an outbox, but no row");
    if (standing == Standing.MOVING) {
      startHandover();
    } else if (sequencer() instanceof Sequencer sequencer) {
      sequencer.feed().resume();
    }
    if (affairs() instanceof ActorEffects affairs) {
      affairs.resumed();
    }
  }

  @Override
  protected boolean unfinished() {
    return switch (standing) {
      case POINTER -> search != null && search.awaited();
      case RESIDENT ->
          (resident().sequencer() instanceof Sequencer sequencer && sequencer.feed().unfinished())
              || (affairs() instanceof ActorEffects affairs && affairs.unfinished());
      case MOVING -> true;
    };
  }

  @Override
  protected boolean patient() {
    return sequencer() != null
        && !host.budgets().sequencers().halfUsed()
        && !(affairs() instanceof ActorEffects it && it.unfinished());
  }

  @Override
  protected boolean putAway() {
    return occupied() && !resident().keepsCallsWaiting() && ownership.putAway().take(this);
  }

  @Override
  protected @Nullable WakeConditions dormancy(long nowMs) {
    return sequencer() instanceof Sequencer it && !hasOtherBusiness() ? it.dormancy(nowMs) : null;
  }

  /** Whether a resident actor waits for anything but its copies. */
  private boolean hasOtherBusiness() {
    return resident().keepsCallsWaiting()
        || (affairs() instanceof ActorEffects it && it.unfinished());
  }

  @Override
  protected boolean hasWorkDue() {
    return affairs() instanceof ActorEffects it && it.hasRemindersToFire();
  }

  @Override
  protected void reweigh() {
    if (affairs() instanceof ActorEffects affairs) {
      affairs.releaseUnusedRoom();
    }
    if (sequencer() instanceof Sequencer sequencer) {
      sequencer.reweigh(inUse());
    }
  }

  @Override
  protected void leave() {
    super.leave();
    if (affairs() instanceof ActorEffects affairs) {
      affairs.releaseRoom();
    }
    if (largeUpdates != null) {
      largeUpdates.end();
    }
    if (sequencer() instanceof Sequencer sequencer) {
      sequencer.discard();
    }
  }

  @Override
  protected void pursue(long nowMs) {
    if (handover != null) {
      handover.pursue(nowMs);
    } else if (sequencer() instanceof Sequencer sequencer) {
      sequencer.feed().pursue(nowMs);
    }
    if (affairs() instanceof ActorEffects affairs) {
      affairs.pursue();
    }
    if (search != null) {
      search.pursue(nowMs);
    }
  }

  private void startHandover() {
    Handover started = new Handover(shard, ownership, id, image(), location, resident());
    handover = started;
    shard.witnesses().afterWitnessed(location.region(), started::start);
    shard.afterCommit(started::packAhead);
  }

  private void leavePointer() {
    Check.that(standing == Standing.MOVING, "an actor was dropped that had not been given up");
    clearOutbox();
    standing = Standing.POINTER;
    resident = null;
    write(StoredState.NO_BYTES, null);
  }

  private void clearOutbox() {
    if (handover != null) {
      handover.end();
      handover = null;
      ownership.tasks().deleteMarksOf(id);
      shard.delete(StoreKeys.outbox(StoreKeys.Role.HOME, id));
    }
  }

  private void settle(Location here) {
    Check.that(here.generation() >= location.generation(), "the generation of an actor fell");
    standing = Standing.RESIDENT;
    location = here;
    resident = new OwnedActor(this, shard, type, id);
  }

  private int ownRegion() {
    return host.cluster().region();
  }

  @Nullable ActorEffects affairs() {
    return standing == Standing.RESIDENT ? resident().affairs() : null;
  }

  private OwnedActor resident() {
    return Objects.requireNonNull(resident);
  }

  private byte[] header() {
    Output out = new OwnershipHeader(standing, location).write(host.scratch().truncate(0));
    if (resident != null) {
      resident.writeHeader(out);
    }
    return out.toBytes();
  }
}
