package dev.tern.core.task;

import dev.tern.core.ActorId;
import dev.tern.core.call.CallMessage;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * Groups the numbered tasks of one client at one actor into series. The updates of a series share a
 * record at each callee, and pass on the client's floor. But that floor passes a task once its
 * caller gives up, and the callee would take the task's updates for late repeats. So a task joins a
 * series only if no floor of it can pass an unfinished task. No series outlives its epoch.
 */
final class TaskSeries {
  /** To forget one costs each of its callees one more record. */
  private static final int MOST_SERIES = 64;

  /** What a task's updates are numbered under. With no floor, they share nothing. */
  record Place(long series, long floor) {
    static final Place NONE = new Place(0, 0);
  }

  private record Client(ActorId actor, long id) {}

  private static final class Series {
    final long id;
    final TreeSet<Long> running = new TreeSet<>();
    long floor;

    Series(long id) {
      this.id = id;
    }

    boolean admits(CallMessage.Call call) {
      return call.id().sequence() >= floor
          && (running.isEmpty() || running.first() >= call.floor());
    }
  }

  private final RandomGenerator random;

  /** The least recently joined first. */
  private final SequencedMap<Client, Series> open = new LinkedHashMap<>(0);

  TaskSeries(RandomGenerator random) {
    this.random = random;
  }

  Place join(CallMessage.Call call) {
    if (call.id().named() || call.floor() == 0) {
      return Place.NONE;
    }
    Client client = new Client(call.actor(), call.id().client());
    Series series =
        open.get(client) instanceof Series it && it.admits(call)
            ? it
            : new Series(random.nextLong());
    series.floor = Math.max(series.floor, call.floor());
    series.running.add(call.id().sequence());
    open.putLast(client, series);
    if (open.size() > MOST_SERIES) {
      open.pollFirstEntry();
    }
    return new Place(series.id, call.floor());
  }

  /** Says that a run has ended. If its task has not, nothing joins its series any more. */
  void leave(TaskName name, boolean unfinished) {
    Client client = new Client(name.actor(), name.id().client());
    if (!name.id().named()
        && open.get(client) instanceof Series it
        && it.running.remove(name.id().sequence())
        && unfinished) {
      open.remove(client);
    }
  }
}
