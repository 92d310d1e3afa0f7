package dev.tern.core.ownership;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.TradePart;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.Check;
import dev.tern.core.call.CallMessage;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.Lineage;
import dev.tern.core.data.StateQuery;
import dev.tern.core.directory.Location;
import dev.tern.core.effects.ActorEffects;
import dev.tern.core.effects.DeliveryProgress;
import dev.tern.core.effects.LetterBatch;
import dev.tern.core.sequencer.Sequencer;
import dev.tern.core.sequencer.UpdateBatch;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.ReplayingRunner;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.SlowCalls;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.shard.StoredOutcome.Term;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.NumberFloors;
import dev.tern.core.state.StateRestore;
import dev.tern.core.state.StopCause;
import dev.tern.core.state.StoredState;
import dev.tern.core.state.VersionGaps;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An actor that this region owns: its state, its outcomes, and the calls about to run on it. */
final class OwnedActor implements Sequencer.Seat, ActorEffects.Seat {
  /** Flags for the parts that a header may have. */
  static final int HAS_SEQUENCER = 1;

  static final int HAS_AFFAIRS = 2;
  static final int HAS_TRADES = 4;
  static final int HAS_FLOORS = 8;
  static final int HAS_GAPS = 16;

  /**
   * Calls that would take longer together run as they arrive, where the host's intake sees what
   * they cost. Otherwise, under overload, each run would be twice as long as the last.
   */
  private static final long LONGEST_RUN_NANOS = 10_000_000;

  /** That is a guess from earlier calls. This bounds a run of calls that prove much slower. */
  private static final long LONGEST_PASS_NANOS = 100_000_000;

  private static final long HELD_POLL_MS = 20;

  private final OwnershipRecord home;
  private final Shard shard;
  private final ActorType<?> type;
  private final ActorId id;
  private final ClientTable clientTable;

  /** A build in which the actor is single-instance keeps the sequencer that it finds stored. */
  private @Nullable Sequencer sequencer;

  /** Null until the actor first sends, is sent to or has a reminder. */
  private @Nullable ActorEffects affairs;

  private @Nullable ActorRepairs repairs;
  private long version;

  /** Read them through {@link #floors()}, since the cluster's may be higher. */
  private final NumberFloors ownFloors = new NumberFloors();

  private VersionGaps gaps = VersionGaps.NONE;

  /** Until when the store may hold named outcomes, which a handover must then take along. */
  private long memoriesUntilS;

  private @Nullable LiveState live;
  private List<CallAttempt> queued = new ArrayList<>(1);
  private long savedInCommit = -1;

  /** Whether the queued calls wait for {@link SlowCalls}. */
  private boolean delayed;

  /** What the calls of the last run of several took, without the encoding that they shared. */
  private long nanosACall;

  OwnedActor(OwnershipRecord home, Shard shard, ActorType<?> type, ActorId id) {
    this.home = home;
    this.shard = shard;
    this.type = type;
    this.id = id;
    this.clientTable = new ClientTable(home, shard, id);
    this.sequencer =
        type.instances() == Instances.MULTI ? new Sequencer(shard, id, home, this) : null;
  }

  /** {@code shiftS} restates times from the clock of the shard that wrote the header. */
  void readHeader(Input in, long shiftS) {
    version = in.readVarLong();
    long untilS = in.readVarLong();
    memoriesUntilS = untilS == 0 ? 0 : Math.max(0, untilS + shiftS);
    int parts = in.readByte();
    if ((parts & HAS_SEQUENCER) != 0) {
      sequencer = sequencer != null ? sequencer : new Sequencer(shard, id, home, this);
      sequencer.feed().readHeader(in);
    }
    if ((parts & HAS_AFFAIRS) != 0) {
      openAffairs().readHeader(in, (parts & HAS_TRADES) != 0);
    }
    if ((parts & HAS_FLOORS) != 0) {
      ownFloors.read(in);
    }
    gaps = (parts & HAS_GAPS) == 0 ? VersionGaps.NONE : VersionGaps.read(in);
    clientTable.readHeader(in, shiftS);
  }

  /** Goes after {@link #readHeader}, if another shard wrote that. */
  void arrived(long shiftS) {
    clientTable.ofTasks().arrived(shiftS);
  }

