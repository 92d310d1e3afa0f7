package dev.tern.core.task;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Target;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.TaskKeyStamp;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One thing that a task's code has asked for, until it has been told the last answer. */
final class TaskCall {
  /** A call that ended sooner was turned away, and did not wait out its deadline. */
  private static final long LEAST_WAIT_MS = 1000;

  static final long NO_LIMIT = Long.MAX_VALUE;

  /** When a sleep ends that is only a look at the clock. */
  static final long AT_ONCE = 0;

  private static final long NO_SLEEP = -1;

  enum Kind {
    /**
     * A query, a sleep or an inquiry after a receipt. It alone may leave before it is in the log.
     */
    READ,
    BLOCKING,
    /** An update or another task, whose id holds in every region. */
    UPDATE,
    /** An update of a copy, which is repeated through the region where it was first sent. */
    REGIONAL_UPDATE
  }

  enum State {
    UNSENT,
    SENT,
    /** An update with no answer that could be relied on. Only sending it again can bring one. */
    STALLED,
    /** An update that an earlier run may have made, and that this run cannot safely repeat. */
    STRANDED,
    /**
     * A read or blocking work that failed, or an update that was lost. The next run tries again.
     */
    FAILED,
    /** The same for a call with a time limit, which this run tries again. */
    PAUSED,
    TIMED_OUT
  }

  /** An update of the single-instance actor that the task was called on. */
  record OwnUpdate(CallMessage.Call call, ActorMethod method) {}

  /** What an update's receiver keeps until told otherwise: its outcome, or its postmark. */
  record Awaited(ActorId actor, List<CallId> ids) {}

  interface Sender {
    void send(TaskCall call, Consumer<Answer> listener);
  }

  final int number;
  final Kind kind;

  /** Makes the call, and passes on each of its answers in a later turn. */
  final Consumer<Consumer<Answer>> sender;

  final Consumer<Answer> listener;
  State state = State.UNSENT;

  /** Whether it is an update or work, and the log holds it under its present id. */
  boolean logged;

  /** The time that it has to succeed in, from {@link #askedMs} on. */
  final long limitMs;

  long askedMs;

  /** For a sleep, when it ends on the region's clock. */
  long wakeMs = NO_SLEEP;

  /** Whether it is the pause before another attempt at work. */
  boolean leadsToWork;

  /** How often it has failed in this run, if it has a limit. */
  int failures;

  /** Whether it asks after a receipt. */
  boolean inquires;

  /** Gives an update its id, and all that hangs on that, by how often it has been renewed. */
  IntConsumer identifier = _ -> {};

  int renewals;
  boolean renewsIfLost;
  @Nullable CallId id;
  @Nullable OwnUpdate ownUpdate;
  @Nullable Awaited awaited;
  @Nullable TaskKeyStamp postmark;
  @Nullable BlockingCall<?> work;

  /** For an update, the region that its key names, or 0. */
  int birthRegion;

  /** Whether the directory is being asked if that region has joined. */
  boolean atDirectory;

  /** Whether it is an update that can change other actors, as a trade, a task or a letter can. */
  boolean reachesOthers;

  /** Whether the code gave it an idempotency key, which a new task would give it again. */
  boolean hasOwnKey;

  /** Whether it is a query or an update of the task's own single-instance actor, and no trade. */
  boolean staysHome;

  /** Whether it is an update on condition that another actor than the task's has some version. */
  boolean holdsOthersVersion;

  /** Whether it calls another task. */
  boolean callsTask;

  /** Whether it is an update whose future fails if the result is missing. */
  boolean needsResult;

  /** That of the result which the code reads, or 0. */
  int resultMark;

  private long lastSentMs;

  /** The floor of an update that has no postmark. */
  long floor;

  /** Whether a copy has journaled it under its present id, so that a verdict follows. */
  boolean tentative;

  /** Whether the code has been told a tentative answer, under any id. */
  boolean heardTentative;

  /** A regional update, in the form in which another region can be asked to make it. */
  CallMessage.@Nullable Call regional;

  /** Whether an attempt that has ended, of this run or another, may have taken effect. */
  boolean doubtful;

  /** What left it stalled or failed. */
  @Nullable Answer failure;

  TaskCall(int number, Kind kind, long limitMs, Sender sender, Consumer<Answer> listener) {
    this.number = number;
    this.kind = kind;
    this.limitMs = limitMs;
    this.sender = then -> sender.send(this, then);
    this.listener = listener;
  }

