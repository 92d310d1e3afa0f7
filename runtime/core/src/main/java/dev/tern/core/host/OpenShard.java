package dev.tern.core.host;

import dev.tern.api.Instances;
import dev.tern.api.View;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.activation.Activations;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.caller.Caller;
import dev.tern.core.cluster.Cluster;
import dev.tern.core.copy.ConfirmedKeys;
import dev.tern.core.copy.Copy;
import dev.tern.core.copy.CopyPages;
import dev.tern.core.copy.IdleCopyPush;
import dev.tern.core.copy.IdleCopyQuery;
import dev.tern.core.copy.InheritedReceiptTransfer;
import dev.tern.core.copy.InheritedReceipts;
import dev.tern.core.copy.KeyHorizon;
import dev.tern.core.copy.RecentClients;
import dev.tern.core.copy.RestingCopySweep;
import dev.tern.core.copy.StorelessCopy;
import dev.tern.core.copy.TailRecovery;
import dev.tern.core.copy.UnheardVerdicts;
import dev.tern.core.copy.VerdictArchiveSweep;
import dev.tern.core.data.StateQuery;
import dev.tern.core.directory.Topology;
import dev.tern.core.effects.DeadLetterIndex;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.ownership.EvacuationPacer;
import dev.tern.core.ownership.Ownership;
import dev.tern.core.ownership.OwnershipRecord;
import dev.tern.core.ownership.ShardEvacuation;
import dev.tern.core.port.Peer;
import dev.tern.core.recovery.ShardContents;
import dev.tern.core.schema.Catalog;
import dev.tern.core.sequencer.Sequencer;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Outbox;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.ShardWitnesses;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.TaskStorage;
import dev.tern.core.sight.ActorInspection;
import dev.tern.core.state.StateRestore;
import dev.tern.core.task.TaskFinisher;
import dev.tern.core.task.TaskUpdateRelay;
import dev.tern.core.watch.StandingQueries;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A shard that is open under one epoch, with all that lives in it. */
final class OpenShard {
  /** A track that waits for its copy to load holds that copy too. */
  private static final int WAITING_TRACK_BYTES = 3000;

  private final Shard shard;
  private final Catalog catalog;
  private final TaskUpdateRelay relays;
  private final TaskFinisher tasks;
  private final Ownership ownership;
  private final Activations<?> homes;
  private final Activations<Copy> copies;
  private final VerdictArchiveSweep archives;
  private final CopyPages pages;
  private final ConfirmedKeys confirmedKeys;
  private final InheritedReceiptTransfer estate;
  private final KeyHorizon horizon;
  private final Counterparts counterparts;
  private final ShardScans scans;
  private final UnknownRegions unknownRegions;

  /** No call for one of these has ever been held there. */
  private final int regionsAtOpening;

  private final UnjournaledKeyWait earlierKeys;
  private final TailRecovery tails;
  private @Nullable ShardEvacuation departure;
  private @Nullable StandingQueries topics;

  /** Whether there are journals of a type that this build lacks. They wait for one that has it. */
  private boolean strangers;

  OpenShard(Shard shard, Catalog catalog, Caller caller, List<Outbox.Sender> senders) {
    this.shard = shard;
    this.catalog = catalog;
    this.relays = new TaskUpdateRelay(shard, caller, catalog);
    this.tasks = new TaskFinisher(shard, caller, relays, catalog, this::taskStorage);
    this.ownership = new Ownership(shard, catalog, caller, tasks);
    this.homes = ownership.homes();
    this.archives = new VerdictArchiveSweep(shard, this::tidyCopy);
    this.pages = new CopyPages(shard, archives);
    this.confirmedKeys = new ConfirmedKeys(shard);
    RecentClients clients = new RecentClients(shard);
    UnheardVerdicts unheard = new UnheardVerdicts(shard);
    this.copies =
        new Activations<>(
            shard,
            StoreKeys.Role.COPY,
            (among, type, id) ->
                new Copy(
                    among,
                    type,
                    id,
                    catalog.dropMark(type),
                    archives,
                    pages,
                    clients,
                    unheard,
                    confirmedKeys,
                    tasks::callAtCopy));
    shard.onOffer(new HomeShortcut(shard, catalog, ownership, copies)::take);
    shard.meta().storedCopies().start();
    this.estate = new InheritedReceiptTransfer(shard);
    this.horizon = new KeyHorizon(shard, catalog, copies);
    shard.outcomes().holdIf(horizon::holds);
    this.counterparts = new Counterparts(shard);
    this.scans = new ShardScans(shard, counterparts);
    this.unknownRegions = new UnknownRegions(shard);
    this.regionsAtOpening = shard.host().cluster().topology().regions().size();
    this.earlierKeys = new UnjournaledKeyWait(shard, this::call);
    this.tails = new TailRecovery(shard, catalog, copies);
    for (Outbox.Sender sender : senders) {
      if (sender.role() == StoreKeys.Role.HOME) {
        ownership.resume(sender.actor());
      } else if (sender.role() == StoreKeys.Role.TASKS) {
        Outbox.read(shard, sender, tasks::restore, () -> {});
      } else if (catalog.type(sender.actor().type()) instanceof ActorType<?> type) {
        copies.resume(type, sender.actor());
      } else {
        strangers = true;
      }
    }
    shard.missedPushes().owed().open(this::mayOwePushes);
    tails.start();
    RestingCopySweep.start(shard, catalog, this::refreshCopy);
  }

