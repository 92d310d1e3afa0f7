package dev.tern.core.host;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.Catalog;
import dev.tern.core.call.CallMessage;
import dev.tern.core.caller.Caller;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.ShardClock;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.shard.TaskKeyStamp;
import dev.tern.core.shard.TaskStorage;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * The tasks under way in one shard, at most one run of each. A retry waits for that run, or ends it
 * before starting another. With the shard's fence, this gives each task's log a single writer.
 */
final class RunningTasks {
  /** A run that has taken longer may be stuck, and a retry starts another. */
  static final long PATIENCE_MS = 60_000;

  private static final long SWEEP_EVERY_MS = 10_000;

  /** The log may yet show that the key is this attempt's, and its task half done. */
  private static final Answer KEY_IN_QUESTION =
      new Answer.Refused(
          Answer.Cause.OVERLOADED,
          "another method has just been called with this idempotency key; try again");

  private record Name(ActorId actor, CallId id) {}

  private record Client(ActorId actor, long id) {}

  private final Shard shard;
  private final Caller caller;
  private final TaskUpdateRelay relays;
  private final Catalog catalog;

  /** Oldest first. */
  private final Map<Name, TaskRun> runs = new LinkedHashMap<>();

  /** The numbers of the runs that have no key. */
  private final Map<Client, TreeSet<Long>> numbers = new HashMap<>();

  private boolean sweeping;

  RunningTasks(Shard shard, Caller caller, TaskUpdateRelay relays, Catalog catalog) {
    this.shard = shard;
    this.caller = caller;
    this.relays = relays;
    this.catalog = catalog;
  }

  void call(CallAttempt attempt, boolean actorDeleted, Supplier<TaskStorage> storage) {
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
    Name name = new Name(call.actor(), call.id());
    TaskRun earlier = runs.get(name);
    if (earlier != null && earlier.method() != call.method()) {
      attempt.answer(earlier.hasReadLog() ? StoredOutcome.OTHER_METHOD : KEY_IN_QUESTION);
      return;
    }
    if (earlier != null && earlier.ageMs() <= PATIENCE_MS) {
      earlier.join(attempt);
      return;
    }
    // An answer of doubt would make every later attempt a repeat, which could then never run.
    if (shard.meta().lostLately()
        && !call.repeated()
        && TaskKeyStamp.dayOfCallingTask(call).isPresent()) {
      shard.meta().saveClockIfAheadS(ShardClock.SLACK_S);
      attempt.refuse(
          Answer.Cause.TIMED_OUT, "a loss was accepted in the last 15 minutes; try again later");
      return;
    }
    TaskStorage records = storage.get();
    // A first attempt that was held up does not know of its retry, which may have run and been
    // undone. A caller that is merely late to hear of the restore will try again.
    if (!call.id().named() && !call.repeated() && records.mayLackRecords(call.era())) {
      records.release();
      attempt.refuse(
          Answer.Cause.TIMED_OUT,
          "the task's actor has been restored since this was sent; try again");
      return;
    }
    if (earlier != null) {
      earlier.abandon();
    }
    TaskLog log = new TaskLog(shard, records, call, floorOf(call));
    TaskRun run = new TaskRun(shard, caller, relays, catalog, attempt, log, () -> remove(name));
    add(name, run);
    if (!sweeping) {
      sweeping = true;
      shard.schedule(SWEEP_EVERY_MS, this::sweep);
    }
    run.start(actorDeleted);
  }

  /**
   * A caller's floor passes a slow task when its deadline does. Passed on to a callee, it would
   * make late repeats of that task's updates, so then the new task passes on none.
   */
  private long floorOf(CallMessage.Call call) {
    TreeSet<Long> running = numbers.get(new Client(call.actor(), call.id().client()));
    return running != null && running.first() < call.floor() ? 0 : call.floor();
  }

  private void add(Name name, TaskRun run) {
    runs.put(name, run);
    if (!name.id().named()) {
      numbers
          .computeIfAbsent(new Client(name.actor(), name.id().client()), _ -> new TreeSet<>())
          .add(name.id().sequence());
    }
  }

  private void remove(Name name) {
    runs.remove(name);
    if (!name.id().named()) {
      numbers.computeIfPresent(
          new Client(name.actor(), name.id().client()),
          (_, running) -> {
            running.remove(name.id().sequence());
            return running.isEmpty() ? null : running;
          });
    }
  }

  /** A run whose future never completes would otherwise keep its actor in memory for ever. */
  private void sweep() {
    runs.values().stream()
        .takeWhile(run -> run.ageMs() > TaskRun.LONGEST_RUN_MS)
        .toList()
        .forEach(TaskRun::abandon);
    sweeping = !runs.isEmpty();
    if (sweeping) {
      shard.schedule(SWEEP_EVERY_MS, this::sweep);
    }
  }
}
