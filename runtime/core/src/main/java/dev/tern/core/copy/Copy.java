package dev.tern.core.copy;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.activation.Activation;
import dev.tern.core.activation.Activations;
import dev.tern.core.activation.WakeConditions;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.directory.ClaimPosition;
import dev.tern.core.directory.Location;
import dev.tern.core.link.ShardMessage.Ahead;
import dev.tern.core.link.ShardMessage.AtWork;
import dev.tern.core.link.ShardMessage.Glimpse;
import dev.tern.core.link.ShardMessage.Push;
import dev.tern.core.link.ShardMessage.Received;
import dev.tern.core.link.ShardMessage.Results;
import dev.tern.core.link.ShardMessage.ToCopy;
import dev.tern.core.port.Peer;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.sight.ActorInspection;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.StoredState;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * This region's copy of one multi-instance actor: it follows the sequencer, and saves what it
 * hears. Its {@link CopyCallHandler} answers the calls.
 */
public final class Copy extends Activation {
  /** The newest confirmed state that the copy has. Its callers may be shown an earlier one. */
  private final ConfirmedPrefix prefix;

  private final PrefixAge age;
  private final CopyUse use;
  private final Journal journal;
  private final TentativeView view;
  private final PushedState pushed;
  private final ViewFloor floor;
  private final StoredResults results;
  private final ViewGate gate;
  private final VerdictDelivery deliveries;
  private final CopyCheckpointer saves;
  private final VerdictStore numbered;
  private final Receipts receipts;
  private final Subscription subscription;
  private final StreamQueues queues;
  private final CopyMemoryUsage footprint;
  private final CopyCallHandler teller;
  private final PushReceiver pushes;
  private final HeldCalls anteroom;
  private final ConfirmedKeys confirmedKeys;
  private final EmptyViewGuard emptyView;
  private final ViewSnapshots snapshots;
  private final CopyContents contents;

  /** Takes the call of a task, and whether the actor's deletion has been confirmed. */
  private final BiConsumer<CallAttempt, Boolean> tasks;

  private @Nullable StorelessCopy standIn;
  private boolean hasTail;

  public Copy(
      Activations<?> among,
      ActorType<?> type,
      ActorId id,
      int dropMark,
      VerdictArchiveSweep sweep,
      CopyPages pages,
      RecentClients clients,
      UnheardVerdicts unheard,
      ConfirmedKeys confirmedKeys,
      BiConsumer<CallAttempt, Boolean> tasks) {
    super(among, type, id);
    this.tasks = tasks;
    this.confirmedKeys = confirmedKeys;
    age = new PrefixAge(type, dropMark);
    use = new CopyUse(shard);
    emptyView = new EmptyViewGuard(shard, id);
    prefix = new ConfirmedPrefix(type, id, host);
    ConfirmedPrefix shown = new ConfirmedPrefix(type, id, host);
    subscription = new Subscription(shard, id);
    journal = new Journal(shard, id, this, subscription);
    view = new TentativeView(shard, this, journal, subscription, shown::instantiate, this::thaw);
    gate = new ViewGate(shard, this, journal, view, this::decided);
    deliveries = new VerdictDelivery(shard, id, gate, unheard);
    saves = new CopyCheckpointer(shard, this, deliveries, gate, this::persist, prefix);
    var accountPages = pages.of(id, StoreKeys.PagedTable.ACCOUNTS);
    var markPages = pages.of(id, StoreKeys.PagedTable.STREAM_MARKS);
    numbered =
        new VerdictStore(
            shard, id, this, journal.ids(), deliveries, saves, sweep, clients, accountPages);
    receipts = new Receipts(shard, id, this, numbered, deliveries);
    queues = new StreamQueues(shard);
    footprint = new CopyMemoryUsage(shard, journal, view, subscription, deliveries);
    RunReadings readings = new RunReadings(shard, journal, view, subscription, footprint);
    teller =
        new CopyCallHandler(
            shard,
            this,
            shown,
            journal,
            view,
            subscription,
            numbered,
            receipts,
            saves,
            queues,
            readings,
            new CopyRuns(shard, id));
    results = new StoredResults(shard, this, numbered);
    floor = new ViewFloor(shard, id, this::floorIsHeld);
    pushed =
        new PushedState(
            shard,
            this,
            floor,
            prefix,
            shown,
            journal,
            view,
            saves,
            page -> results.confirm(page, receipts::decide));
    pushes = new PushReceiver(shard, id, prefix, pushed, journal, subscription, saves);
    anteroom =
        new HeldCalls(
            shard, this, subscription, pushed, floor, view, readings, this::serve, this::thaw);
    CopyHeaderParts headerParts =
        new CopyHeaderParts(
            shard,
            prefix,
            pushed,
            age,
            use,
            subscription,
            numbered,
            journal.marks(),
            accountPages,
            markPages);
    snapshots = new ViewSnapshots(shard, this, journal, view, saves, this::basis);
    contents = new CopyContents(headerParts, journal, results, snapshots);
  }

