package dev.tern.core.host;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.SecretRandom;
import dev.tern.core.call.CallDates;
import dev.tern.core.call.CallMessage;
import dev.tern.core.caller.Caller;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostContext;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.ShardClock;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.shard.StoredOutcome.Term;
import dev.tern.core.shard.TaskKeyStamp;
import dev.tern.core.shard.TaskStorage;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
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

  /** What the first run drew or read, and every later run takes over. */
  private record Origin(long seed, long wallMs, int birthRegion) {}

  /** What a task's updates have had since it began, and so must go on with. On disk by ordinal. */
  private enum Vintage {
    /** Disk format 4 or older, in which not every postmark was checked. */
    NO_HOLDS,
    HOLDS,
    HOLDS_AND_DAYS;

    private static final Vintage[] ALL = values();
  }

  private final Shard shard;
  private final TaskStorage storage;
  private final CallMessage.Call call;
  private final TaskOutcomeLocation outcomePlace;
  private final List<TaskStep> earlier = new ArrayList<>(0);

  /** A run may outlast a restore, which then may have undone what it did at first. */
  private final int beganInEra;

  /** The run's calls bear the date of its start, which no pause of its host can make young. */
  private final long runDateMs;

  private Origin origin;
  private int length;
  private Vintage vintage = Vintage.HOLDS_AND_DAYS;

  /** The first run's, since a later attempt's may have passed a task that is still running. */
  private long floor;

  /** Whether the last entry is an amendment of this generation, which the next one replaces. */
  private boolean amending;

  /** {@code floor} is what {@link #floor} says unless an earlier run has logged another. */
  TaskLog(Shard shard, TaskStorage storage, CallMessage.Call call, long floor) {
    this.floor = floor;
    this.shard = shard;
    this.storage = storage;
    this.call = call;
    this.outcomePlace = new TaskOutcomeLocation(storage, call, recordId(0, -1));
    this.beganInEra = era();
    this.runDateMs = shard.forgotten().dateMs();
    HostContext site = shard.site();
    this.origin =
        new Origin(
            site.loop().random().nextLong(),
            site.regionClock().nowMs(),
            Caller.birthRegion(site.cluster().region(), site.cluster().topology()));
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
            then.accept(answerFrom(found));
          }
        });
  }

  /** The steps that {@link #load} found. */
  List<TaskStep> earlier() {
    return earlier;
  }

  /** False for a task of disk format 4 or older, in which not every postmark was checked. */
  boolean beganWithHolds() {
    return vintage != Vintage.NO_HOLDS;
  }

  /** The exposure of an update that leaves now. */
  InDoubtUpdate now() {
    return new InDoubtUpdate(shard.site().cluster().region(), storage.generation(), shard.clockS());
  }

  /** Adds a step to the open batch, or returns false if that cannot be done here and now. */
  boolean append(TaskStep step) {
    int index = amending && step.isAmendment() ? length - 1 : length;
    Output out = new Output();
    if (index == 0) {
      out.writeLong(origin.seed()).writeLong(origin.wallMs()).writeVarLong(origin.birthRegion());
    }
    step.write(out, shard.site().wallClocks().now());
    out.writeByte(vintage.ordinal());
    if (!call.id().named()) {
      out.writeVarLong(floor);
    }
    // A task that awaits this one may come back at any time, and must find that it has begun.
    Term term = index == 0 && call.id().awaited() ? Term.AWAITED : Term.LASTING;
    if (!keep(stepId(index), new Answer.Confirmed(0, out.toBytes()), term)) {
      return false;
    }
    length = index + 1;
    amending = step.isAmendment();
    return true;
  }

  /**
   * As {@link #append}, for the outcome, which takes the place of the steps. It has to outlast any
   * that lie in a region which the actor has left, for they may come back.
   */
  boolean finish(Answer outcome) {
    boolean moved =
        !earlier.isEmpty() && earlier.getFirst().sent().generation() != storage.generation();
    if (!keepOutcome(outcome, moved ? Term.LASTING : Term.USUAL)) {
      return false;
    }
    for (int index = 0; index < length; index++) {
      storage.delete(stepId(index));
    }
    return true;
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

  /**
   * The floor of the task's numbered updates. Those of one client's tasks share its numbers, and a
   * callee's record, unless this is 0.
   */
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
   * The id of the task's {@code ordinal}th update of one callee. An idempotency key or a doubtful
   * number may be used again, and that task must not meet the outcomes of this one's updates. A
   * task with no key is retried for minutes at most, so its updates need not be awaited.
   */
  CallId childId(int ordinal) {
    CallId id = call.id();
    if (!id.named() && floor != 0) {
      return id.child(call.actor(), ordinal);
    }
    CallId child = id.withClient(id.client() ^ origin.seed()).child(call.actor(), ordinal);
    // A task that began under disk format 3 goes on under the ids that it had there.
    boolean old = !earlier.isEmpty() && earlier.getFirst().sent().generation() == 0;
    int day = vintage == Vintage.HOLDS_AND_DAYS ? CallId.dayAt(origin.wallMs()) : 0;
    return old || !id.named() ? child : child.asAwaited(day);
  }

  private void loadStep(Consumer<@Nullable Answer> then) {
    storage.recall(
        stepId(length),
        memory -> {
          if (memory == null) {
            then.accept(length == 0 ? objectionToFirstRun() : null);
            return;
          }
          Answer found = answerFrom(memory);
          if (found instanceof Answer.Confirmed stored) {
            Input in = new Input(Objects.requireNonNull(stored.result()));
            if (length++ == 0) {
              origin = new Origin(in.readLong(), in.readLong(), in.readVarInt());
            }
            long ageS = memory.ageS(shard.clockS());
            if (ageS > FINISHABLE_FOR_S) {
              then.accept(giveUp());
              return;
            }
            if (memory.predatesLossIn(shard)) {
              keepOutcome(UnfinishedTaskAnswers.END_LOST, Term.LASTING);
              then.accept(UnfinishedTaskAnswers.END_LOST);
              return;
            }
            TaskStep step =
                TaskStep.read(in, shard.clockS(), ageS, shard.site().wallClocks().now());
            vintage = in.remaining() > 0 ? in.readEnum(Vintage.ALL) : Vintage.NO_HOLDS;
            floor = in.remaining() > 0 ? in.readVarLong() : call.floor();
            earlier.add(step);
            amending = step.isAmendment() && step.sent().generation() == storage.generation();
            loadStep(then);
          } else {
            then.accept(found);
          }
        });
  }

  /** Only a task that has not begun may be told that its key is another call's. */
  private @Nullable Answer objectionToFirstRun() {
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
      shard.site().stats().add(HostStats.Event.CALL_TOO_OLD);
      return CallDates.TOO_OLD;
    }
    // A task that awaits this one may repeat it for days, and says whether it does.
    if (call.repeated()
        && TaskKeyStamp.dayOfCallingTask(call).stream()
            .anyMatch(shard.meta().forgottenDays()::lostSince)) {
      shard.site().stats().add(HostStats.Event.TASK_MAYBE_FORGOTTEN);
      return UnfinishedTaskAnswers.LOG_LOST;
    }
    boolean mayBeRepeat = call.id().named() || call.repeated();
    if (!mayBeRepeat || !(storage.mayLackRecords(0) || shard.meta().lostLately())) {
      return null;
    }
    // Otherwise each failover of an idle shard would start the wait again.
    shard.meta().saveClockIfAheadS(ShardClock.SLACK_S);
    shard.site().stats().add(HostStats.Event.TASK_MAYBE_FORGOTTEN);
    return UnfinishedTaskAnswers.FORGOTTEN;
  }

  /** Each repeat starts this outcome's term afresh, so the task is never forgotten by one. */
  private Answer giveUp() {
    keepOutcome(UnfinishedTaskAnswers.STRANDED, Term.LASTING);
    return UnfinishedTaskAnswers.STRANDED;
  }

  private boolean keepOutcome(Answer outcome, Term term) {
    return keep(outcomePlace.id(), outcome, outcomePlace.term(term));
  }

  private boolean keep(CallId id, Answer value, Term term) {
    return !shard.batchFull()
        && storage.keep(
            id,
            new StoredOutcome(shard.clockS(), call.method(), value, beganInEra, term)
                .bornAt(Math.max(call.bornMs(), runDateMs)));
  }

  /** The log tells of other actors, which a restore may have taken back without it. */
  private Answer answerFrom(StoredOutcome record) {
    if (!record.outdatedIn(era())) {
      return record.answerTo(call);
    }
    shard.site().stats().add(HostStats.Event.OUTCOME_OUTDATED);
    return new Answer.InDoubt(
        "a lost region has been restored since this task ran, which may have undone some of its updates; read the actors, and if need be run it under a new key");
  }

  private int era() {
    return shard.site().cluster().topology().era();
  }

  /** Later steps hang on the seed, so those of a forgotten task are never taken for this one's. */
  private CallId stepId(int index) {
    CallId id = recordId(index == 0 ? 0 : origin.seed(), index);
    // It is awaited as the outcome is, and so must be forgotten with the same day.
    return index == 0 && call.id().day() > 0 ? id.asAwaited(call.id().day()) : id;
  }

  private CallId recordId(long seed, int index) {
    Output out = new Output().writeLong(seed).writeInt(index);
    call.id().write(out);
    return CallId.digestOf(out.toBytes());
  }
}