  void writeHeader(Output out) {
    if (clientTable.hasTaskOutcomes()) {
      clientTable.ofTasks().update(this::remember);
    }
    // A region that is handed the actor may not have heard of the cluster's floor.
    boolean hasFloors = floors().exceed(home.houses(this) ? clusterFloor() : 0);
    out.writeVarLong(version).writeVarLong(memoriesUntilS);
    out.writeByte(
        (sequencer == null ? 0 : HAS_SEQUENCER)
            | (hasFloors ? HAS_FLOORS : 0)
            | (gaps.isEmpty() ? 0 : HAS_GAPS)
            | (affairs == null ? 0 : HAS_AFFAIRS | (affairs.storesTrades() ? HAS_TRADES : 0)));
    if (sequencer != null) {
      sequencer.feed().writeHeader(out);
    }
    if (affairs != null) {
      affairs.writeHeader(out);
    }
    if (hasFloors) {
      floors().write(out);
    }
    if (!gaps.isEmpty()) {
      gaps.write(out);
    }
    clientTable.writeHeader(out);
  }

  long nextVersion() {
    return floors().versionAfter(version);
  }

  /** Call it before the running state is replaced by one that does not follow from it. */
  void eventsWentBack() {
    var _ = ownFloors.takeEventsBack();
  }

  private NumberFloors floors() {
    return ownFloors.raiseTo(clusterFloor());
  }

  private long clusterFloor() {
    return shard.host().cluster().topology().floor();
  }

  @Nullable Sequencer sequencer() {
    return sequencer;
  }

  @Nullable ActorEffects affairs() {
    return affairs;
  }

  boolean hasMemories() {
    return memoriesUntilS >= shard.clockS()
        || clientTable.hasAnnex()
        || clientTable.hasNamed()
        || sequencer != null;
  }

  void hasMemoriesUntil(long untilS) {
    memoriesUntilS = Math.max(memoriesUntilS, untilS);
  }

  /**
   * Says that a task has kept a memory. A sequencer's header may be saved only with its state, so
   * such an actor is always taken to have some.
   */
  void noteMemory(StoredOutcome memory) {
    long untilS = shard.clockS() + memory.termS();
    if (sequencer == null && (clientTable.addNamed(memory.bornMs()) || memoriesUntilS < untilS)) {
      hasMemoriesUntil(untilS);
      home.write(savedState(), StoredState.NO_BYTES);
    }
  }

  /** Runs a call of a single-instance actor, or a linearizable query of a multi-instance one. */
  void call(CallAttempt attempt) {
    if (shard.storeTrouble() instanceof Answer.Refused trouble) {
      attempt.answer(trouble);
      return;
    }
    if (affairs != null && affairs.keepsBack(attempt)) {
      return;
    }
    if (attempt.method() instanceof StateQuery query) {
      if (query.id() == StateQuery.GET) {
        showState(attempt);
      } else if (query.id() == StateQuery.GAPS) {
        answerRead(attempt, new Answer.Confirmed(version, gaps.write(new Output()).toBytes()));
      } else {
        repair(attempt);
      }
      return;
    }
    if (sequencer != null && type.instances() == Instances.SINGLE) {
      attempt.refuse(
          Answer.Cause.STORE_UNAVAILABLE,
          type.name()
              + " is stored as multi-instance, and may have copies; deploy it as that again");
      return;
    }
    if (attempt.call().method() == LetterBatch.METHOD) {
      openAffairs().receive(attempt);
      return;
    }
    CallId call = attempt.call().id();
    if (attempt.isQuery() || (!call.named() && clientTable.atHand(call.client()))) {
      enqueue(attempt);
      return;
    }
    if (!call.named()) {
      clientTable.fetch(call.client(), () -> home.call(attempt));
      return;
    }
    shard
        .outcomes()
        .recall(
            outcomeKey(call),
            home.<@Nullable StoredOutcome>pinned(
                memory -> {
                  if (!home.houses(this)) {
                    home.call(attempt);
                  } else if (memory == null) {
                    enqueue(attempt);
                  } else {
                    shard.host().stats().add(HostStats.Event.CALL_REPEATED);
                    attempt.answerAfterCommit(memory.answerTo(attempt.call()));
                  }
                }));
  }

  /** Answers a query of an actor that is nowhere, from an empty one that is never saved. */
  static void queryAbsent(OwnershipRecord home, Shard shard, ActorType<?> type, CallAttempt query) {
    OwnedActor empty = new OwnedActor(home, shard, type, home.id());
    empty.sequencer = null;
    empty.call(query);
  }