  /** Runs an update, a run of them, or a query of the tentative or confirmed view. */
  public void enter(CallAttempt first) {
    for (CallAttempt next = first; next != null; ) {
      CallAttempt attempt = next;
      // A stand-in knows no runs.
      next = loaded() ? null : attempt.leaveRun();
      enterWhole(attempt);
    }
  }

  private void enterWhole(CallAttempt attempt) {
    if (standIn == null && !loaded() && !hasOutbox() && !hasTail) {
      standIn =
          new StorelessCopy(
              shard, type, this, floor, journal, numbered, receipts, teller, footprint);
    }
    if (standIn == null || damaged() || !standIn.serves(attempt)) {
      submit(attempt, () -> call(attempt));
    } else {
      load(attempt.place());
    }
  }

  /** Takes up the parts that an earlier epoch left of the journal. No call has come yet. */
  void inherit(List<TailPart> tail) {
    hasTail = true;
    submit(
        () -> {
          use.note();
          TailPart.forEachThatFollows(journal, tail, teller::inherit);
          view.forget();
          if (!journal.isEmpty()) {
            follow();
          }
        });
  }

  /** Passes the call of a task on, once the copy knows as much as it would for a query. */
  public void enterTask(CallAttempt attempt) {
    submit(attempt, () -> call(attempt));
  }

  private void serve(CallAttempt attempt) {
    if (pushed.belowFloor()) {
      attempt.answer(ViewFloor.NOT_REACHED);
    } else if (attempt.method().kind() != ActorMethod.Kind.TASK) {
      teller.serve(attempt);
    } else if (!attempt.answered()) {
      tasks.accept(attempt, LiveState.isDeleted(prefix.state()));
    }
  }

  public void take(Glimpse glimpse) {
    if (standIn != null) {
      standIn.take(glimpse);
    } else if (subscription.sought()) {
      submit(() -> found(glimpse.sequencer()));
    }
  }

  /** Takes a region's word that it has no update of the actor. */
  public void isUnusedIn(int region) {
    emptyView.isUnusedIn(region);
  }

  /** Takes the word of a region that has yet to look in its store. */
  public void lastClaimOf(int region, ClaimPosition position) {
    emptyView.askDirectory(region, position);
  }

  EmptyViewGuard emptyView() {
    return emptyView;
  }

  private void found(Location sequencer) {
    subscription.waitAfresh();
    learn(sequencer);
  }

  private void call(CallAttempt attempt) {
    if (footprint.refusalToWait(prefix.state().length) instanceof Answer refusal) {
      attempt.answer(refusal);
      return;
    }
    footprint.called();
    use.note();
    if (use.mustBeSaved() && subscription.current()) {
      saves.soon();
    }
    if (pushed.belowFloor() || subscription.mayFollowUnsavedView()) {
      anteroom.doubtView();
    }
    pushed.riseToFloor();
    subscription.begin(prefix.version());
    subscription.renewIfInDoubt(prefix.version());
    if (attempt.isQuery() && prefix.version() == 0 && !subscription.current()) {
      emptyView.askSoon(this, subscription);
    }
    pushes.settle();
    anteroom.enter(attempt);
  }

  public void track(CallMessage.Track track, Peer from) {
    numbered.track(track, from);
  }

  /** For an erased actor: catches up, and is saved without earlier states or any result. */
  public void erase() {
    follow();
    subscription.renewIfInDoubt(prefix.version());
    numbered.dropResults();
    saveWholeNext();
    saves.soon();
  }

