package dev.tern.core.task;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.caller.Caller;
import dev.tern.core.directory.Topology;
import dev.tern.core.ownership.ResidentTasks;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.TaskStorage;
import dev.tern.core.state.Effect;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sees each task of one shard to its end, with or without its caller. A task that has a {@link
 * TaskMark} is at all times either running or scheduled to run again.
 */
public final class TaskFinisher implements ResidentTasks {
  private static final Logger LOG = LoggerFactory.getLogger(TaskFinisher.class);

  /** A task that sleeps with its mark must renew its log. */
  private static final long LONGEST_SLEEP_MS = 86_400_000;

  private static final String METHOD_MISSING =
      "this build lacks the task's type or method; deploy one that has it";

  private final Shard shard;
  private final Catalog catalog;
  private final TaskMarks marks;
  private final RunningTasks running;
  private final BiConsumer<ActorId, Consumer<TaskStorage>> storageOfResident;
  private final RunSchedule schedule;

  /** {@code storageOfResident} gives the storage of an actor that has marks here. */
  public TaskFinisher(
      Shard shard,
      Caller caller,
      TaskUpdateRelay relays,
      Catalog catalog,
      BiConsumer<ActorId, Consumer<TaskStorage>> storageOfResident) {
    this.shard = shard;
    this.catalog = catalog;
    this.storageOfResident = storageOfResident;
    this.marks = new TaskMarks(shard);
    this.running = new RunningTasks(shard, caller, relays, catalog, marks, this::ended);
    this.schedule = new RunSchedule(shard, this::isMarked, this::shardIsFit, this::findStorage);
  }

  @Override
  public void call(CallAttempt attempt, boolean actorDeleted, Supplier<TaskStorage> storage) {
    running.call(attempt, 0, actorDeleted, storage);
  }

  /** Takes the call of a task that runs beside this region's copy of its actor. */
  public void callAtCopy(CallAttempt attempt, boolean actorDeleted) {
    if (shard.meta().bequeathing()) {
      attempt.refuse(Answer.Cause.REGION_LEAVING, "this region is leaving; call its heir");
      return;
    }
    ActorId actor = attempt.call().actor();
    int region = shard.host().cluster().region();
    if (shard.exit().admits(attempt)) {
      running.call(attempt, region, actorDeleted, () -> TaskStorage.inRegion(shard, actor));
    }
  }

  @Override
  public boolean haveRoomFor(ActorId actor, int method) {
    return marks.haveRoomForNew(actor, method, false);
  }

  @Override
  public boolean areSleepersHeld() {
    return marks.isReserveFull();
  }

  /** The tasks that fill the room may be waiting for an awaited one. */
  @Override
  public boolean isHeld(byte[] packed) {
    return areSleepersHeld() && !Sleeper.of(packed).task().mark().isAwaited();
  }

  @Override
  public void start(Effect.Send letter, Records records) {
    count(HostStats.Event.TASK_STARTED_BY_LETTER);
    PackedTask task = PackedTask.startedBy(letter, shard, records.location().generation());
    task.unpack(shard, 0, _ -> shard.host().cluster().topology().era(), records);
    takeUp(task.mark());
  }

  @Override
  public void wake(byte[] packed, long lateMs, boolean mayHaveWoken, Records records) {
    count(HostStats.Event.TASK_WOKEN);
    Sleeper sleeper = Sleeper.of(packed);
    Topology now = shard.host().cluster().topology();
    int actorsEra = records.location().era();
    sleeper
        .task()
        .unpack(
            shard,
            lateMs,
            it -> mayHaveWoken ? it.era() : sleeper.eraOf(it, now, actorsEra),
            records);
    takeUp(sleeper.task().mark());
  }

  /** Its first run does not queue behind retries, unless the host is short of room. */
  private void takeUp(TaskMark mark) {
    MarkedTask task = marks.put(mark);
    shard.schedule(
        0,
        () -> {
          if (!shardIsFit()) {
            schedule.add(task, 0);
          } else if (isMarked(task)) {
            findStorage(task);
          }
        });
  }

  @Override
  public boolean restore(byte[] entry) {
    if (TaskMark.isOne(entry)) {
      MarkedTask task = marks.restore(TaskMark.of(entry));
      long pauseMs = task.restored();
      schedule.add(task, pauseMs == 0 ? 0 : spread(pauseMs));
      list(task);
    }
    return TaskMark.isOne(entry);
  }

  @Override
  public boolean adopt(byte[] entry) {
    if (TaskMark.isOne(entry)) {
      TaskMark mark = TaskMark.of(entry);
      count(
          mark.name().region() == 0
              ? HostStats.Event.TASK_HANDED_OVER
              : HostStats.Event.TASK_INHERITED);
      schedule.add(marks.put(mark.withUnendedWork(0)), 0);
    }
    return TaskMark.isOne(entry);
  }

