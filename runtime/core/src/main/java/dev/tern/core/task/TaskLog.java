package dev.tern.core.task;

import static dev.tern.core.task.StepRecord.ARGUMENTS;
import static dev.tern.core.task.StepRecord.OUTCOME;
import static dev.tern.core.task.StepRecord.recordId;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.SecretRandom;
import dev.tern.core.call.CallDates;
import dev.tern.core.call.CallMessage;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.ShardClock;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.shard.StoredOutcome.Term;
import dev.tern.core.shard.TaskKeyStamp;
import dev.tern.core.shard.TaskStorage;
import dev.tern.core.state.Effect.Send;
import dev.tern.core.task.StepRecord.Origin;
import dev.tern.core.task.StepRecord.Vintage;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What the runs of one task have done: its origin, its steps and at last its outcome. Each is a
 * record of its own that no other generation rewrites, so a late copy from another region can undo
 * nothing. The steps last until the task has ended, so that no retry takes it for new.
 */
final class TaskLog {
  /** Any later, a sweep may have begun on the steps, and the task is given up. */
  private static final long FINISHABLE_FOR_S = StoredOutcome.LASTING_S / 2;

  private final Shard shard;
  private final TaskStorage storage;
  private final TaskMarks marks;
  private final TaskName name;
  private final CallAttempt attempt;
  private final TaskOutcomeLocation outcomePlace;
  private final List<TaskStep> earlier = new ArrayList<>(0);

  /** The steps as they are stored. */
  private final Map<CallId, StoredOutcome> records = new LinkedHashMap<>(2);

  /** A run may outlast a restore, which then may have undone what it did at first. */
  private final int beganInEra;

  /** The run's calls bear the date of its start, which no pause of its host can make young. */
  private final long runDateMs;

  /** Once the log is read, it has the arguments that the task began with. */
  private CallMessage.Call call;

  /** As the first step has it. */
  private @Nullable TaskStart start;

  private Origin origin;
  private int length;

  /** When the code was last told the time, or 0. Its updates bear that day. */
  private long wokeMs;

  /** What started the task, if no caller did. Its arguments are left out. */
  private @Nullable Send letter;

  /** How many of the {@link #earlier} steps are from before the latest restore. */
  private int outlivedRestore;

  private Vintage vintage = Vintage.QUICK_ARRAYS;

  /** The first run's, if the task numbers its updates. */
  private long floor;

  /** Whether the shard has started this run by itself. */
  private boolean noCaller;

  /** Whether the last entry is an amendment of this generation, which the next one replaces. */
  private boolean amending;

  TaskLog(Shard shard, TaskStorage storage, TaskMarks marks, TaskName name, CallAttempt attempt) {
    this.marks = marks;
    this.name = name;
    this.attempt = attempt;
    this.shard = shard;
    this.storage = storage;
    this.call = attempt.call();
    this.outcomePlace = new TaskOutcomeLocation(storage, call, recordId(call.id(), 0, OUTCOME));
    this.beganInEra = era();
    this.runDateMs = shard.forgotten().dateMs();
    this.origin = Origin.drawnBy(shard.host());
  }

  /** For a run that the shard starts by itself, which never begins a task anew. */
  static TaskLog ofMarked(
      Shard shard, TaskStorage storage, TaskMarks marks, TaskName name, CallAttempt unheard) {
    TaskLog log = new TaskLog(shard, storage, marks, name, unheard);
    log.noCaller = true;
    return log;
  }

  /** Passes on a marked task's arguments, or null if they have expired with its log. */
  static void recallArguments(
      TaskStorage storage, TaskMark mark, Consumer<byte @Nullable []> then) {
    if (mark.arguments() != null) {
      then.accept(mark.arguments());
      return;
    }
    storage.recall(
        recordId(mark.name().id(), 0, ARGUMENTS),
        found ->
            then.accept(
                found != null && found.answer() instanceof Answer.Confirmed it
                    ? it.result()
                    : null));
  }

  /** Null if a caller started the task. */
  @Nullable Send letter() {
    return letter == null ? null : letter.withArguments(call.arguments());
  }

