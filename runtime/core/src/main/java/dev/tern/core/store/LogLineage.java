package dev.tern.core.store;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.Arrays;

/**
 * The cold starts of a group's log in one term of its standby, and the last one before, up to some
 * position. A log that has gone back uses positions again, but only after a cold start, so this
 * tells the two uses apart. It is immutable.
 */
public final class LogLineage {
  /** It agrees with any other. Disk format 7 kept none. */
  public static final LogLineage UNKNOWN = new LogLineage(new long[0]);

  /** Of a log that has had no cold start. */
  public static final LogLineage ORIGIN = new LogLineage(new long[1]);

  /** Every commit bears these of every group, at about six bytes each. */
  private static final int KEPT = 64;

  private static final int ID_BITS = 20;

  /** Rising. Each is a position, and then the last bits of the cold start's random id. */
  private final long[] starts;

  private LogLineage(long[] starts) {
    this.starts = starts;
  }

  /** One that is {@linkplain #isFull full} stays as it is, since none of its starts may be lost. */
  LogLineage afterColdStart(long position, long id) {
    if (isFull()) {
      return this;
    }
    long[] next = Arrays.copyOf(starts, starts.length + 1);
    next[next.length - 1] = (position << ID_BITS) | (id & ((1 << ID_BITS) - 1));
    return new LogLineage(next);
  }

  /** Whether it tells no histories apart beyond its last cold start. */
  boolean isFull() {
    return starts.length >= KEPT;
  }

  /** Without what only earlier positions need. */
  LogLineage onlyLatest() {
    return starts.length <= 1 ? this : new LogLineage(new long[] {starts[starts.length - 1]});
  }

  /** As it was at an earlier position. */
  public LogLineage through(long position) {
    int count = countThrough(position);
    return count == starts.length ? this : new LogLineage(Arrays.copyOf(starts, count));
  }

  /** Whether this log certainly never had a position, which it has reached, as the other had it. */
  public boolean lacks(long position, LogLineage other) {
    int count = countThrough(position);
    return count > 0
        && other.starts.length > 0
        && starts[count - 1] != other.starts[other.starts.length - 1];
  }

  public boolean isKnown() {
    return starts.length > 0;
  }

  private int countThrough(long position) {
    int count = starts.length;
    while (count > 0 && starts[count - 1] >>> ID_BITS > position) {
      count--;
    }
    return count;
  }

  public static LogLineage read(Input in) {
    long[] starts = new long[in.readCount()];
    for (int i = 0; i < starts.length; i++) {
      starts[i] = in.readVarLong();
    }
    return new LogLineage(starts);
  }

  public Output write(Output out) {
    out.writeVarLong(starts.length);
    for (long start : starts) {
      out.writeVarLong(start);
    }
    return out;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LogLineage it && Arrays.equals(starts, it.starts);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(starts);
  }

  @Override
  public String toString() {
    return Arrays.stream(starts).map(it -> it >>> ID_BITS).boxed().toList().toString();
  }
}