  /** Whether a stored copy's header has the result of any update. */
  public static boolean hasResults(byte[] header) {
    return CopyHeader.read(header).accounts().all().stream().anyMatch(it -> it.payloadBytes() > 0);
  }

  /** Deletes what has expired of the archive. */
  public void tidy() {
    numbered.tidy();
    expirePages();
  }

  private void expirePages() {
    if (contents.anyPageExpiring()) {
      saves.soon();
    }
  }

  public void inquire(CallAttempt attempt, UpdateReceipt receipt) {
    inquiries().answer(attempt, receipt);
  }

  /** Answers for a named update of which the region that issued the receipt left no trace. */
  public void inquireInherited(CallAttempt attempt, UpdateReceipt receipt, long untilS) {
    inquiries().answerNamed(attempt, receipt, () -> shard.clockS() < untilS);
  }

  /** Starts to follow the sequencer, if the copy does not already. */
  public void follow() {
    use.note();
    subscription.begin(prefix.version());
  }

  private ReceiptResolver inquiries() {
    return new ReceiptResolver(shard, receipts, numbered, deliveries, saves, teller);
  }

  /** Takes a hint of where the sequencer is. */
  public void learn(Location location) {
    pushes.startOverIfRestored(location);
    if (subscription.learn(location)) {
      if (subscription.awaited()) {
        subscription.ask(prefix.version());
      }
      journal.sequencerMoved();
      anteroom.thaw();
    }
  }

  /** Null if the region has never used the actor. */
  public ActorInspection.@Nullable Copy describe() {
    return subscription.number() == 0 && prefix.version() == 0
        ? null
        : new ActorInspection.Copy(
            prefix.version(),
            journal.accepted() - journal.resolved(),
            journal.waitedMs(),
            subscription.staleMs());
  }

  /** Where the copy takes its sequencer to be. */
  public Location sequencer() {
    return subscription.sequencer();
  }

  /** The same, of a copy that is only stored. */
  public static Location sequencerIn(byte[] stored) {
    return CopyHeader.read(StoredState.load(stored).header()).sequencer();
  }

  public void receive(ToCopy news, boolean watched) {
    switch (news) {
      case Ahead it -> {
        journal.sequencerAtWork();
        pushed.addVerdicts(it.verdicts());
      }
      case AtWork it -> journal.take(it);
      case Results it -> results.store(it, pushed.decided(), journal.closedThrough());
      case Received it -> journal.take(it);
      case Push it -> {
        pushes.take(it, use.tooOldToFollow(), watched);
        noteAge();
        thaw();
      }
    }
  }

  /** See {@link IdleCopyPush}. */
  void receiveAgain(Push push, long arrivedMs, boolean watched) {
    receive(push, watched);
    pushed.waitingSince(arrivedMs);
  }

  /**
   * Saves a push in the open batch, which has the sequencer's save too, and returns whether it has
   * all of it. Nothing of it is shown or told until that batch is confirmed.
   */
  public boolean takeAtOnce(Push push) {
    confirmedKeys.add(id, push.sequencer().era(), push.keys().keys());
    return !use.tooOldToFollow()
        && image().header().length <= LARGE_BYTES
        && pushes.takeAtOnce(push);
  }

  /**
   * Whether every update that got a receipt has its verdict, in the open batch or an earlier one.
   */
  public boolean drained() {
    return loaded()
        && !results.anyKept()
        && ((journal.isEmpty() && saves.clean())
            || receipts.noneIssuedBeyond(contents.savedVerdicts()));
  }

  /** Whether any has updates that can get no verdict until a partition heals. */
  public static boolean anyStranded(Activations<Copy> copies) {
    return copies.anyDormantCutOff()
        || copies.active().stream()
            .anyMatch(it -> !it.journal.isEmpty() && !it.subscription.reachable());
  }

  ConfirmedKeys confirmedKeys() {
    return confirmedKeys;
  }

  ViewSnapshots snapshots() {
    return snapshots;
  }

  PrefixAge age() {
    return age;
  }

  private void noteAge() {
    if (subscription.current()) {
      age.follows(prefix.version());
    }
  }

  Journal journal() {
    return journal;
  }

  /** When a caller last used the copy, on the shard's clock. */
  long usedAtS() {
    return use.atS();
  }

