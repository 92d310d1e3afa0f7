package dev.tern.core.ownership;

import dev.tern.api.Tern;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.activation.Activations;
import dev.tern.core.copy.InheritedReceipts;
import dev.tern.core.effects.DeadLetterIndex;
import dev.tern.core.effects.EffectsContext;
import dev.tern.core.effects.PresenceHolds;
import dev.tern.core.effects.ReminderIndex;
import dev.tern.core.link.Backoff;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.link.ShardMessage.Bequeathed;
import dev.tern.core.link.ShardMessage.Bequest;
import dev.tern.core.link.ShardMessage.Moved;
import dev.tern.core.link.ShardMessage.Release;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.PendingWork;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.ShardClock;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.shard.TaskPartner;
import dev.tern.core.shard.TaskStorage;
import dev.tern.core.shard.WakePacer;
import dev.tern.core.state.LiveState;
import dev.tern.core.store.Store;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/** The homes of one shard, and the way to them for calls and messages. */
public final class Ownership {
  private final Shard shard;
  private final Catalog catalog;
  private final EffectsContext post;
  private final ResidentTasks tasks;
  private final Activations<OwnershipRecord> homes;
  private final HandoverProtocol transfers;
  private final CallForwarder forwarding;
  private final ShardClaims claims;
  private final ErasureSpread erasures;
  private final PutAwayActors putAway;
  private final PutOffMessages putOff;
  private final Long2ObjectOpenHashMap<LongConsumer> bequests = new Long2ObjectOpenHashMap<>(2);

  public Ownership(Shard shard, Catalog catalog, Tern caller, ResidentTasks tasks) {
    this.tasks = tasks;
    this.shard = shard;
    this.catalog = catalog;
    this.homes =
        new Activations<>(
            shard,
            StoreKeys.Role.HOME,
            (among, type, actor) -> new OwnershipRecord(this, among, type, actor));
    this.putAway = new PutAwayActors(shard, this::activate);
    this.putOff = new PutOffMessages(shard, this);
    this.claims = new ShardClaims(shard);
    this.erasures = new ErasureSpread(shard, this);
    this.transfers = new HandoverProtocol(shard);
    this.forwarding = new CallForwarder(shard, this, transfers);
    this.post =
        new EffectsContext(
            shard,
            catalog,
            caller,
            new ReminderIndex(shard, this::ring),
            new PresenceHolds(shard, actor -> visit(actor, OwnershipRecord::reviewLeases)),
            tasks);
    if (catalog.hasEffects() || shard.host().cluster().topology().schemas().hadEffects()) {
      post.alarms().resume();
    }
    erasures.follow();
  }

  Catalog catalog() {
    return catalog;
  }

  public ShardClaims claims() {
    return claims;
  }

  public PresenceHolds holds() {
    return post.holds();
  }

  public ReminderIndex alarms() {
    return post.alarms();
  }

  public DeadLetterIndex deadLetters() {
    return post.deadLetters();
  }

  public Activations<OwnershipRecord> homes() {
    return homes;
  }

  public void call(CallAttempt attempt) {
    if (shard.loadTrouble() instanceof Answer.Refused trouble
        && !homes.inMemory(attempt.call().actor())) {
      attempt.answer(trouble);
      return;
    }
    // Only the catalog's own type has the services that its constructor takes.
    ActorId actor = attempt.call().actor();
    OwnershipRecord home = homes.activate(typeOf(actor), actor);
    home.submit(attempt, () -> home.call(attempt));
  }

  /** Whether the actor is here and awake, which costs nothing to find out. */
  public boolean isAwakeHere(ActorId actor) {
    return homes.active(actor) instanceof OwnershipRecord home && home.loaded() && home.occupied();
  }

  /** Tells the region that is believed to have the actor, or 0 if none is known. */
  public void locate(ActorId actor, IntConsumer then) {
    visit(actor, home -> then.accept(home.region()));
  }

