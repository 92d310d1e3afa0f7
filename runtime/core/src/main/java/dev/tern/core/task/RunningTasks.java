package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.budget.BudgetShare;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.call.CallMessage;
import dev.tern.core.caller.Caller;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.ShardClock;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.shard.TaskKeyStamp;
import dev.tern.core.shard.TaskStorage;
import dev.tern.core.state.LiveState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The tasks under way in one shard, at most one run of each. A retry waits for that run. With the
 * shard's fence, this gives each task's log a single writer.
 */
final class RunningTasks {
  private static final long SWEEP_EVERY_MS = 10_000;

  /** The log may yet show that the key is this attempt's, and its task half done. */
  private static final Answer KEY_IN_QUESTION =
      new Answer.Refused(
          Answer.Cause.OVERLOADED,
          "another method has just been called with this idempotency key; try again");

  private static final Answer TOO_MANY =
      new Answer.Refused(
          Answer.Cause.OVERLOADED,
          "the actor or its host has too many unfinished tasks; try again later, or see 'tern tasks list'");

  private static final Answer TOO_MANY_RUNS =
      new Answer.Refused(Answer.Cause.OVERLOADED, "this host is running too many tasks; slow down");

  /** Hears of each run that leaves its task with a mark. */
  interface Listener {
    void ended(MarkedTask task, RunEnding ending, boolean ofShard);
  }

  private final Shard shard;
  private final Caller caller;
  private final TaskUpdateRelay relays;
  private final Catalog catalog;
  private final TaskMarks marks;
  private final Listener listener;
  private final BudgetShare memory;

  /** Oldest first. */
  private final Map<TaskName, TaskRun> runs = new LinkedHashMap<>();

  private boolean sweeping;

  RunningTasks(
      Shard shard,
      Caller caller,
      TaskUpdateRelay relays,
      Catalog catalog,
      TaskMarks marks,
      Listener listener) {
    this.shard = shard;
    this.caller = caller;
    this.relays = relays;
    this.catalog = catalog;
    this.marks = marks;
    this.listener = listener;
    this.memory = new BudgetShare(budget());
  }

  boolean haveRoom() {
    return !budget().exceeded();
  }

  /** Gives back what the runs hold of their host's memory, because the epoch has ended. */
  void discard() {
    memory.end();
  }

  /** {@code region} is as in a {@link TaskName}. */
  void call(CallAttempt attempt, int region, boolean actorDeleted, Supplier<TaskStorage> storage) {
    CallMessage.Call call = attempt.call();
    if (call.ifVersion() != Request.ANY_VERSION) {
      attempt.answer(
          new Answer.Invalid(
              Answer.Flaw.MALFORMED, "a task is not atomic; put ifVersion on one of its updates"));
      return;
    }
    if (shard.storeTrouble() instanceof Answer.Refused trouble) {
      attempt.answer(trouble);
      return;
    }
    TaskName name = new TaskName(call.actor(), region, call.id());
    TaskRun earlier = currentRun(name);
    if (earlier != null && earlier.method() != call.method()) {
      attempt.answer(earlier.hasReadLog() ? StoredOutcome.OTHER_METHOD : KEY_IN_QUESTION);
      return;
    }
    if (earlier != null) {
      earlier.join(attempt);
      return;
    }
    boolean nested = TaskKeyStamp.dayOfCallingTask(call).isPresent();
    boolean isMarked = marks.get(name) != null;
    Answer noRoom = lackOfRoom(call, isMarked, nested);
    // A repeat of a task that sleeps or has ended needs no room, and only its records tell.
    if (noRoom != null && (isMarked || !(call.id().named() || call.repeated()) || isSwamped())) {
      attempt.answer(noRoom);
      return;
    }
    // An answer of doubt would make every later attempt a repeat, which could then never run.
    if (shard.meta().lostLately() && !call.repeated() && nested) {
      shard.meta().saveClockIfAheadS(ShardClock.SLACK_S);
      attempt.refuse(
          Answer.Cause.TIMED_OUT, "a loss was accepted in the last 15 minutes; try again later");
      return;
    }
    TaskStorage records = storage.get();
    if (records.sleeper(call.id()) instanceof byte[] sleeper) {
      records.release();
      attempt.expose();
      attempt.answerAfterCommit(Sleeper.of(sleeper).answerTo(call, shard));
      return;
    }
    // A first attempt that was held up does not know of its retry, which may have run and been
    // undone. A caller that is merely late to hear of the restore will try again.
    if (!call.id().named() && !call.repeated() && records.mayLackRecords(call.era())) {
      records.release();
      attempt.refuse(
          Answer.Cause.TIMED_OUT,
          "the task's actor has been restored since this was sent; try again");
      return;
    }
    TaskLog log = new TaskLog(shard, records, marks, name, attempt);
    add(name, attempt, log).start(actorDeleted ? LiveState.WAS_DELETED : noRoom);
  }

  /** The tasks and runs that take the room may be waiting for a nested one. */
  private @Nullable Answer lackOfRoom(CallMessage.Call call, boolean isMarked, boolean nested) {
    if (!isMarked && !marks.haveRoomForNew(call.actor(), call.method(), nested)) {
      return TOO_MANY;
    }
    return nested || haveRoom() ? null : TOO_MANY_RUNS;
  }

  /** The runs that only look for records have half of the room again. */
  private boolean isSwamped() {
    return budget().usedBytes() > budget().mostBytes() / 2 * 3;
  }

  /** Runs a marked task for no caller, unless a run is under way. */
  void resume(TaskName name, CallAttempt unheard, TaskStorage storage) {
    if (currentRun(name) != null) {
      storage.release();
      return;
    }
    shard.host().stats().add(HostStats.Event.TASK_RUN_BY_SHARD);
    add(name, unheard, TaskLog.ofMarked(shard, storage, marks, name, unheard)).start(null);
  }

  void abandon(TaskName name) {
    if (runs.get(name) instanceof TaskRun run) {
      run.abandon();
    }
  }

  /** A run from before its actor left and came back can log nothing, so nobody waits for it. */
  private @Nullable TaskRun currentRun(TaskName name) {
    if (runs.get(name) instanceof TaskRun run && !run.canLog()) {
      run.abandon();
    }
    return runs.get(name);
  }

  private TaskRun add(TaskName name, CallAttempt attempt, TaskLog log) {
    TaskRunCharge held =
        new TaskRunCharge(memory, budget().mostBytes() / 4, attempt.call().arguments().length);
    Consumer<RunEnding> onEnd =
        ending -> {
          held.end();
          remove(name, log, ending);
        };
    TaskRun run = new TaskRun(shard, caller, relays, catalog, attempt, log, held, onEnd);
    runs.put(name, run);
    if (!sweeping) {
      sweeping = true;
      shard.schedule(SWEEP_EVERY_MS, this::sweep);
    }
    return run;
  }

  private ByteBudget budget() {
    return shard.host().budgets().taskRuns();
  }

  private void remove(TaskName name, TaskLog log, RunEnding ending) {
    runs.remove(name);
    if (marks.get(name) instanceof MarkedTask task) {
      listener.ended(task, ending, log.hasNoCaller());
    }
  }

  /** A run whose future never completes would otherwise keep its actor in memory for ever. */
  private void sweep() {
    runs.values().stream().takeWhile(TaskRun::overdue).toList().forEach(TaskRun::expire);
    sweeping = !runs.isEmpty();
    if (sweeping) {
      shard.schedule(SWEEP_EVERY_MS, this::sweep);
    }
  }
}