  private List<ActorId> mayOwePushes(int region) {
    return ownership.homes().busyIds().stream().filter(it -> !isInStep(it, region)).toList();
  }

  private boolean isInStep(ActorId actor, int region) {
    return ownership.homes().active(actor) instanceof OwnershipRecord home
        && home.loaded()
        && home.sequencer() instanceof Sequencer sequencer
        && sequencer.feed().hasSavedAll(region);
  }

  ShardContents contents() {
    return new ShardContents(shard, ownership, copies);
  }

  DeadLetterIndex deadLetters() {
    return ownership.deadLetters();
  }

  /** Negative if it is overdue. */
  long firstAlarmInMs() {
    return ownership.alarms().firstMs() - shard.host().regionClock().nowMs();
  }

  long idleForMs() {
    boolean busy =
        !homes.active().isEmpty()
            || !copies.active().isEmpty()
            || (topics != null && !topics.isEmpty());
    return busy ? 0 : Math.min(firstAlarmInMs(), tasks.nextRunInMs());
  }

  TaskFinisher tasks() {
    return tasks;
  }

  Shard shard() {
    return shard;
  }

  /** Where most calls of the actor will look for it. */
  Activations<?> calledIn(ActorId actor) {
    return catalog.type(actor.type()) instanceof ActorType<?> it
            && it.instances() == Instances.MULTI
        ? copies
        : homes;
  }

  /** Reads what every call will. The result means nothing. */
  int prefetch(ActorId actor) {
    return (int) (shard.stoppedRuns().pauseMs(actor, false) + shard.clock().receiptTimeS(0))
        + shard.witnesses().prefetch()
        + ownership.homes().restingCount();
  }

  void call(CallAttempt attempt) {
    CallMessage.Call call = attempt.call();
    ActorType<?> type = attempt.method().type();
    attempt.enter(shard);
    boolean task = attempt.method().kind() == ActorMethod.Kind.TASK;
    // A key may be repeated through any region, so a task that has one runs where its actor is.
    boolean atOwner =
        type.instances() == Instances.SINGLE
            || attempt.method() instanceof StateRestore
            || (task && call.id().named())
            || attempt.method() instanceof StateQuery
            || (attempt.isQuery() && call.view() == View.LATEST);
    if (!attempt.forwarded() && !isFor(call.region())) {
      attempt.refuse(
          Answer.Cause.NOT_OWNER,
          "the call is for an earlier region at these addresses; try again");
    } else if (shard.host().standby().objectionTo(attempt.method()) instanceof Answer refusal) {
      attempt.answer(refusal);
    } else if (atOwner && !shard.witnesses().trusted()) {
      attempt.answer(ShardWitnesses.UNTRUSTED);
    } else if (attempt.method() instanceof StateQuery it && it.id() == StateQuery.CHANGES) {
      new ShardChanges(shard, ownership, counterparts).call(attempt);
    } else if (attempt.method() instanceof StateQuery it && it.id() == StateQuery.REMAINS) {
      new RemainsSearch(shard, counterparts, attempt, () -> visitCopy(call.actor(), Copy::erase))
          .start();
    } else if (attempt.method() instanceof StateQuery it && !it.isOfOneActor()) {
      scans.call(attempt);
    } else if (atOwner) {
      if (attempt.forwarded() || admitsRegionOf(attempt)) {
        ownership.call(attempt);
      }
    } else if (attempt.forwarded()) {
      // A copy here would issue a receipt that the caller's region knows nothing of.
      attempt.refuse(
          Answer.Cause.REGION_UNREACHABLE,
          "this actor is multi-instance in its own region; deploy that build here too");
    } else if (!tails.done()) {
      tails.await(() -> call(attempt));
    } else if (!admitsRegionOf(attempt)) {
      // It has been refused, or will come here again.
      return;
    } else if (task) {
      passTaskToCopy(attempt);
    } else if (CopyRefusals.ofAllCalls(shard.host().cluster()) instanceof Answer refusal) {
      attempt.answer(refusal);
    } else if (troubleWaking(call.actor()) instanceof Answer trouble
        && (copies.isDormant(call.actor()) || !StorelessCopy.fitsIn(shard))) {
      attempt.answer(trouble);
    } else if (earlierKeys.admits(attempt)) {
      ActorType<?> hosted = Objects.requireNonNull(catalog.type(call.actor().type()));
      if (!IdleCopyQuery.answer(copies, hosted, attempt)) {
        copies.activate(hosted, call.actor()).enter(attempt);
      }
    }
  }