  /**
   * Moves the task into its actor's header, or returns false if that has no room. It must have no
   * call open but sleeps.
   *
   * @param outcome what its callers have been told, if anything
   */
  boolean putAway(TaskStorage.Header header, long wakeMs, @Nullable Answer outcome) {
    PackedTask packed = packed();
    StoredOutcome given = outcome == null ? null : recordOf(outcome, Term.LASTING);
    byte[] sleeper = Sleeper.fallingAsleep(shard, packed, wakeMs, given).toBytes();
    if (!header.keepAsleep(call.id(), call.method(), wakeMs, sleeper)) {
      return false;
    }
    unmark();
    packed.records().keySet().forEach(storage::delete);
    return true;
  }

  /** For a task that sleeps where it is: starts the terms of its records afresh, now and then. */
  void renew() {
    if (records.values().stream().anyMatch(it -> it.ageS(shard.clockS()) > FINISHABLE_FOR_S / 8)) {
      packed()
          .records()
          .forEach((id, it) -> storage.keep(id, PackedTask.renewed(shard, it, it.era(), 0)));
    }
  }

  private PackedTask packed() {
    Map<CallId, StoredOutcome> all = new LinkedHashMap<>(records);
    if (hasLargeArguments()) {
      all.put(
          recordId(call.id(), 0, ARGUMENTS),
          recordOf(new Answer.Confirmed(0, call.arguments()), Term.LASTING));
    }
    return new PackedTask(newMark(), all);
  }

  /** See {@link TaskStorage#awaitHeader}. */
  boolean awaitHeader(Consumer<TaskStorage.Header> then) {
    return storage.awaitHeader(then);
  }

  void woke(long wallMs) {
    wokeMs = wallMs;
  }

  /** Reads what earlier runs left, and passes on the task's answer if that is settled. */
  void load(Consumer<@Nullable Answer> then) {
    outcomePlace.recall(
        found -> {
          if (found == null) {
            loadStep(then);
          } else if (answerFrom(found).equals(UnfinishedTaskAnswers.STRANDED)) {
            then.accept(giveUp());
          } else {
            if (!(found.answer() instanceof Answer.InDoubt)) {
              unmark();
            }
            then.accept(answerFrom(found));
          }
        });
  }

  /** The steps that {@link #load} found. */
  List<TaskStep> earlier() {
    return earlier;
  }

  /** Whether one of those is from before a restore, which left the task's own actor as it was. */
  boolean predatesRestore(int step) {
    return step < outlivedRestore;
  }

  /** The answer for a task that rests on something which a restore may have undone. */
  Answer outdated() {
    shard.host().stats().add(HostStats.Event.OUTCOME_OUTDATED);
    return UnfinishedTaskAnswers.OUTDATED;
  }

  /** False for a task of disk format 4 or older, in which not every postmark was checked. */
  boolean beganWithHolds() {
    return vintage != Vintage.NO_HOLDS;
  }

  /** The exposure of an update that leaves now. */
  InDoubtUpdate now() {
    return new InDoubtUpdate(shard.host().cluster().region(), storage.generation(), shard.clockS());
  }

  /** Adds a step to the open batch, or returns false if that cannot be done here and now. */
  boolean append(TaskStep step) {
    int index = amending && step.isAmendment() ? length - 1 : length;
    StepRecord record =
        new StepRecord(
            index == 0 ? origin : null,
            step,
            vintage,
            null,
            index == 0 ? TaskStart.of(newMark()) : null,
            numbersUpdates() ? floor : null);
    // A task that awaits this one may come back at any time, and must find that it has begun.
    Term term = index == 0 && call.id().awaited() ? Term.AWAITED : Term.LASTING;
    if (!takesWrites()) {
      return false;
    }
    records.put(stepId(index), keep(stepId(index), record.toAnswer(shard), term));
    if (index == 0) {
      putMark();
    }
    length = index + 1;
    amending = step.isAmendment();
    return true;
  }

  /**
   * As {@link #append}, for the outcome, which takes the place of the steps. It has to outlast any
   * that lie in a region which the actor has left, for they may come back.
   */
  boolean finish(Answer outcome, boolean isHeard) {
    boolean moved =
        !earlier.isEmpty() && earlier.getFirst().sent().generation() != storage.generation();
    // The caller was told to retry, and may do so for days.
    boolean unheard = !isHeard && letter == null;
    if (!keepOutcome(outcome, moved || unheard ? Term.LASTING : Term.USUAL)) {
      return false;
    }
    unmark();
    if (length > 0 && (hasLargeArguments() || (start == null && !earlier.isEmpty()))) {
      storage.delete(recordId(call.id(), 0, ARGUMENTS));
    }
    for (int index = 0; index < length; index++) {
      storage.delete(stepId(index));
    }
    return true;
  }

