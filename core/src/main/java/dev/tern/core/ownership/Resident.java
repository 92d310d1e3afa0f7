package dev.tern.core.ownership;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.Check;
import dev.tern.core.Limits;
import dev.tern.core.call.Answers;
import dev.tern.core.call.CallMessage;
import dev.tern.core.directory.Location;
import dev.tern.core.effects.Affairs;
import dev.tern.core.effects.Delivery;
import dev.tern.core.effects.Departures;
import dev.tern.core.sequencer.Sequencer;
import dev.tern.core.shard.Attempt;
import dev.tern.core.shard.Keys;
import dev.tern.core.shard.Memory;
import dev.tern.core.shard.Memory.Term;
import dev.tern.core.shard.Passes;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.Stats;
import dev.tern.core.state.Image;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.Stop;
import dev.tern.core.state.Update;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An actor that this region owns: its state, its outcomes, and the calls about to run on it. */
final class Resident implements Sequencer.Seat, Affairs.Seat {
  /** Flags for the parts that a header may have. */
  private static final int HAS_SEQUENCER = 1;

  private static final int HAS_AFFAIRS = 2;

  /**
   * Calls that would take longer together run as they arrive, where the host's intake sees what
   * they cost. Otherwise, under overload, each run would be twice as long as the last.
   */
  private static final long LONGEST_RUN_NANOS = 10_000_000;

  /** That is a guess from earlier calls. This bounds a run of calls that prove much slower. */
  private static final long LONGEST_PASS_NANOS = 100_000_000;

  private static final Answer TOO_MUCH_AT_ONCE =
      new Answer.Refused(
          Answer.Cause.OVERLOADED, "the calls before this one returned too much; try again");

  private final Home home;
  private final Shard shard;
  private final ActorType<?> type;
  private final ActorId id;
  private final Clientele clientele;

  /** A build in which the actor is single-instance keeps the sequencer that it finds stored. */
  private @Nullable Sequencer sequencer;

  /** Null until the actor first sends, is sent to or has a reminder. */
  private @Nullable Affairs affairs;

  private long version;

  /** Until when the store may hold named outcomes, which a handover must then take along. */
  private long memoriesUntilS;

  private @Nullable LiveState live;
  private List<Attempt> queued = new ArrayList<>(1);
  private long savedInCommit = -1;

  /** What the calls of the last run of several took, without the encoding that they shared. */
  private long nanosACall;