  @Override
  public List<byte[]> marksOf(ActorId actor) {
    return marks.following(actor).stream().map(TaskMark::toBytes).toList();
  }

  @Override
  public void deleteMarksOf(ActorId actor) {
    marks.following(actor).forEach(it -> marks.delete(it.name()));
  }

  /**
   * Gives back what the marks and runs hold of their host's memory, because the epoch has ended.
   */
  public void discard() {
    marks.discard();
    running.discard();
  }

  public long nextRunInMs() {
    return marks.all().mapToLong(schedule::leftMs).min().orElse(Long.MAX_VALUE);
  }

  public int stuckCount() {
    return marks.stuck().size();
  }

  public List<StuckTask> stuck() {
    return marks.stuck().stream().map(StuckTask::of).toList();
  }

  /** The tasks of one method that have begun and not ended, stuck or not. */
  public Stream<StuckTask> unfinished(int type, int method) {
    return marks
        .all()
        .filter(it -> it.mark.name().actor().type() == type && it.mark.method() == method)
        .map(it -> StuckTask.of(it).withoutCall());
  }

  /**
   * Stops trying a task that is listed, or that an erasure has named, as of the open batch. Returns
   * null if there is none of this id.
   */
  public @Nullable StuckTask drop(String id) {
    MarkedTask task = marks.all().filter(it -> it.mark.id().equals(id)).findAny().orElse(null);
    if (task == null) {
      return null;
    }
    marks.delete(task.mark.name());
    running.abandon(task.mark.name());
    return StuckTask.of(task);
  }

  private void ended(MarkedTask task, RunEnding ending, boolean ofShard) {
    task.ended(ending, ofShard);
    list(task);
    boolean isIdle = ending.cause() == RunEnding.Cause.IDLE;
    schedule.add(task, isIdle ? LONGEST_SLEEP_MS : spread(task.pauseMs()), ending.dueInMs());
  }

  private void list(MarkedTask task) {
    if (task.trouble() == null) {
      marks.stuck().remove(task);
    } else if (marks.stuck().add(task)) {
      count(HostStats.Event.TASK_STUCK);
      LOG.warn(
          "a task of {} is stuck: {}. See 'tern tasks list'",
          task.mark.name().actor(),
          task.trouble());
    }
  }

  /** Tasks that one fault has stopped come back at different times. */
  private long spread(long pauseMs) {
    return shard.host().loop().random().nextLong(pauseMs / 2, pauseMs);
  }

  private boolean shardIsFit() {
    return shard.loadTrouble() == null
        && running.haveRoom()
        && shard.witnesses().trusted()
        && !shard.host().cluster().storeTrust().stopped();
  }

  private void findStorage(MarkedTask task) {
    TaskName name = task.mark.name();
    if (name.region() == 0) {
      storageOfResident.accept(name.actor(), storage -> findArguments(task, storage));
    } else {
      findArguments(task, TaskStorage.inRegion(shard, name.actor(), name.region()));
    }
  }

  private void findArguments(MarkedTask task, TaskStorage storage) {
    TaskLog.recallArguments(storage, task.mark, arguments -> resume(task, storage, arguments));
  }

  private void resume(MarkedTask task, TaskStorage storage, byte @Nullable [] arguments) {
    ActorMethod method = catalog.method(task.mark.name().actor(), task.mark.method());
    if (!isMarked(task)) {
      storage.release();
    } else if (!storage.isCurrent()) {
      // The mark is on its way to another region, and may yet come back.
      storage.release();
      schedule.add(task, spread(task.pauseMs()));
    } else if (storage.sleeper(task.mark.name().id()) != null) {
      // It fell asleep while its mark was still being read.
      storage.release();
      marks.delete(task.mark.name());
    } else if (method == null || method.kind() != ActorMethod.Kind.TASK || arguments == null) {
      storage.release();
      String reason = arguments == null ? UnfinishedTaskAnswers.LOG_GONE.reason() : METHOD_MISSING;
      ended(task, new RunEnding(RunEnding.Cause.FAULT, reason, false, RunEnding.NEVER), true);
    } else {
      CallAttempt unheard = new CallAttempt(task.mark.toCall(arguments), method, _ -> false, null);
      unheard.enter(shard);
      running.resume(task.mark.name(), unheard, storage);
    }
  }

  private boolean isMarked(MarkedTask task) {
    return marks.get(task.mark.name()) == task;
  }

  private void count(HostStats.Event event) {
    shard.host().stats().add(event);
  }
}