  private boolean admitsRegionOf(CallAttempt attempt) {
    int region = attempt.call().actor().birthRegion();
    return region <= regionsAtOpening || unknownRegions.admits(attempt, this::call);
  }

  private void passTaskToCopy(CallAttempt attempt) {
    ActorId actor = attempt.call().actor();
    if (shard.storeTrouble() instanceof Answer trouble) {
      attempt.answer(trouble);
    } else if (troubleWaking(actor) instanceof Answer trouble) {
      attempt.answer(trouble);
    } else {
      copies.activate(Objects.requireNonNull(catalog.type(actor.type())), actor).enterTask(attempt);
    }
  }

  private void taskStorage(ActorId actor, Consumer<TaskStorage> then) {
    ownership.taskStorage(actor, then);
  }

  void inquire(CallAttempt attempt, UpdateReceipt receipt) {
    Cluster cluster = shard.host().cluster();
    attempt.enter(shard);
    if (!tails.done()) {
      tails.await(() -> inquire(attempt, receipt));
      return;
    }
    if (!unknownRegions.admits(attempt, again -> inquire(again, receipt))) {
      return;
    }
    if (troubleWaking(receipt.actor()) instanceof Answer trouble) {
      attempt.answer(trouble);
    } else if (receipt.region() == cluster.region()) {
      visitCopy(receipt.actor(), copy -> copy.inquire(attempt, receipt));
    } else if (estate.pending()) {
      attempt.answer(InheritedReceiptTransfer.PENDING);
    } else if (estate.isFrom(receipt.region())
        || cluster.topology().successor(receipt.region()) == cluster.region()) {
      InheritedReceipts.inquire(
          shard,
          attempt,
          receipt,
          untilS ->
              visitCopy(receipt.actor(), copy -> copy.inquireInherited(attempt, receipt, untilS)));
    } else if (cluster
        .topology()
        .is(cluster.topology().successor(receipt.region()), Topology.Standing.LEAVING)) {
      attempt.refuse(
          Answer.Cause.REGION_LEAVING,
          "the region that issued this receipt is leaving; ask it, or its heir shortly");
    } else if (cluster.topology().awaitsDirectory()
        || cluster.topology().is(receipt.region(), Topology.Standing.RECOVERING)) {
      attempt.refuse(
          Answer.Cause.REGION_UNREACHABLE,
          "the region that issued this receipt is being restored; ask its heir afterwards");
    } else {
      attempt.answer(
          new Answer.Invalid(
              Answer.Flaw.NOT_FOUND, "another region issued this receipt; ask a node there"));
    }
  }

  /** What is watched here. It is made at the first watch, so that other shards pay nothing. */
  StandingQueries topics(StandingQueries.Desk desk) {
    if (topics == null) {
      topics = new StandingQueries(shard, desk, ownership);
    }
    return topics;
  }