  @Override
  protected void readBeside(StoredState stored, Runnable then) {
    contents.loadPages(stored, () -> confirmedKeys.whenLoaded(then));
  }

  @Override
  protected void restore(StoredState image) {
    contents.restore(image);
  }

  @Override
  protected byte @Nullable [] restoreSummary(byte[] entry) {
    return ViewSnapshot.isOne(entry) ? snapshots.restore(entry, type) : null;
  }

  @Override
  protected void restoreEntry(byte[] entry) {
    contents.restoreEntry(entry);
    reweigh();
  }

  @Override
  protected void afterLoad() {
    footprint.read();
    anteroom.expect(waitingTurns());
    if (standIn != null) {
      shard.missedPushes().unsaved().saved(id(), prefix.version());
      floor.saved(sequencer(), prefix.version());
      standIn.handOver(pushed);
      standIn = null;
    }
  }

  @Override
  protected void resume() {
    numbered.dropOutboxMark();
    use.note();
    subscription.begin(prefix.version());
    journal.rewind();
    reweigh();
    footprint.loaded();
  }

  @Override
  protected boolean unfinished() {
    return !journal.isEmpty()
        || !pushed.allShown()
        || results.anyKept()
        || subscription.awaited()
        || !gate.isEmpty()
        || !anteroom.isEmpty()
        || !queues.isEmpty();
  }

  @Override
  protected boolean patient() {
    return journal.isShort()
        && view.needsNoVisit()
        && !results.anyKept()
        && !subscription.awaited()
        && gate.isEmpty()
        && anteroom.isEmpty()
        && queues.isEmpty();
  }

  @Override
  protected void pursue(long nowMs) {
    pushed.pursue(nowMs);
    thaw();
    queues.advanceAll();
    if (subscription.awaited()
        && journal.isEmpty()
        && (use.tooOldToAsk() || footprint.inTheWay(nowMs))) {
      subscription.giveUp();
    }
    if (!journal.isEmpty()) {
      // The copy may have given up while an update waited, and verdicts need a subscription.
      subscription.begin(prefix.version());
      subscription.renewIfInDoubt(prefix.version());
    }
    subscription.pursue(nowMs, prefix.version());
    journal.pursue(nowMs, subscription.reachable());
    view.pursue(nowMs);
    snapshots.pursue(nowMs);
    if (results.needsSave(view::restsOn)) {
      saves.soon();
    }
  }

  @Override
  protected @Nullable WakeConditions dormancy(long nowMs) {
    boolean stored = saves.clean() && pushed.allShown() && anteroom.isEmpty() && queues.isEmpty();
    return stored && gate.isEmpty() && !results.anyKept() ? footprint.dormancy(nowMs) : null;
  }

  @Override
  protected void reweigh() {
    if (unfinished() && !shard.closed()) {
      footprint.charge(image().header().length + prefix.state().length);
    } else {
      footprint.release();
    }
  }

  @Override
  protected void discard() {
    super.discard();
    footprint.release();
    journal.discard();
    results.discard();
  }

  private long decided() {
    return pushed.decided();
  }

  private ViewSnapshot.Basis basis() {
    return new ViewSnapshot.Basis(
        prefix.version(), pushed.position(), subscription.sequencer().era());
  }

  private void floorIsHeld() {
    if (standIn != null) {
      standIn.serveWaiting();
    } else if (loaded()) {
      submit(this::thaw);
    }
  }

  private void thaw() {
    pushes.settle();
    gate.open();
    anteroom.thaw();
  }

  /** Caches the prefix and trims the journal in one batch, and returns the header's size. */
  private int persist() {
    contents.recordVerdicts();
    noteAge();
    CopyHeader header = contents.prepareHeader();
    if (contents.anyPageExpiring()) {
      shard.afterCommit(pinned(this::expirePages));
    }
    if (image().header().length == 0) {
      shard.meta().storedCopies().add(id);
    }
    byte[] change = prefix.takeChange(image().state());
    save(header.toBytes(host.scratch()), prefix.state(), change);
    contents.trim();
    pushed.showOnceSaved();
    if (subscription.settling() || subscription.catchingUp()) {
      shard.afterCommit(pinned(this::thaw));
    }
    pushes.acknowledge();
    return image().header().length;
  }
}
