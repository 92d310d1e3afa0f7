package dev.tern.api;

import dev.tern.api.spi.EventFloor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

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

  static final String WENT_BACK =
      "the log has gone back, as after a restore or a promotion; follow it anew, from 0";

  private int capacity;
  private long last;
  private final Deque<Entry<E>> entries = new ArrayDeque<>();

  /** The last number before each leap, with the floor that the numbers then rose above. */
  private final NavigableMap<Long, Long> leaps = new TreeMap<>();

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

  /**
   * Adds an event, and returns its number. Call this in an update. Numbers count from 1, and leap
   * after a restore, a promotion or a clearing, so that none is used twice.
   */
  public long publish(Context context, E event) {
    if (context instanceof EventFloor it && last < it.eventFloor()) {
      leaps.put(last, it.eventFloor());
      last = afterLeap(last, it.eventFloor());
    }
    // One more is kept for its stamp, by which a follower that has missed nothing knows its place.
    if (entries.size() > capacity) {
      entries.removeFirst();
    }
    entries.addLast(new Entry<>(context.now().toEpochMilli(), Objects.requireNonNull(event)));
    last++;
    if (context instanceof EventFloor it) {
      it.published(last);
    }
    return last;
  }

  /**
   * The events that are kept after the one of this number, or {@linkplain Events#RECENT the
   * recent}.
   *
   * @throws Rejected if the number is that of an event which was taken back
   */
  public Events<E> after(long number) {
    long seen = number < 0 ? number : renumbered(number);
    List<E> found = new ArrayList<>();
    List<Integer> stamps = new ArrayList<>();
    for (Entry<E> entry : entries.reversed()) {
      stamps.add((int) entry.atMs);
      boolean isEarlier =
          number < 0
              ? entry.atMs < entries.getLast().atMs - RECENT_MS
              : last - found.size() <= seen;
      if (isEarlier || found.size() == capacity) {
        break;
      }
      found.add(entry.event);
    }
    return new Events<>(last, found.reversed(), stamps.reversed());
  }

  /** The events that are kept leap too, so that the numbers of a log are always consecutive. */
  private long afterLeap(long from, long floor) {
    return floor + Math.min(from, capacity + 1L);
  }

  private long renumbered(long number) {
    for (Map.Entry<Long, Long> leap : leaps.entrySet()) {
      if (number <= leap.getKey()) {
        number += afterLeap(leap.getKey(), leap.getValue()) - leap.getKey();
      } else if (number < leap.getValue()) {
        throw new Rejected(WENT_BACK);
      }
    }
    return number;
  }
}