  Resident(Home home, Shard shard, ActorType<?> type, ActorId id) {
    this.home = home;
    this.shard = shard;
    this.type = type;
    this.id = id;
    this.clientele = new Clientele(home, shard, id);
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
      openAffairs().readHeader(in);
    }
    clientele.readHeader(in, shiftS);
  }

  void writeHeader(Output out) {
    out.writeVarLong(version).writeVarLong(memoriesUntilS);
    out.writeByte((sequencer == null ? 0 : HAS_SEQUENCER) | (affairs == null ? 0 : HAS_AFFAIRS));
    if (sequencer != null) {
      sequencer.feed().writeHeader(out);
    }
    if (affairs != null) {
      affairs.writeHeader(out);
    }
    clientele.writeHeader(out);
  }

  @Nullable Sequencer sequencer() {
    return sequencer;
  }

  @Nullable Affairs affairs() {
    return affairs;
  }

  boolean hasMemories() {
    return memoriesUntilS >= shard.clockS() || clientele.hasAnnex() || sequencer != null;
  }

  /**
   * Says that a task has kept a memory. A sequencer's header may be saved only with its state, so
   * such an actor is always taken to have some.
   */
  void noteMemory(Memory memory) {
    long untilS = shard.clockS() + memory.termS();
    if (sequencer == null && memoriesUntilS < untilS) {
      memoriesUntilS = untilS;
      home.write(savedState(), Image.NO_BYTES);
    }
  }

  /** Runs a call of a single-instance actor, or a linearizable query of a multi-instance one. */
  void call(Attempt attempt) {
    if (shard.storeTrouble() instanceof Answer.Refused trouble) {
      attempt.answer(trouble);
      return;
    }
    if (sequencer != null && type.instances() == Instances.SINGLE) {
      attempt.refuse(
          Answer.Cause.STORE_UNAVAILABLE,
          type.name()
              + " is stored as multi-instance, and may have copies; deploy it as that again");
      return;
    }
    if (attempt.call().method() == Delivery.METHOD) {
      openAffairs().receive(attempt);
      return;
    }
    CallId call = attempt.call().id();
    if (attempt.isQuery() || (!call.named() && clientele.atHand(call.client()))) {
      enqueue(attempt);
      return;
    }
    if (!call.named()) {
      clientele.fetch(call.client(), () -> home.call(attempt));
      return;
    }
    shard
        .memories()
        .recall(
            outcomeKey(call),
            home.<@Nullable Memory>pinned(
                memory -> {
                  if (!home.houses(this)) {
                    home.call(attempt);
                  } else if (memory == null) {
                    enqueue(attempt);
                  } else {
                    shard.site().stats().add(Stats.Event.CALL_REPEATED);
                    attempt.answerAfterCommit(memory.answerTo(attempt.call()));
                  }
                }));
  }

  /** Finishes what has been accepted, because the actor is being handed over. */
  void retire() {
    if (sequencer != null) {
      sequencer.retire();
    }
    runQueued();
    if (affairs != null) {
      affairs.retire();
    }
  }

  @Override
  public LiveState live() {
    Check.that(
        sequencer == null || !sequencer.stateIsLent(),
        "the loop touched a state that another thread is ordering");
    if (live == null) {
      live = shard.site().instantiate(type, id, savedState(), version);
    }
    if (affairs == null) {
      live.keepEffects(Affairs.ROOM_BYTES);
    } else {
      affairs.limitEffects(live);
    }
    return live;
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
    Check.that(home.houses(this), "an actor was saved after it had been given up");
    if (live != null && live.version() != version) {
      Check.that(live.version() > version, "the version of an actor fell");
      version = live.version();
      if (live.hasEffects() || type.expiryMs() > 0) {
        openAffairs().updated(live);
      }
    }
    savedInCommit = shard.openCommit();
    home.write(state, change);
  }

  @Override
  public Departures departures() {
    return affairs == null ? Departures.NONE : affairs.departures();
  }

  @Override
  public void published() {
    runQueued();
    if (affairs != null) {
      affairs.attend();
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
    byte[] change = Image.change(savedState(), state);
    saveLive(state, change);
    if (sequencer != null) {
      sequencer.savedAside(versionBefore, change);
    }
  }

  @Override
  public byte[] outcomeKey(CallId call) {
    return Keys.outcome(id, home.location().era(), call);
  }

  private Affairs openAffairs() {
    if (affairs == null) {
      affairs = new Affairs(home.post(), type, id, home, this);
    }
    return affairs;
  }

  /**
   * The first update of a commit runs at once. Later ones, and all those of a large actor, run
   * together just before the commit leaves, so that a hot actor is encoded once or twice a commit.
   */
  private void enqueue(Attempt attempt) {
    if (shard.stoppedRuns().pauseMs(id, false) > 0 && sequencer == null) {
      attempt.answer(Stop.REFUSAL);
      return;
    }
    if (attempt.isQuery() && queued.isEmpty() && sequencer == null && live().unreadable() == null) {
      CallMessage.Call call = attempt.call();
      if (shard.site().quarantine().objection(attempt) instanceof Answer banned) {
        attempt.answer(banned);
        return;
      }
      Answer answer = query(call, shard.site().loop().wallMs());
      if (live().stop() instanceof Stop stop) {
        revert();
        shard.stoppedRuns().pause(id, false, true);
        boolean guilty = shard.stoppedRuns().convicts(stop.error(), attempt);
        attempt.answerAfterCommit(guilty ? answer : Stop.REFUSAL);
      } else if (!home.settled()) {
        attempt.answerAfterCommit(answer);
      } else if (shard.tenure().leased()) {
        attempt.answer(answer);
      } else {
        attempt.answerAfterCheck(answer);
      }
      return;
    }
    if (sequencer == null && decodingStopped()) {
      attempt.answer(Stop.REFUSAL);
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

  /** A caller that is told what a query threw must not then be shown an older copy. */
  private Answer query(CallMessage.Call call, long wallMs) {
    LiveState state = live();
    Answer answer = state.query(call.method(), call.arguments(), wallMs);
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

  private void runQueued() {
    if (queued.isEmpty()) {
      return;
    }
    List<Attempt> attempts = queued;
    queued = new ArrayList<>(1);
    attempts.removeIf(Attempt::answered);
    boolean paused = shard.stoppedRuns().pauseMs(id, false) > 0;
    Answer refusal =
        shard.batchFull() ? shard.backlog() : paused ? Stop.REFUSAL : live().unreadable();
    if (refusal != null) {
      decodingStopped();
      attempts.forEach(attempt -> attempt.answer(refusal));
      return;
    }
    long beganNanos = attempts.size() > 1 ? shard.site().loop().nanos() : 0;
    Passes passes = new Passes(shard, id, LONGEST_PASS_NANOS);
    Run run = new Run(attempts, passes);
    if (attempts.size() > 1) {
      nanosACall = (shard.site().loop().nanos() - beganNanos) / attempts.size();
    }
    while (passes.again(live(), i -> attempts.get(i).caller())) {
      revert();
      run = new Run(attempts, passes);
    }
    if (passes.culprit() >= 0) {
      passes.convict(attempts.get(passes.culprit()).caller());
    }
    byte[] state = Objects.requireNonNull(live().encode());
    if (run.remember()) {
      saveLive(state, Image.change(savedState(), state));
    }
    for (int i = 0; i < attempts.size(); i++) {
      if (!(run.answers[i] instanceof Answer.Refused)) {
        attempts.get(i).expose();
      }
      attempts.get(i).answerAfterCommit(run.answers[i]);
    }
  }

  /** Some calls run in order. Only the running state is touched, so that they can be run again. */
  private final class Run {
    final Answer[] answers;
    private final List<Attempt> attempts;

    /** For each update that ran, its index among the attempts. */
    private final Map<CallId, Integer> ran;

    Run(List<Attempt> attempts, Passes passes) {
      this.attempts = attempts;
      this.answers = new Answer[attempts.size()];
      this.ran = new LinkedHashMap<>(2 * attempts.size());
      long wallMs = shard.site().loop().wallMs();
      long resultBytes = 0;
      for (int i = 0; i < answers.length; i++) {
        if (resultBytes > Limits.RESULT_BYTES) {
          answers[i] = TOO_MUCH_AT_ONCE;
          continue;
        }
        CallMessage.Call call = attempts.get(i).call();
        Answer withheld = passes.withheld(i, live());
        withheld =
            withheld != null ? withheld : shard.site().quarantine().objection(attempts.get(i));
        answers[i] =
            !attempts.get(i).isQuery()
                ? update(i, Update.of(call, wallMs), passes, withheld)
                : withheld != null ? withheld : query(call, wallMs);
        resultBytes += Answers.payloadBytes(answers[i]);
      }
    }

    private Answer update(int index, Update update, Passes passes, @Nullable Answer withheld) {
      Answer earlier = update.id().named() ? null : clientele.recall(update.id());
      Integer twin = earlier == null ? ran.putIfAbsent(update.id(), index) : null;
      if (earlier == null && twin == null) {
        if (withheld != null) {
          return withheld;
        }
        if (!update.id().named()
            && clientele.refusal(attempts.get(index).call()) instanceof Answer refusal) {
          return refusal;
        }
        LiveState running = live();
        if (running.unwritable() instanceof Answer.Refused refusal) {
          return refusal;
        }
        return passes.apply(running, update, attempts.get(index));
      }
      shard.site().stats().add(Stats.Event.CALL_REPEATED);
      return earlier != null
          ? earlier
          : new Memory(0, attempts.get(twin).call().method(), answers[twin])
              .answerTo(attempts.get(index).call());
    }

    /** Records the outcomes of the updates that ran, and returns whether there are any. */
    boolean remember() {
      boolean any = false;
      long nowS = ran.isEmpty() ? 0 : shard.clockS();
      for (int index : ran.values()) {
        CallMessage.Call call = attempts.get(index).call();
        if (answers[index] instanceof Answer.Refused
            || Answers.turnedAway(answers[index])
            || (answers[index] instanceof Answer.Invalid it
                && it.flaw() == Answer.Flaw.MALFORMED)) {
          continue;
        }
        any = true;
        if (call.id().named()) {
          shard.memories().keep(outcomeKey(call.id()), Memory.of(call, answers[index], nowS));
          memoriesUntilS = Math.max(memoriesUntilS, nowS + Term.of(call.id()).lengthS());
        } else {
          clientele.add(call, answers[index], nowS);
        }
      }
      clientele.save();
      return any;
    }
  }
}