  /** Marks a task that a caller has resumed, if it began under an older format or was dropped. */
  void mark() {
    if (!noCaller && marks.get(name) == null && takesWrites()) {
      putMark();
    }
  }

  private void unmark() {
    if (storage.isCurrent()) {
      marks.delete(name);
    }
  }

  /**
   * Adds to the open batch whether the run has blocking work under way. No guard can stop all such
   * work from ending its node, so the next host must be wary of it.
   */
  void noteWork(boolean underWay) {
    if (storage.isCurrent()
        && marks.get(name) instanceof MarkedTask task
        && underWay != (task.work != null && task.work.isInMark)) {
      work().isInMark = underWay;
      // A caller may retry at any rate, and so meet every crash of a troubled region.
      int runs = Math.max(1, task.mark.unendedWork() + (noCaller ? 1 : 0));
      marks.setUnendedWork(task, underWay ? runs : 0);
    }
  }

  /** It lasts as long as the task's mark. */
  StartedWork work() {
    if (!(marks.get(name) instanceof MarkedTask task)) {
      return new StartedWork();
    }
    task.work = task.work != null ? task.work : new StartedWork();
    return task.work;
  }

  boolean hasWorkUnderWay() {
    return marks.get(name) instanceof MarkedTask task
        && task.work != null
        && task.work.anyUnderWay(shard.host().loop().millis());
  }

  /** Call this when the log holds all that the code has been told. */
  void forgetEndedWork(OpenCalls open) {
    if (marks.get(name) instanceof MarkedTask task && task.work != null) {
      task.work.keepOnly(open);
    }
  }

  /** False for good once the records have been passed on to another region. */
  boolean isCurrent() {
    return storage.isCurrent();
  }

  boolean hasNoCaller() {
    return noCaller;
  }

  /** Whether another task has called this one under an idempotency key of its own choice. */
  boolean hasKeyFromTask() {
    return call.id().named() && call.floor() != 0;
  }

  /** Whether another task awaits this one, and will let go of its records once it is answered. */
  boolean isAwaited() {
    return call.id().awaited() || hasKeyFromTask();
  }

  boolean hasSteps() {
    return length > 0;
  }

  /** They last as long as the task's mark. */
  LoggedFailures failures() {
    return marks.get(name) instanceof MarkedTask it ? it.failures : new LoggedFailures();
  }

  /** Runs an update of the task's own actor, whose writes then follow those of the last step. */
  void callActor(CallAttempt attempt) {
    storage.callActor(attempt);
  }

  /** Says that a step holds an update which could not be repeated from another region. */
  void delayMove() {
    storage.delayMove();
  }

  /** What callers are told of this run's outcome, which is what a repeat would be told. */
  Answer unlessOutdated(Answer outcome) {
    return answerFrom(new StoredOutcome(shard.clockS(), call.method(), outcome, beganInEra));
  }

  void release() {
    noteWork(hasWorkUnderWay());
    outcomePlace.close();
    storage.release();
  }

  long runDateMs() {
    return runDateMs;
  }

  long startedWallMs() {
    return origin.wallMs();
  }

  String mintedKey(int ordinal) {
    return ActorId.mintKey(origin.birthRegion(), stream("key " + ordinal));
  }

  /** Random numbers that are the same in every run. No draw gives away another. */
  RandomGenerator stream(String purpose) {
    byte[] name = purpose.getBytes(StandardCharsets.UTF_8);
    return new SecretRandom(new Output().writeLong(origin.seed()).writeRaw(name).toBytes());
  }

  /** True only of a task with no key that began under disk format 5 or older. */
  boolean numbersUpdates() {
    return !call.id().named() && vintage.compareTo(Vintage.ALL_AWAITED) < 0;
  }

  /** False for a task that began under disk format 7 or older. */
  boolean hashesArraysQuickly() {
    return vintage == Vintage.QUICK_ARRAYS;
  }

