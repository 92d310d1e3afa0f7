package dev.tern.core.task;

import dev.tern.core.ActorId;
import dev.tern.core.budget.BudgetShare;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.shard.Shard;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link TaskMark}s of one shard, as of its open batch. A mark is written in the batch of its
 * task's first step, and deleted in that of the outcome. Only one region ever acts on it.
 */
final class TaskMarks {
  /** From here on an actor begins no more tasks. That is about 16,000 small ones. */
  private static final long ROOM_BYTES = 4 << 20;

  /** An actor with less is no hog, and may use the second half of its host's room. */
  private static final long MODEST_BYTES = 64 << 10;

  /** What a mark takes on the heap beyond its weight, with its timer and its places in maps. */
  private static final int HEAP_OVERHEAD_BYTES = 400;

  private static final class OfActor {
    final Map<TaskName, MarkedTask> tasks = new LinkedHashMap<>(2);
    long weightBytes;
  }

  private record Method(int type, int id) {}

  private final Shard shard;
  private final BudgetShare memory;
  private final Map<ActorId, OfActor> byActor = new HashMap<>(0);
  private final Set<MarkedTask> stuck = new LinkedHashSet<>(0);
  private final Map<Method, Integer> countByMethod = new HashMap<>(0);
  private int count;

  TaskMarks(Shard shard) {
    this.shard = shard;
    this.memory = new BudgetShare(shard.host().budgets().taskMarks());
  }

  @Nullable MarkedTask get(TaskName name) {
    return byActor.get(name.actor()) instanceof OfActor it ? it.tasks.get(name) : null;
  }

  /** A {@code nested} task has more room, since those that fill it may be waiting for this one. */
  boolean haveRoomForNew(ActorId actor, int method, boolean nested) {
    long ofActorBytes = byActor.get(actor) instanceof OfActor it ? it.weightBytes : 0;
    if (nested && ofActorBytes < 2 * ROOM_BYTES) {
      return true;
    }
    ByteBudget ofHost = shard.host().budgets().taskMarks();
    return !ofHost.exceeded()
        && !crowdsOutOthers(new Method(actor.type(), method), ofHost)
        && ofActorBytes < (ofHost.halfUsed() ? MODEST_BYTES : ROOM_BYTES);
  }

  /** Tasks that wake have half of the room again, which no new task can take. */
  boolean isReserveFull() {
    ByteBudget ofHost = shard.host().budgets().taskMarks();
    return ofHost.usedBytes() > ofHost.mostBytes() / 2 * 3;
  }

  /** The last eighth of the room is not for a method that has most of this shard's marks. */
  private boolean crowdsOutOthers(Method method, ByteBudget ofHost) {
    return ofHost.usedBytes() > ofHost.limitBytes() / 8 * 7
        && 2 * countByMethod.getOrDefault(method, 0) > count;
  }

  void discard() {
    memory.end();
  }

  /** Those that go wherever the actor goes. */
  List<TaskMark> following(ActorId actor) {
    return byActor.get(actor) instanceof OfActor it
        ? it.tasks.values().stream()
            .map(task -> task.mark)
            .filter(mark -> mark.name().region() == 0)
            .toList()
        : List.of();
  }

  /** Adds a mark to the open batch. */
  MarkedTask put(TaskMark mark) {
    shard.put(mark.name().markKey(), mark.toBytes());
    return add(mark);
  }

  /** Adds a task's new {@link TaskMark#unendedWork} to the open batch. */
  void setUnendedWork(MarkedTask task, int runs) {
    task.mark = task.mark.withUnendedWork(runs);
    shard.put(task.mark.name().markKey(), task.mark.toBytes());
  }

  /** Takes up a mark that the store has. */
  MarkedTask restore(TaskMark mark) {
    // A caller's run may have begun while the mark was being read.
    StartedWork work = get(mark.name()) instanceof MarkedTask it ? it.work : null;
    MarkedTask task = add(mark);
    task.work = work;
    return task;
  }

  private MarkedTask add(TaskMark mark) {
    MarkedTask task = new MarkedTask(mark);
    forget(mark.name());
    OfActor all = byActor.computeIfAbsent(mark.name().actor(), _ -> new OfActor());
    all.tasks.put(mark.name(), task);
    all.weightBytes += mark.weightBytes();
    count(mark, 1);
    memory.take(mark.weightBytes() + HEAP_OVERHEAD_BYTES);
    return task;
  }

  /** A mark that is still being read stays, and the run that it causes finds the outcome. */
  void delete(TaskName name) {
    if (forget(name)) {
      shard.delete(name.markKey());
    }
  }

  Stream<MarkedTask> all() {
    return byActor.values().stream().flatMap(it -> it.tasks.values().stream());
  }

  Set<MarkedTask> stuck() {
    return stuck;
  }

  private void count(TaskMark mark, int change) {
    count += change;
    countByMethod.merge(
        new Method(mark.name().actor().type(), mark.method()), change, Integer::sum);
  }

  private boolean forget(TaskName name) {
    if (!(byActor.get(name.actor()) instanceof OfActor all
        && all.tasks.remove(name) instanceof MarkedTask task)) {
      return false;
    }
    all.weightBytes -= task.mark.weightBytes();
    count(task.mark, -1);
    memory.take(-task.mark.weightBytes() - HEAP_OVERHEAD_BYTES);
    stuck.remove(task);
    if (all.tasks.isEmpty()) {
      byActor.remove(name.actor());
    }
    return true;
  }
}
