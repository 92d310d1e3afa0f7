package dev.tern.api;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;

/**
 * The latest events of an actor, as a field of its state. Return {@link #after} from a query, and
 * clients can {@linkplain Events#follow follow} that: they are given each event once and in order,
 * and are pushed only those of the last moment.
 */
public final class EventLog<E> {
  /** A push has the events of this long, so that a watcher who is a round trip away misses none. */
  private static final long RECENT_MS = 300;

  private static final int USUAL_CAPACITY = 100;

  /** An event, and when it was published. It is public only because generated code stores it. */
  public record Entry<E>(long atMs, E event) {}

  private int capacity;
  private long last;
  private final Deque<Entry<E>> entries = new ArrayDeque<>();

  /** Keeps a hundred events. */
  public EventLog() {
    this(USUAL_CAPACITY);
  }

  /** A follower that falls further behind than the capacity misses events. */
  public EventLog(int capacity) {
    if (capacity < 1) {
      throw new IllegalArgumentException("an event log must keep at least one event");
    }
    this.capacity = capacity;
  }

  /** Adds an event, and returns its number. The first is 1. Call this in an update. */
  public long publish(Context context, E event) {
    // One more is kept for its stamp, by which a follower that has missed nothing knows its place.
    if (entries.size() > capacity) {
      entries.removeFirst();
    }
    entries.addLast(new Entry<>(context.now().toEpochMilli(), Objects.requireNonNull(event)));
    return ++last;
  }

  /**
   * The events that are kept after the one of this number, or {@linkplain Events#RECENT the
   * recent}.
   */
  public Events<E> after(long number) {
    List<E> found = new ArrayList<>();
    List<Integer> stamps = new ArrayList<>();
    for (Entry<E> entry : entries.reversed()) {
      stamps.add((int) entry.atMs);
      boolean isEarlier =
          number < 0
              ? entry.atMs < entries.getLast().atMs - RECENT_MS
              : last - found.size() <= number;
      if (isEarlier || found.size() == capacity) {
        break;
      }
      found.add(entry.event);
    }
    return new Events<>(last, found.reversed(), stamps.reversed());
  }
}