  /** The floor of the task's numbered updates. */
  long floor() {
    return floor;
  }

  /**
   * Whether the task's caller numbers it but gives no floor, so does not answer for its numbers.
   */
  boolean hasDoubtfulNumber() {
    return !call.id().named() && call.floor() == 0;
  }

  /**
   * The id of the task's {@code ordinal}th update of one callee. A task's own id may be used again,
   * and that task must not meet the outcomes of this one's updates. They are awaited, since the
   * shard may run the task again after a cut of any length.
   */
  CallId childId(int ordinal) {
    CallId id = call.id();
    if (numbersUpdates() && floor != 0) {
      return id.child(call.actor(), ordinal);
    }
    CallId child = id.withClient(id.client() ^ origin.seed()).child(call.actor(), ordinal);
    // A task that began under disk format 3 goes on under the ids that it had there.
    boolean old = !earlier.isEmpty() && earlier.getFirst().sent().generation() == 0;
    int day =
        vintage.compareTo(Vintage.HOLDS_AND_DAYS) >= 0
            ? CallId.dayAt(Math.max(origin.wallMs(), wokeMs))
            : 0;
    return old || numbersUpdates() ? child : child.asAwaited(day);
  }

  private void loadStep(Consumer<@Nullable Answer> then) {
    storage.recall(
        stepId(length),
        memory -> {
          if (memory == null) {
            if (length == 0) {
              then.accept(objectionToFirstRun());
            } else {
              loadStart(then);
            }
            return;
          }
          boolean outlived =
              memory.outdatedIn(era()) && storage.hasSurvivedSince(memory.era()) && !isNested();
          Answer found = outlived ? memory.answerTo(call) : answerFrom(memory);
          if (found instanceof Answer.Confirmed emptied && emptied.result() == null) {
            // A restore has erased the actor, and the task may be half done.
            then.accept(UnfinishedTaskAnswers.LOG_GONE);
          } else if (found instanceof Answer.Confirmed stored) {
            records.put(stepId(length), memory);
            long ageS = memory.ageS(shard.clockS());
            StepRecord record =
                StepRecord.read(
                    Objects.requireNonNull(stored.result()), length++ == 0, shard, ageS);
            origin = Objects.requireNonNullElse(record.origin(), origin);
            if (ageS > FINISHABLE_FOR_S) {
              then.accept(giveUp());
              return;
            }
            if (memory.predatesLossIn(shard)) {
              keepOutcome(UnfinishedTaskAnswers.END_LOST, Term.LASTING);
              then.accept(UnfinishedTaskAnswers.END_LOST);
              return;
            }
            TaskStep step = record.step();
            vintage = record.vintage();
            letter = record.letter() != null ? record.letter() : letter;
            start = record.start() != null ? record.start() : start;
            floor = Objects.requireNonNullElse(record.floor(), call.floor());
            earlier.add(step);
            outlivedRestore = outlived ? length : outlivedRestore;
            if (outlived && earlier.getFirst().predatesDigests()) {
              // An earlier release finished no such task, so it may have been mended by hand.
              then.accept(outdated());
              return;
            }
            amending = step.isAmendment() && step.sent().generation() == storage.generation();
            loadStep(then);
          } else {
            then.accept(found);
          }
        });
  }

  private void loadStart(Consumer<@Nullable Answer> then) {
    Consumer<Boolean> found =
        isKept -> {
          call = attempt.call();
          if (isKept && hasArgumentsOnlyInMark() && takesWrites()) {
            keepArguments();
          }
          then.accept(isKept ? null : UnfinishedTaskAnswers.LOG_GONE);
        };
    if (noCaller) {
      found.accept(true);
    } else {
      new StartFinder(shard, storage, marks, name).restore(start, attempt, found);
    }
  }

  /** So it was up to disk format 8. The mark goes if the task is dropped, and the log does not. */
  private boolean hasArgumentsOnlyInMark() {
    return start == null && letter == null && !hasLargeArguments() && marks.get(name) != null;
  }

  /** Such a task shares the doubt of the one that called it, whoever retries it under its key. */
  private boolean isNested() {
    return TaskKeyStamp.dayOfCallingTask(call).isPresent()
        || (call.id().named() && marks.get(name) instanceof MarkedTask it && it.mark.floor() != 0);
  }