  void inspect(ActorId actor, Consumer<ActorInspection> then) {
    ownership.visit(
        actor,
        home -> {
          ActorInspection.Seat seat = home.describe();
          if (catalog.type(actor.type()) instanceof ActorType<?> it
              && it.instances() == Instances.MULTI) {
            visitCopy(actor, copy -> then.accept(new ActorInspection(seat, copy.describe())));
          } else {
            then.accept(new ActorInspection(seat, null));
          }
        });
  }

  /** Where a call would be refused or held, a track is dropped, since its client repeats it. */
  void track(CallMessage.Track track, Peer from) {
    ActorId actor = track.actor();
    if (!isFor(track.region())
        || calledIn(actor) != copies
        || !unknownRegions.known(actor.birthRegion())
        || copies.staysDormant(actor)
        || !hasRoomFor(track)) {
      return;
    }
    int bytes = WAITING_TRACK_BYTES + track.weightBytes();
    shard.tracking().take(bytes);
    Consumer<Copy> turn =
        copy -> {
          shard.tracking().take(-bytes);
          copy.track(track, from);
        };
    tails.await(() -> visitCopy(actor, turn));
  }

  private boolean takesWithoutStore(ShardMessage.AboutActor message) {
    ActorId actor = message.actor();
    return message instanceof ShardMessage.Glance
        ? ownership.homes().atHand(actor)
        : copies.atHand(actor) || ownership.homes().inMemory(actor);
  }

  private boolean hasRoomFor(CallMessage.Track track) {
    Copy active = copies.active(track.actor());
    if (active != null && active.loaded() && track.onlyFloor()) {
      return true;
    }
    return (active == null || active.takesTurns())
        && shard.storeTrouble() == null
        && troubleWaking(track.actor()) == null
        && !shard.host().budgets().tracking().exceeded();
  }

  private @Nullable Answer troubleWaking(ActorId copy) {
    return CopyRefusals.ofLoads(shard, copies.isDormant(copy)) instanceof Answer trouble
            && !copies.inMemory(copy)
        ? trouble
        : null;
  }

  /** Whether the shard answers for every receipt. A region that joins again first has to ask. */
  boolean ready() {
    return !estate.pending();
  }

  void receive(int from, ShardMessage message) {
    switch (message) {
      case ShardMessage.Returned it when counterparts.takes(it) -> {}
      case ShardMessage.FetchEstate request -> estate.serve(from, request);
      case ShardMessage.EstatePage page -> estate.take(page);
      case ShardMessage.AwaitJournals request -> {
        if (!strangers && tails.done() && ready()) {
          horizon.serve(from, request);
        }
      }
      case ShardMessage.JournalsResolved answer -> horizon.take(from, answer);
      case ShardMessage.Relay relay -> relays.receive(from, relay);
      case ShardMessage.Relayed reply -> relays.receive(reply);
      case ShardMessage.Glimpse glimpse -> {
        if (copies.active(glimpse.actor()) instanceof Copy copy) {
          copy.take(glimpse);
        }
      }
      case ShardMessage.EarlierKeys keys -> confirmedKeys.take(keys);
      case ShardMessage.Unused unused -> {
        if (copies.active(unused.actor()) instanceof Copy copy) {
          copy.isUnusedIn(from);
        }
      }
      case ShardMessage.LastClaim claim -> {
        if (copies.active(claim.actor()) instanceof Copy copy) {
          copy.lastClaimOf(from, claim.position());
        }
      }
      default -> passToActor(from, message);
    }
  }

  private void passToActor(int from, ShardMessage message) {
    if (message instanceof ShardMessage.Glance glance && !takesWithoutStore(glance)) {
      ownership.claims().answerWithoutStore(from, glance);
    }
    // While the store is away, loads would only pile up. The sender will repeat itself.
    if (message instanceof ShardMessage.AboutActor about
        && shard.storeTrouble() != null
        && !takesWithoutStore(about)) {
      if (message instanceof ShardMessage.ToCopy) {
        shard.missedPushes().dropPush();
      }
      return;
    }
    if (message instanceof ShardMessage.ToCopy news) {
      if (copies.staysDormant(news.actor(), from)) {
        shard.missedPushes().dropPush();
      } else if (!CopyRefusals.makeRoomFor(shard, from, news)) {
        if (copies.active(news.actor()) == null) {
          shard.missedPushes().dropPush();
        }
      } else if (!shard.batchFull()) {
        passToCopy(news);
      }
      return;
    }
    if (message instanceof ShardMessage.Moved moved && copies.active(moved.actor()) != null) {
      visitCopy(moved.actor(), copy -> copy.learn(moved.location()));
    }
    ownership.receive(from, message);
  }

