package dev.tern.core.copy;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.CallId;
import dev.tern.core.state.StoredState;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The numbered ids in a journal, as ranges, so that millions from one client take a few bytes. */
final class QueuedIds {
  private static final int CLIENT_BYTES = 128;
  private static final int RANGE_BYTES = 96;

  private final Long2ObjectOpenHashMap<Ranges> clients = new Long2ObjectOpenHashMap<>(2);
  private long lowerRanges;
  private @Nullable Output removals;

  long weightBytes() {
    return (long) CLIENT_BYTES * clients.size() + RANGE_BYTES * lowerRanges;
  }

  void add(CallId id) {
    clients.computeIfAbsent(id.client(), _ -> new Ranges()).add(id.sequence());
  }

  /** Takes out an id and those that follow it, so many in all. */
  void remove(CallId first, int count) {
    if (removals != null) {
      removals.writeLong(first.client()).writeVarLong(first.sequence()).writeVarLong(count);
    }
    Ranges ranges = clients.get(first.client());
    long end = first.sequence() + count;
    for (long number = first.sequence(); ranges != null && number < end; ) {
      number = ranges.remove(number, end);
    }
    if (ranges != null && ranges.lowest() == Long.MAX_VALUE) {
      clients.remove(first.client());
    }
  }

  /**
   * The first number from this id's on that is not queued, which is its own unless it is queued.
   */
  long endOfRun(CallId id) {
    Ranges ranges = clients.get(id.client());
    Range range = ranges == null ? null : ranges.holding(id.sequence());
    return range == null ? id.sequence() : range.end;
  }

  /** A client's lowest queued number, or {@link Long#MAX_VALUE} if it has none. */
  long lowest(long client) {
    Ranges ranges = clients.get(client);
    return ranges == null ? Long.MAX_VALUE : ranges.lowest();
  }

  boolean contains(CallId id) {
    return endOfRun(id) != id.sequence();
  }

  /** Says whether removals are kept for {@link #takeRemovals}. */
  void logRemovals(boolean logged) {
    removals = !logged ? null : removals != null ? removals : new Output();
  }

  byte[] takeRemovals() {
    if (removals == null) {
      return StoredState.NO_BYTES;
    }
    byte[] taken = removals.toBytes();
    removals.truncate(0);
    return taken;
  }

  /** Repeats what {@link #takeRemovals} gave. */
  void removeAll(Input in) {
    while (in.remaining() > 0) {
      remove(CallId.numbered(in.readLong(), in.readVarLong()), in.readVarInt());
    }
  }

  void write(Output out) {
    out.writeVarLong(clients.size());
    clients.forEach((client, ranges) -> ranges.write(out.writeLong(client)));
  }

  /** Takes up what {@link #write} gave. Nothing must have been added. */
  void restore(Input in) {
    for (int left = in.readCount(); left > 0; left--) {
      Ranges ranges = new Ranges();
      clients.put(in.readLong(), ranges);
      ranges.top = Range.read(in);
      in.readList(Range::read).forEach(ranges::file);
    }
  }

  /** The numbers from {@code start} up to, but not including, {@code end}. */
  private static final class Range {
    long start;
    long end;

    Range(long start, long end) {
      this.start = start;
      this.end = end;
    }

    static Range read(Input in) {
      long start = in.readVarLong();
      return new Range(start, start + in.readVarLong());
    }

    void write(Output out) {
      out.writeVarLong(start).writeVarLong(end - start);
    }
  }

  private final class Ranges {
    /** The highest range, kept apart because nearly every new number extends it. */
    private Range top = new Range(0, 0);

    private final TreeMap<Long, Range> lowerByEnd = new TreeMap<>();

    void add(long number) {
      if (number == top.end) {
        top.end++;
      } else if (number > top.end) {
        file(top);
        top = new Range(number, number + 1);
      } else {
        file(new Range(number, number + 1));
      }
    }

    /** Removes numbers from one range, none from {@code end} on, and returns the next. */
    long remove(long number, long end) {
      Range range = holding(number);
      if (range == null) {
        return number + 1;
      }
      if (number > range.start) {
        file(new Range(range.start, number));
      }
      range.start = Math.min(end, range.end);
      if (range.start == range.end && range != top) {
        lowerByEnd.remove(range.end);
        lowerRanges--;
      }
      return range.start;
    }

    void write(Output out) {
      top.write(out);
      out.writeList(lowerByEnd.values(), Range::write);
    }

    long lowest() {
      if (!lowerByEnd.isEmpty()) {
        return lowerByEnd.firstEntry().getValue().start;
      }
      return top.start < top.end ? top.start : Long.MAX_VALUE;
    }

    @Nullable Range holding(long number) {
      if (number >= top.start) {
        return number < top.end ? top : null;
      }
      Map.Entry<Long, Range> above = lowerByEnd.higherEntry(number);
      return above != null && above.getValue().start <= number ? above.getValue() : null;
    }

    private void file(Range range) {
      if (range.start < range.end && lowerByEnd.put(range.end, range) == null) {
        lowerRanges++;
      }
    }
  }
}