  /** Only a task that has not begun may be told that its key is another call's. */
  private @Nullable Answer objectionToFirstRun() {
    if (noCaller) {
      return UnfinishedTaskAnswers.LOG_GONE;
    }
    return outcomePlace.ofAnotherMethod() instanceof StoredOutcome other
        ? answerFrom(other)
        : doubtOfFirstRun();
  }

  /**
   * Null if a task that has no log has never run. Otherwise its updates may stand at actors that
   * survived a loss, and a new run could not be made to send the same ones under the same ids.
   */
  private @Nullable Answer doubtOfFirstRun() {
    if (shard.forgotten().mayInclude(call.bornMs())) {
      shard.host().stats().add(HostStats.Event.CALL_TOO_OLD);
      return CallDates.TOO_OLD;
    }
    // A task that awaits this one may repeat it for days, and says whether it does.
    if (call.repeated()
        && TaskKeyStamp.dayOfCallingTask(call).stream()
            .anyMatch(shard.meta().forgottenDays()::lostSince)) {
      shard.host().stats().add(HostStats.Event.TASK_MAYBE_FORGOTTEN);
      return UnfinishedTaskAnswers.LOG_LOST;
    }
    boolean mayBeRepeat = call.id().named() || call.repeated();
    if (!mayBeRepeat || !(storage.mayLackRecords(0) || shard.meta().lostLately())) {
      return null;
    }
    // Otherwise each failover of an idle shard would start the wait again.
    shard.meta().saveClockIfAheadS(ShardClock.SLACK_S);
    shard.host().stats().add(HostStats.Event.TASK_MAYBE_FORGOTTEN);
    return UnfinishedTaskAnswers.FORGOTTEN;
  }

  /** Each repeat starts this outcome's term afresh, so the task is never forgotten by one. */
  private Answer giveUp() {
    keepOutcome(UnfinishedTaskAnswers.STRANDED, Term.LASTING);
    return UnfinishedTaskAnswers.STRANDED;
  }

  private boolean keepOutcome(Answer outcome, Term term) {
    if (!takesWrites()) {
      return false;
    }
    keep(outcomePlace.id(), outcome, outcomePlace.term(term));
    return true;
  }

  private void putMark() {
    if (hasLargeArguments()) {
      keepArguments();
    }
    marks.put(newMark());
  }

  private void keepArguments() {
    CallId id = recordId(call.id(), 0, ARGUMENTS);
    records.put(id, keep(id, new Answer.Confirmed(0, call.arguments()), Term.LASTING));
  }

  private TaskMark newMark() {
    byte[] inMark = hasLargeArguments() ? null : call.arguments();
    return new TaskMark(
        name, call.method(), call.floor(), attempt.caller(), bornMs(), origin.wallMs(), inMark, 0);
  }

  private boolean hasLargeArguments() {
    return call.arguments().length > TaskMark.MOST_ARGUMENT_BYTES;
  }

  private boolean takesWrites() {
    return !shard.batchFull() && storage.isCurrent();
  }

  private StoredOutcome keep(CallId id, Answer value, Term term) {
    StoredOutcome record = recordOf(value, term);
    storage.keep(id, record);
    return record;
  }

  private StoredOutcome recordOf(Answer value, Term term) {
    return new StoredOutcome(shard.clockS(), call.method(), value, beganInEra, term)
        .bornAt(bornMs());
  }

  private long bornMs() {
    return Math.max(call.bornMs(), runDateMs);
  }

  /** The log tells of other actors, which a restore may have taken back without it. */
  private Answer answerFrom(StoredOutcome record) {
    if (!record.outdatedIn(era())) {
      return record.answerTo(call);
    }
    return outdated();
  }

  private int era() {
    return shard.host().cluster().topology().era();
  }

  /** Later steps hang on the seed, so those of a forgotten task are never taken for this one's. */
  private CallId stepId(int index) {
    CallId id = recordId(call.id(), index == 0 ? 0 : origin.seed(), index);
    // It is awaited as the outcome is, and so must be forgotten with the same day.
    return index == 0 && call.id().day() > 0 ? id.asAwaited(call.id().day()) : id;
  }
}