  /** Takes any message but a forwarded call and a push, which are not the homes' to read. */
  public void receive(int from, ShardMessage message) {
    switch (message) {
      case ShardMessage.Returned it -> forwarding.returned(it);
      case ShardMessage.Redirect it -> forwarding.redirected(it);
      case ShardMessage.Pull it when lacks(it.actor()) -> {}
      case ShardMessage.Locate it ->
          visitFor(from, it.actor(), home -> transfers.locate(home, from));
      case ShardMessage.Unborn it when lacks(it.actor()) -> {}
      case ShardMessage.ToSequencer it when lacks(it.actor()) -> {}
      case Moved it when homes.active(it.actor()) == null -> {}
      case Moved it -> visitFor(from, it.actor(), home -> home.correct(it.location()));
      case ShardMessage.Pull it ->
          visitFor(from, it.actor(), home -> transfers.receive(home, from, it));
      case ShardMessage.Handover it ->
          visitFor(from, it.actor(), home -> transfers.receive(home, from, it));
      case ShardMessage.Taken it -> visitFor(from, it.actor(), home -> home.receive(it));
      case ShardMessage.Unborn it ->
          visitFor(from, it.actor(), home -> transfers.unborn(home, from, it.believed()));
      case ShardMessage.ToSequencer it ->
          visitInTurn(from, it, home -> transfers.receive(home, from, it));
      case ShardMessage.Glance it ->
          visitInTurn(from, it, home -> transfers.receive(home, from, it));
      case ShardMessage.AskKeys it when lacks(it.actor()) -> {}
      case ShardMessage.AskKeys it ->
          visitInTurn(from, it, home -> transfers.receive(home, from, it));
      case Release it when it.atCopy() ->
          shard
              .outcomes()
              .release(StoreKeys.memory(it.actor(), shard.host().cluster().region(), it.id()));
      case Release it -> release(from, it);
      case Bequest it -> inherit(from, it);
      case Bequeathed it -> {
        LongConsumer then = bequests.remove(it.ticket());
        if (then != null) {
          then.accept(it.clockS());
        }
      }
      case ShardMessage.Watching _,
          ShardMessage.AboutMarks _,
          ShardMessage.AboutLink _,
          ShardMessage.Offences _,
          ShardMessage.Forward _,
          ShardMessage.Relay _,
          ShardMessage.Relayed _,
          ShardMessage.ToCopy _,
          ShardMessage.Glimpse _,
          ShardMessage.EarlierKeys _,
          ShardMessage.Unused _,
          ShardMessage.LastClaim _,
          ShardMessage.AwaitJournals _,
          ShardMessage.JournalsResolved _,
          ShardMessage.FetchEstate _,
          ShardMessage.EstatePage _ ->
          throw new IllegalArgumentException("not for a home: " + message);
    }
  }

  /**
   * Runs a turn on an actor's home. If this build lacks the type, the sender is left to repeat
   * itself.
   */
  public void visit(ActorId actor, Consumer<OwnershipRecord> turn) {
    if (!lacks(actor)) {
      visitAny(actor, turn);
    }
  }

  /** Even if this build lacks the type, so the turn must not create or run the actor. */
  void visitAny(ActorId actor, Consumer<OwnershipRecord> turn) {
    OwnershipRecord home = homes.activate(typeOf(actor), actor);
    home.submit(() -> turn.accept(home));
  }

  /** Takes up an actor that has entries in the outbox. */
  public void resume(ActorId actor) {
    homes.resume(typeOf(actor), actor);
  }

  OwnershipRecord activate(ActorId actor) {
    return homes.activate(typeOf(actor), actor);
  }

  private ActorType<?> typeOf(ActorId actor) {
    return catalog.typeOrStandIn(actor.type());
  }

  private boolean lacks(ActorId actor) {
    return catalog.type(actor.type()) == null;
  }

  /** The same, on another region's word. That region may be lost by when the home has loaded. */
  private void visitFor(int from, ActorId actor, Consumer<OwnershipRecord> turn) {
    visitAny(actor, unlessLost(from, turn));
  }

  /** The same, once the host has memory for the actor's sequencer. */
  private void visitInTurn(
      int from, ShardMessage.AboutActor message, Consumer<OwnershipRecord> turn) {
    putOff.receive(from, message, unlessLost(from, turn));
  }

  private Consumer<OwnershipRecord> unlessLost(int from, Consumer<OwnershipRecord> turn) {
    return home -> {
      if (!shard.host().cluster().topology().lost(from)) {
        turn.accept(home);
      }
    };
  }

  /** Gives back all memory, once the shard is closed. */
  public void discard() {
    homes.discard();
    putOff.discard();
  }

  /** See {@link CallForwarder#followOwners}. */
  public void followOwners() {
    erasures.follow();
    forwarding.followOwners();
  }

  /** Lists for the change feed each actor that a trade holds. */
  public void listHeld() {
    homes.active().forEach(OwnershipRecord::listIfHeld);
    putAway.listHeld();
  }

  PutAwayActors putAway() {
    return putAway;
  }

  CallForwarder forwarding() {
    return forwarding;
  }

  void startTask(CallAttempt attempt, OwnershipRecord home, OwnedActor resident) {
    tasks.call(
        attempt,
        LiveState.isDeleted(home.state()),
        () -> new OwnedTaskStorage(shard, home, resident));
  }

  /** Passes on the storage of an actor's tasks, unless the actor has gone, and their marks too. */
  public void taskStorage(ActorId actor, Consumer<TaskStorage> then) {
    visitAny(actor, home -> home.taskStorage(then));
  }

  ResidentTasks tasks() {
    return tasks;
  }

  EffectsContext post() {
    return post;
  }

  private void ring(ActorId actor, long alarmMs, Runnable heard) {
    if (lacks(actor)) {
      heard.run();
    } else {
      shard.host().wakes().add(shard, wake -> ringInTurn(actor, alarmMs, wake, heard));
    }
  }