  private void showState(CallAttempt attempt) {
    if (isHeld()) {
      shard.schedule(HELD_POLL_MS, home.pinned(() -> home.call(attempt)));
      return;
    }
    int roomBytes = StateQuery.roomIn(attempt.call().arguments());
    boolean tooLarge = roomBytes > 0 && savedState().length > roomBytes;
    ActorRow row =
        ActorRow.of(id, version, LiveState.hasEnded(savedState()), savedState())
            .withLeases(affairs == null ? StoredState.NO_BYTES : affairs.leases())
            .readIn(Lineage.of(shard.host().cluster().topology()))
            .withStateIf(roomBytes > 0);
    if (tooLarge) {
      shard.meta().changeLogs().note(id, savedState().length);
      row = ActorRow.unsettled(id);
    }
    Answer answer = new Answer.Confirmed(version, row.write(new Output(row.sizeBytes())).toBytes());
    if (tooLarge) {
      attempt.answerAfterCommit(answer);
    } else {
      answerRead(attempt, answer);
    }
  }

  private void answerRead(CallAttempt attempt, Answer answer) {
    if (home.settled()) {
      attempt.answerAfterCheck(answer);
    } else {
      attempt.answerAfterCommit(answer);
    }
  }

  boolean hasQueued(CallId call) {
    return queued.stream().anyMatch(it -> it.call().id().equals(call));
  }

  /** Finishes what has been accepted, because the actor is being handed over. */
  void retire() {
    if (sequencer != null) {
      sequencer.retire();
    }
    if (!owesReminders(shard.host().regionClock().nowMs())) {
      runQueued();
    }
    refuseQueued();
    clientTable.ofTasks().unlist();
    // An accepted loss may have taken its first letters, whose numbers it must skip all the same.
    if (affairs != null || shard.acceptedLosses() > 0) {
      openAffairs().retire();
    }
  }

  @Override
  public LiveState live() {
    Check.that(
        sequencer == null || !sequencer.stateIsLent(),
        "the loop touched a state that another thread is ordering");
    if (live == null) {
      live = instantiate(savedState(), version);
    }
    if (affairs == null) {
      live.keepEffects(ActorEffects.ROOM_BYTES);
    } else {
      affairs.limitEffects(live);
    }
    return live;
  }

  @Override
  public boolean isRunning() {
    return live != null;
  }

  @Override
  public void revert() {
    live = null;
  }

  @Override
  public byte[] savedState() {
    return home.state();
  }

  @Override
  public long savedVersion() {
    return version;
  }

  @Override
  public Location location() {
    return home.location();
  }

  @Override
  public void saveLive(byte[] state, byte @Nullable [] change) {
    save(live, state, change);
  }

  @Override
  public void saveCheckpoint(long atVersion, byte[] state, byte @Nullable [] change) {
    save(shard.host().instantiate(type, id, state, atVersion), state, change);
  }

  private void save(@Nullable LiveState of, byte[] state, byte @Nullable [] change) {
    Check.that(home.houses(this), "an actor was saved after it had been given up");
    if (of != null && of.version() != version) {
      Check.that(of.version() > version, "the version of an actor fell");
      gaps = gaps.afterSave(version, of.version());
      version = of.version();
      shard.meta().changeLogs().note(id, state.length);
      if (of.hasEffects() || type.expiryMs() > 0 || (affairs != null && affairs.needsRoom())) {
        openAffairs().updated(of);
      }
    }
    savedInCommit = shard.openCommit();
    home.write(state, change);
    // Its trade is confirmed before its own version rises.
    home.listIfHeld();
  }

  @Override
  public DeliveryProgress departures(long returnedAtMs) {
    return affairs == null ? DeliveryProgress.NONE : affairs.departures(returnedAtMs);
  }

  @Override
  public void published() {
    runQueued();
    if (affairs != null) {
      affairs.attend();
    }
    if (repairs != null) {
      repairs.run();
    }
    if (affairs != null) {
      affairs.endAttention().forEach(home::call);
    }
  }

  @Override
  public void requestAttention() {
    if (sequencer != null) {
      sequencer.requestPublication();
    } else {
      shard.beforeCommit(home.pinned(this::published));
    }
  }

  @Override
  public void saveAside(byte[] state) {
    long versionBefore = version;
    byte[] change = StoredState.change(savedState(), state);
    saveLive(state, change);
    if (sequencer != null) {
      sequencer.savedAside(versionBefore, change);
    }
  }

  @Override
  public byte[] outcomeKey(CallId call) {
    return StoreKeys.outcome(id, home.location().era(), call);
  }

  @Override
  public void noteKeys() {
    memoriesUntilS = Math.max(memoriesUntilS, shard.clockS() + Term.USUAL.lengthS());
  }

  @Override
  public boolean hasHadKeys() {
    return memoriesUntilS != 0;
  }

  @Override
  public void resetLive(byte[] state, long liveVersion) {
    live = instantiate(state, liveVersion);
  }