  /** Makes a new update of one that was lost, and so will never be applied under its old id. */
  void renew() {
    identifier.accept(++renewals);
    state = State.UNSENT;
    logged = false;
    tentative = false;
    doubtful = false;
    renewsIfLost = false;
  }

  /** The code hears one tentative answer at most, and none that only announces a loss. */
  boolean awaitsVerdictAfter(Answer answer) {
    return answer instanceof Answer.Tentative it
        && (heardTentative || VerdictRun.WITHDRAWN.equals(it.objection()));
  }

  boolean lostBy(Answer answer) {
    return updates() && answer instanceof Answer.Rejected it && it.lost();
  }

  /** Takes an answer that the code will not be told. */
  void failWith(Answer answer) {
    state = updates() && !lostBy(answer) ? State.STALLED : State.FAILED;
    tentative &= !lostBy(answer);
    failure = answer;
  }

  boolean isLost() {
    return updates() && (state == State.FAILED || state == State.PAUSED);
  }

  boolean isSleep() {
    return wakeMs != NO_SLEEP;
  }

  boolean isTimed() {
    return limitMs != NO_LIMIT;
  }

  /** What the task's callers are told if its run ends for this call's failure. */
  Answer whyHeldUp() {
    if (kind == Kind.BLOCKING) {
      return UnfinishedTaskAnswers.WORK_FAILED;
    }
    // A key keeps its verdict, so to apply its update under another id could apply it twice.
    return isLost() && hasOwnKey
        ? UnfinishedTaskAnswers.KEY_LOST
        : UnfinishedTaskAnswers.causedBy(Objects.requireNonNull(failure));
  }

  /** What the task is listed with, if that goes on. */
  String trouble() {
    return kind == Kind.BLOCKING && failure instanceof Answer.InDoubt it
        ? "its blocking work keeps failing: " + it.reason()
        : ((Answer.InDoubt) whyHeldUp()).reason();
  }

  /** Whether a logged answer is one of the {@link LoggedFailures}. */
  boolean mayPassAfter(Answer logged) {
    return work != null
        ? work.failedBy(logged)
        : lostBy(logged) || (undecidedBy(logged) && !logged.equals(Target.TIMED_OUT));
  }

  /** Whether anything may have changed by a call with this last answer. */
  boolean mayHaveActedBy(Answer last) {
    return kind == Kind.BLOCKING
        || (updates() && last instanceof Answer.Confirmed)
        || (callsTask && last instanceof Answer.Rejected && !lostBy(last));
  }

  /** The floor of an attempt that leaves now. */
  long floorNow() {
    return postmark != null ? postmark.asFloor(doubtful) : floor;
  }

  /** An attempt at an update of the task's own actor, behind one at the task. */
  @Nullable CallAttempt nestedIn(CallAttempt outer, Consumer<Answer> then) {
    OwnUpdate own = Objects.requireNonNull(ownUpdate);
    return outer.nested(own.call().withFloor(floorNow()), own.method(), then);
  }

  CallMessage.Call relayed() {
    return Objects.requireNonNull(regional).withFloor(floorNow());
  }

  void sentAt(long nowMs) {
    lastSentMs = nowMs;
    state = State.SENT;
  }

  /** Whether this calls a task that may only be slow, and whose run a repeat would wait for. */
  boolean worthRepeating(Answer answer, long nowMs) {
    return callsTask && AnswerCodec.timedOut(answer) && nowMs - lastSentMs >= LEAST_WAIT_MS;
  }

  boolean updates() {
    return kind == Kind.UPDATE || kind == Kind.REGIONAL_UPDATE;
  }

  /**
   * Whether all that this update does is in one state with its outcome. If a restore takes that
   * back, the update is as good as never made.
   */
  boolean goesBackWhole() {
    return kind == Kind.UPDATE && !reachesOthers && !hasOwnKey;
  }

  boolean underWay() {
    return state == State.UNSENT || state == State.SENT;
  }

  /**
   * Whether an answer leaves open what will become of the call. A ban or an old build ends. A lost
   * result counts too, since the code would take it for a failure.
   */
  boolean undecidedBy(Answer answer) {
    return answer instanceof Answer.Refused
        || answer instanceof Answer.InDoubt
        || (AnswerCodec.turnedAway(answer) && !inquires)
        || (needsResult && answer instanceof Answer.Confirmed it && it.result() == null);
  }
}