  private void ringInTurn(ActorId actor, long alarmMs, WakePacer.Wake wake, Runnable heard) {
    OwnershipRecord home = homes.activate(typeOf(actor), actor);
    home.submit(wake, () -> home.ring(alarmMs), heard);
  }

  /** Has a region, or whichever answers for it by then, durably keep some memories and pointers. */
  void bequeath(int region, List<Store.Entry> memories, List<Moved> pointers, Runnable then) {
    deliver(region, memories, pointers, _ -> then.run());
  }

  /** Tells a time on a region's shard clock before which nothing bequeathed later is kept. */
  void readClockOf(int region, LongConsumer then) {
    deliver(region, List.of(), List.of(), then);
  }

  private void deliver(
      int region, List<Store.Entry> memories, List<Moved> pointers, LongConsumer then) {
    Bequest bequest = new Bequest(shard.nextTicket(), memories, pointers);
    Backoff retry = new Backoff();
    PendingWork.Chore delivery =
        nowMs -> {
          if (shard.closed() || !bequests.containsKey(bequest.ticket())) {
            return false;
          }
          int successor = shard.host().cluster().topology().successor(region);
          if (shard.host().links().carries(successor, shard.number(), bequest)) {
            retry.putOff(nowMs);
          } else if (shard.reaches(successor) && retry.fire(nowMs)) {
            shard.send(successor, bequest);
          }
          return true;
        };
    bequests.put(bequest.ticket(), then);
    delivery.attend(shard.host().loop().millis());
    shard.host().chores().add(delivery);
  }

  private void release(int from, Release it) {
    if (shard.outcomes().awaited().remove(it.actor(), it.id())) {
      shard.host().stats().add(HostStats.Event.OUTCOME_RELEASED);
      notePartnerAbroad(from, it);
    } else {
      visit(it.actor(), home -> release(home, from, it));
    }
  }

  private void release(OwnershipRecord home, int from, Release it) {
    if (home.occupied()) {
      home.release(it.id());
      notePartnerAbroad(from, it);
    } else if (home.region() != 0 && it.hopsLeft() > 0) {
      shard.send(home.region(), it.forwarded());
      if (from == shard.host().cluster().region() && it.updatedBy() instanceof ActorId other) {
        long nowMs = shard.host().regionClock().nowMs();
        new TaskPartner(other, it.actor(), home.region(), nowMs).keepIn(shard, it.actor());
      }
    }
  }

  private void notePartnerAbroad(int from, Release it) {
    if (from != shard.host().cluster().region() && it.updatedBy() instanceof ActorId other) {
      long nowMs = shard.host().regionClock().nowMs();
      new TaskPartner(it.actor(), other, from, nowMs).keepIn(shard, it.actor());
    }
  }

  private void inherit(int from, Bequest bequest) {
    if (shard.sealed() && from != shard.host().cluster().region()) {
      return;
    }
    // Saved with the answer, so that no crash sets the clock far back from what the sender is told.
    shard.meta().saveClockIfAheadS(ShardClock.SLACK_S);
    Bequeathed taken = new Bequeathed(bequest.ticket(), shard.clockS());
    Map<ActorId, List<Store.Entry>> outcomes = new LinkedHashMap<>();
    List<Store.Entry> memories = new ArrayList<>(bequest.memories());
    shard
        .outcomes()
        .inherit(memories.stream().filter(it -> StoreKeys.isErasure(it.key())).toList());
    memories.removeIf(it -> StoreKeys.isErasure(it.key()));
    memories.removeIf(shard.witnesses()::inherit);
    memories.removeIf(it -> StoreKeys.isMarkOfTaskAtCopy(it.key()) && tasks.adopt(it.value()));
    for (Store.Entry entry : memories) {
      if (StoreKeys.isOutcome(entry.key())) {
        outcomes.computeIfAbsent(StoreKeys.actorOf(entry.key()), _ -> new ArrayList<>()).add(entry);
      } else {
        shard.outcomes().inherit(List.of(entry));
      }
    }
    int[] unsaved = {bequest.pointers().size() + outcomes.size() + 2};
    Runnable saved =
        () -> {
          if (--unsaved[0] == 0) {
            shard.afterCommit(() -> shard.send(from, taken));
          }
        };
    InheritedReceipts.adoptKeys(shard, from, memories, saved);
    outcomes.forEach(
        (actor, entries) ->
            visitFor(
                from,
                actor,
                home -> {
                  // Once their handover has come, a key may have been forgotten and used again.
                  entries.removeIf(it -> home.hasHad(StoredOutcome.read(it.value()).generation()));
                  shard.outcomes().inherit(entries);
                  saved.run();
                }));
    for (Moved pointer : bequest.pointers()) {
      visitFor(
          from,
          pointer.actor(),
          home -> {
            home.inherit(pointer.location());
            saved.run();
          });
    }
    saved.run();
  }
}