  private void passToCopy(ShardMessage.ToCopy news) {
    if (news instanceof ShardMessage.Push push) {
      confirmedKeys.add(push.actor(), push.sequencer().era(), push.keys().keys());
    }
    boolean watched = topics != null && topics.watches(news.actor());
    if (!savesAtRest(news, watched)) {
      visitCopy(news.actor(), copy -> copy.receive(news, watched));
    }
  }

  private boolean savesAtRest(ShardMessage.ToCopy news, boolean watched) {
    return news instanceof ShardMessage.Push push
        && catalog.type(push.actor().type()) instanceof ActorType<?> type
        && IdleCopyPush.take(copies, type, push, watched);
  }

  void followOwners() {
    shard.run(ownership::followOwners);
    if (topics != null) {
      shard.run(topics::followOwners);
    }
  }

  /**
   * Starts emptying the shard, if the region is leaving. That waits for a restore, whose heir this
   * region may be: a pointer that came after the shard had passed its own on would be lost with it.
   */
  void departIfLeaving(EvacuationPacer exodus) {
    Cluster cluster = shard.host().cluster();
    Topology.Region own = cluster.topology().region(cluster.region());
    if (cluster.topology().recovering()) {
      return;
    }
    if (departure != null || own == null || own.standing() != Topology.Standing.LEAVING) {
      return;
    }
    if (shard.meta().lostLately()) {
      shard.schedule(10_000, () -> departIfLeaving(exodus));
      return;
    }
    departure =
        new ShardEvacuation(
            shard, ownership, this::drained, () -> Copy.anyStranded(copies), exodus);
    departure.start(own.heir());
  }

  String obstacle() {
    if (shard.meta().lostLately()) {
      return "a loss was accepted in the last 15 minutes; wait for them to pass";
    }
    return departure == null ? "" : departure.obstacle();
  }

  boolean emptied() {
    return departure != null && departure.emptied();
  }

  int actorsInMemory() {
    return ownership.homes().restingCount() + copies.restingCount();
  }

  /** Evicts one of the actors or copies at rest, and returns false if there is none. */
  boolean evictOne() {
    int resting = actorsInMemory();
    return resting > 0
        && (shard.host().loop().random().nextInt(resting) < copies.restingCount()
                ? copies
                : ownership.homes())
            .evictOne();
  }

  void evictIdle(long idleS) {
    ownership.homes().evictIdle(idleS);
    copies.evictIdle(idleS);
  }

  void discard() {
    ownership.discard();
    copies.discard();
    pages.discard();
    confirmedKeys.discard();
    tasks.discard();
    shard.meta().storedCopies().discard();
    if (topics != null) {
      topics.discard();
    }
    if (departure != null) {
      departure.abandon();
    }
  }

  private boolean drained() {
    return !strangers
        && tails.done()
        && ready()
        && !copies.anyDormantUpdates()
        && copies.active().stream().allMatch(Copy::drained);
  }

  private boolean isFor(int region) {
    boolean own = region == 0 || region == shard.host().cluster().region();
    if (!own) {
      shard.host().stats().add(HostStats.Event.CALL_OF_OTHER_REGION);
    }
    return own;
  }

  /** One that must stay dormant is left to a later pass. */
  private void tidyCopy(ActorId actor) {
    if (!copies.staysDormant(actor)) {
      visitCopy(actor, Copy::tidy);
    }
  }

  private void refreshCopy(ActorId actor) {
    if (tails.done()
        && shard.storeTrouble() == null
        && troubleWaking(actor) == null
        && !copies.staysDormant(actor)) {
      visitCopy(actor, Copy::follow);
    }
  }

  private void visitCopy(ActorId actor, Consumer<Copy> turn) {
    ActorType<?> type = catalog.type(actor.type());
    if (type != null && type.instances() == Instances.MULTI) {
      Copy copy = copies.activate(type, actor);
      copy.submit(() -> turn.accept(copy));
    }
  }
}
