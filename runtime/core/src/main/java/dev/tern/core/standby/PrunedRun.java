package dev.tern.core.standby;

import dev.tern.core.Check;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A finished {@link PrunedSpan} on its way to a standby, in pieces. It may be taken up at any of
 * its positions, since the writes that it leaves out are replaced by later ones of its own.
 */
final class PrunedRun {
  private static final long NOWHERE = -1;

  private final LogSpan whole;
  private final long term;
  private final RandomGenerator random;

  /** What the standby is to hold before the first piece, and the id of the pieces from there. */
  private long from = NOWHERE;

  private long id;

  /** The next piece follows this position. */
  private long cutAt;

  PrunedRun(LogSpan whole, long term, RandomGenerator random) {
    this.whole = whole;
    this.term = term;
    this.random = random;
  }

  LogSpan whole() {
    return whole;
  }

  /** Whether it has what follows a position. */
  boolean goesOnFrom(long position) {
    return whole.after() <= position && position < whole.through().position();
  }

  /** The next piece for a standby that will hold the log up to a position. */
  StandbyRequest.Piece next(long held) {
    Check.that(goesOnFrom(held), "a run would leave a gap");
    if (held != from || cutAt == whole.through().position()) {
      from = held;
      cutAt = held;
      id = random.nextLong();
    }
    List<ShippedEntry> entries = whole.entries();
    int begin = firstBeyond(cutAt);
    int end = begin;
    for (long bytes = 0; end < entries.size(); end++) {
      bytes += entries.get(end).bytes().length;
      if (bytes > HolderFeed.SPAN_BYTES && end > begin) {
        break;
      }
    }
    boolean last = end == entries.size();
    LogPoint through = last ? whole.through() : new LogPoint(entries.get(end - 1).position(), 0);
    LogSpan span = new LogSpan(cutAt, through, entries.subList(begin, end));
    cutAt = through.position();
    return new StandbyRequest.Piece(term, id, span.after() == from, last, span);
  }

  /** Goes back to what the standby has staged of it, since the pieces beyond may be lost. */
  void resumeAt(StandbyHeader header) {
    if (header.staged() instanceof StandbyHeader.Staged it && it.run() == id) {
      cutAt = it.through();
    } else {
      from = NOWHERE;
    }
  }

  private int firstBeyond(long position) {
    int low = 0;
    for (int high = whole.entries().size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (whole.entries().get(middle).position() <= position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