  private LiveState instantiate(byte[] state, long atVersion) {
    LiveState made = shard.host().instantiate(type, id, state, atVersion);
    made.setFloors(floors());
    if (sequencer == null) {
      made.mintKeysIn(shard.host().cluster().region());
    }
    return made;
  }

  @Override
  public void remember(CallMessage.Call call, Answer outcome) {
    remember(call.id(), StoredOutcome.of(call, outcome, shard.clockS()));
  }

  private void remember(CallId call, StoredOutcome memory) {
    shard.outcomes().keep(outcomeKey(call), memory);
    hasMemoriesUntil(shard.clockS() + memory.termS());
    clientTable.addNamed(memory.bornMs());
  }

  @Override
  public void keepForTask(CallId call, StoredOutcome record) {
    if (sequencer == null) {
      remember(call, record);
    } else {
      shard.outcomes().keep(outcomeKey(call), record);
    }
  }

  /** Starts the usual term of what was kept for a task, which will not ask for it again. */
  void release(CallId call) {
    if (sequencer == null && !shard.batchFull() && clientTable.ofTasks().release(call)) {
      shard.host().stats().add(HostStats.Event.OUTCOME_RELEASED);
      home.write(savedState(), StoredState.NO_BYTES);
    } else {
      shard.outcomes().release(outcomeKey(call));
    }
  }

  ActorEffects openAffairs() {
    if (affairs == null) {
      affairs = new ActorEffects(home.post(), type, id, home, this);
    }
    return affairs;
  }

  /**
   * The first update of a commit runs at once. Later ones, and all those of a large actor, run
   * together just before the commit leaves, so that a hot actor is encoded once or twice a commit.
   */
  private void enqueue(CallAttempt attempt) {
    if (attempt.call().method() == TradePart.METHOD && attempt.call().id().named()) {
      openAffairs().trade(attempt);
      return;
    }
    if (attempt.method() instanceof StateRestore) {
      repair(attempt);
      return;
    }
    if (isHeld()) {
      awaitEndOfHold(attempt);
      return;
    }
    if (shard.stoppedRuns().pauseMs(id, false) > 0 && sequencer == null) {
      attempt.answer(StopCause.REFUSAL);
      return;
    }
    SlowCalls slow = shard.host().slowCalls();
    boolean mayRunAtOnce =
        attempt.isQuery() && queued.isEmpty() && sequencer == null && !slow.delays(attempt);
    long nowMs = mayRunAtOnce ? shard.host().regionClock().nowMs() : 0;
    if (mayRunAtOnce && !owesReminders(nowMs)) {
      long beganNanos = shard.host().loop().nanos();
      if (live().unreadable() instanceof Answer refusal) {
        decodingStopped();
        attempt.answer(refusal);
      } else {
        queryAtOnce(attempt, nowMs);
      }
      slow.ran(attempt, beganNanos);
      return;
    }
    if (sequencer == null && decodingStopped()) {
      attempt.answer(StopCause.REFUSAL);
      return;
    }
    queued.add(attempt);
    if (sequencer != null) {
      sequencer.requestPublication();
    } else if (queued.size() * nanosACall > LONGEST_RUN_NANOS) {
      runQueued();
    } else if (queued.size() > 1) {
      return;
    } else if (savedInCommit != shard.openCommit() && !home.large()) {
      runQueued();
    } else {
      shard.beforeCommit(home.pinned(this::runQueued));
    }
  }

  private void repair(CallAttempt attempt) {
    repairs = repairs != null ? repairs : new ActorRepairs(home, this, clientTable, shard);
    repairs.add(attempt);
  }

  boolean isHeld() {
    return affairs != null && affairs.isHeld();
  }

  boolean keepsCallsWaiting() {
    return !queued.isEmpty() && queued.stream().anyMatch(it -> !it.answered());
  }

  private void awaitEndOfHold(CallAttempt attempt) {
    if (openAffairs().participant().refusal() instanceof Answer refusal) {
      queued.removeIf(CallAttempt::answered);
      attempt.answer(refusal);
    } else {
      queued.add(attempt);
    }
  }

  private void queryAtOnce(CallAttempt attempt, long nowMs) {
    CallMessage.Call call = attempt.call();
    if (shard.host().bans().objection(attempt) instanceof Answer banned) {
      attempt.answer(banned);
      return;
    }
    Answer answer = query(call, nowMs);
    if (live().stop() instanceof StopCause stop) {
      revert();
      shard.stoppedRuns().pause(id, false, stop.during() == StopCause.During.METHOD);
      boolean guilty = shard.stoppedRuns().convicts(stop, attempt);
      attempt.answerAfterCommit(guilty ? answer : StopCause.REFUSAL);
    } else if (!home.settled()) {
      attempt.answerAfterCommit(answer);
    } else if (shard.lease().leased()) {
      attempt.answer(answer);
    } else {
      attempt.answerAfterCheck(answer);
    }
  }

