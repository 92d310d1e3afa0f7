package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.CallId;
import dev.tern.core.call.VerdictRun;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Which of one client's numbers were confirmed. A client numbers its updates of one actor
 * consecutively, so millions of them are usually one range.
 */
final class ConfirmedRanges {
  /** A range this long stays in the header, as it would fill many pages of the archive. */
  private static final long LONG_RANGE = 64L * VerdictRun.SPAN;

  /** Each range's first number and the one after its last, in ascending order. */
  private final LongArrayList bounds = new LongArrayList(2);

  /** A version of the actor that contains all these updates. */
  private long version;

  int count() {
    return bounds.size() / 2;
  }

  /** The number after the highest, or 0. */
  long end() {
    return bounds.isEmpty() ? 0 : bounds.getLong(bounds.size() - 1);
  }

  void add(VerdictRun confirmed) {
    version = Math.max(version, confirmed.firstVersion() + confirmed.count() - 1);
    long start = confirmed.start();
    long end = confirmed.end();
    int to = bounds.size();
    while (to > 0 && bounds.getLong(to - 2) > end) {
      to -= 2;
    }
    int from = to;
    for (; from > 0 && bounds.getLong(from - 1) >= start; from -= 2) {
      start = Math.min(start, bounds.getLong(from - 2));
      end = Math.max(end, bounds.getLong(from - 1));
    }
    bounds.removeElements(from, to);
    bounds.add(from, start);
    bounds.add(from + 1, end);
  }

  /** Null unless the number is in a range. */
  @Nullable Answer verdictOn(long number) {
    for (int at = bounds.size(); at > 0 && number < bounds.getLong(at - 1); at -= 2) {
      if (number >= bounds.getLong(at - 2)) {
        return new Answer.Confirmed(version, null);
      }
    }
    return null;
  }

  /** Drops the ranges that lie wholly below a number. */
  void forgetBelow(long number) {
    int end = 0;
    while (end < bounds.size() && bounds.getLong(end + 1) <= number) {
      end += 2;
    }
    bounds.removeElements(0, end);
  }

  void forEachStart(LongConsumer each) {
    for (int at = 0; at < bounds.size(); at += 2) {
      each.accept(bounds.getLong(at));
    }
  }

  /**
   * Moves the short ranges to a list, as runs, unless they hold a number that is {@code staying}.
   * The last range stays too, since it may yet grow.
   */
  void moveShortTo(List<VerdictRun> runs, long client, LongSortedSet staying) {
    int kept = 0;
    for (int at = 0; at < bounds.size(); at += 2) {
      long start = bounds.getLong(at);
      long end = bounds.getLong(at + 1);
      if (end - start >= LONG_RANGE
          || at + 2 == bounds.size()
          || !staying.subSet(start, end).isEmpty()) {
        bounds.set(kept++, start);
        bounds.set(kept++, end);
        continue;
      }
      while (start < end) {
        int count = (int) Math.min(end - start, VerdictRun.SPAN - start % VerdictRun.SPAN);
        runs.add(VerdictRun.confirmedRange(CallId.numbered(client, start), count, version));
        start += count;
      }
    }
    bounds.size(kept);
  }

  void readFrom(Input in) {
    version = in.readVarLong();
    long bound = 0;
    for (int left = 2 * in.readCount(); left > 0; left--) {
      bound += in.readVarLong();
      bounds.add(bound);
    }
  }

  void write(Output out) {
    out.writeVarLong(version).writeVarLong(count());
    for (int at = 0; at < bounds.size(); at++) {
      out.writeVarLong(bounds.getLong(at) - (at == 0 ? 0 : bounds.getLong(at - 1)));
    }
  }
}