  /** A caller that is told what a query threw must not then be shown an older copy. */
  Answer query(CallMessage.Call call, long wallMs) {
    LiveState state = live();
    Answer answer =
        state.query(call.method(), call.arguments(), wallMs, shard.host().loop().random());
    return answer instanceof Answer.Rejected it
            && type.instances() == Instances.MULTI
            && state.stop() == null
        ? new Answer.Rejected(it.reason(), false, new Answer.Basis(state.version(), false, 0))
        : answer;
  }

  /** If the saved state was being decoded and that was stopped, drops it and pauses. */
  @Override
  public boolean decodingStopped() {
    if (live == null || live.stop() == null) {
      return false;
    }
    revert();
    shard.stoppedRuns().pause(id, false, false);
    return true;
  }

  @Override
  public void runQueued() {
    if (delayed) {
      return;
    }
    for (CallAttempt attempt : queued) {
      if (shard.host().slowCalls().delays(attempt)) {
        delayed = true;
        shard.host().slowCalls().await(attempt, home.<Boolean>pinned(this::delayEnded));
        return;
      }
    }
    runTimed();
  }

  private void delayEnded(boolean mayRun) {
    delayed = false;
    if (!mayRun) {
      refuseQueued();
    } else if (sequencer == null) {
      runTimed();
    } else if (!queued.isEmpty()) {
      sequencer.requestPublication();
    }
  }

  private void refuseQueued() {
    takeQueued().forEach(attempt -> attempt.answer(SlowCalls.TOO_MANY));
  }

  private List<CallAttempt> takeQueued() {
    List<CallAttempt> attempts = queued;
    queued = new ArrayList<>(1);
    attempts.removeIf(CallAttempt::answered);
    return attempts;
  }

  private boolean owesReminders(long nowMs) {
    return affairs != null && affairs.owesReminders(nowMs);
  }

  /** See {@link ActorEffects#admit}. */
  long admit() {
    return affairs == null ? shard.host().regionClock().nowMs() : affairs.admit();
  }

  @Override
  public boolean awaitsReminder(UpdateBatch batch) {
    return affairs != null && affairs.holdsUp(batch);
  }

  private void runTimed() {
    if (queued.isEmpty() || isHeld()) {
      return;
    }
    long nowMs = admit();
    if (nowMs == ActorEffects.WAIT) {
      if (shard.stoppedRuns().pauseMs(id, false) > 0) {
        takeQueued().forEach(attempt -> attempt.answer(StopCause.REFUSAL));
      }
      return;
    }
    List<CallAttempt> attempts = takeQueued();
    if (!attempts.isEmpty()) {
      long beganNanos = shard.host().loop().nanos();
      ReplayingRunner passes = new ReplayingRunner(shard, id, LONGEST_PASS_NANOS);
      run(attempts, passes, nowMs);
      shard.host().slowCalls().ran(attempts.get(passes.latest()), beganNanos);
    }
  }

  private void run(List<CallAttempt> attempts, ReplayingRunner passes, long nowMs) {
    boolean paused = shard.stoppedRuns().pauseMs(id, false) > 0;
    Answer refusal =
        shard.backlog() instanceof Answer full
            ? full
            : paused ? StopCause.REFUSAL : live().unreadable();
    if (refusal != null) {
      decodingStopped();
      attempts.forEach(attempt -> attempt.answer(refusal));
      return;
    }
    long beganNanos = attempts.size() > 1 ? shard.host().loop().nanos() : 0;
    CallRun run = new CallRun(this, shard, clientTable, attempts, passes, nowMs);
    if (attempts.size() > 1) {
      nanosACall = (shard.host().loop().nanos() - beganNanos) / attempts.size();
    }
    while (passes.again(live(), i -> attempts.get(i).caller())) {
      revert();
      run = new CallRun(this, shard, clientTable, attempts, passes, nowMs);
    }
    if (passes.culprit() >= 0) {
      passes.convict(attempts.get(passes.culprit()).caller());
    }
    byte[] state = Objects.requireNonNull(live().encode());
    if (run.remember()) {
      saveLive(state, StoredState.change(savedState(), state));
    }
    for (int i = 0; i < attempts.size(); i++) {
      if (!(run.answers[i] instanceof Answer.Refused)) {
        attempts.get(i).expose();
      }
      attempts.get(i).answerAfterCommit(run.answers[i]);
    }
  }
}
