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
  public static final LogLineage UNKNOWN = new LogLineage(new long[0], new char[0]);

  /** Of a log that has had no cold start. */
  public static final LogLineage ORIGIN = new LogLineage(new long[1], new char[1]);

  /** Every commit bears these of every group, at about eight bytes each. */
  private static final int KEPT = 64;

  private static final int ID_BITS = 20;

  /** Added to a written count, it says that the starts are followed by their further bits. */
  private static final int MORE_BITS_FOLLOW = 128;

  /** Rising. Each is a position, and then the last bits of the cold start's random id. */
  private final long[] starts;

  /** For each start, 16 more bits of its id. */
  private final char[] moreBits;

  private LogLineage(long[] starts, char[] moreBits) {
    this.starts = starts;
    this.moreBits = moreBits;
  }

  /** All that a lineage kept of a cold start's id up to disk format 8. */
  public static long shortId(long id) {
    return id & ((1 << ID_BITS) - 1);
  }

  /** One that is {@linkplain #isFull full} stays as it is, since none of its starts may be lost. */
  LogLineage afterColdStart(long position, long id) {
    if (isFull()) {
      return this;
    }
    long[] next = Arrays.copyOf(starts, starts.length + 1);
    next[next.length - 1] = (position << ID_BITS) | shortId(id);
    char[] more = Arrays.copyOf(moreBits, next.length);
    more[next.length - 1] = (char) (id >>> ID_BITS);
    return new LogLineage(next, more);
  }

  /** Whether it tells no histories apart beyond its last cold start. */
  boolean isFull() {
    return starts.length >= KEPT;
  }

  /** Without what only earlier positions need. */
  LogLineage onlyLatest() {
    return starts.length <= 1 ? this : range(starts.length - 1, starts.length);
  }

  /** As it was at an earlier position. */
  public LogLineage through(long position) {
    int count = countThrough(position);
    return count == starts.length ? this : range(0, count);
  }

  private LogLineage range(int from, int to) {
    return new LogLineage(
        Arrays.copyOfRange(starts, from, to), Arrays.copyOfRange(moreBits, from, to));
  }

  /** Whether this log certainly never had a position, which it has reached, as the other had it. */
  public boolean lacks(long position, LogLineage other) {
    int count = countThrough(position);
    int last = other.starts.length - 1;
    return count > 0
        && last >= 0
        && (starts[count - 1] != other.starts[last] || moreBits[count - 1] != other.moreBits[last]);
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
    int head = in.readVarInt();
    long[] starts = new long[head % MORE_BITS_FOLLOW];
    for (int i = 0; i < starts.length; i++) {
      starts[i] = in.readVarLong();
    }
    char[] more = new char[starts.length];
    for (int i = 0; head >= MORE_BITS_FOLLOW && i < more.length; i++) {
      more[i] = (char) ((in.readByte() << 8) | (in.readByte() & 0xFF));
    }
    return new LogLineage(starts, more);
  }

  public Output write(Output out) {
    boolean hasMore = false;
    for (char bits : moreBits) {
      hasMore |= bits != 0;
    }
    out.writeVarLong(starts.length + (hasMore ? MORE_BITS_FOLLOW : 0));
    for (long start : starts) {
      out.writeVarLong(start);
    }
    for (int i = 0; hasMore && i < moreBits.length; i++) {
      out.writeByte(moreBits[i] >>> 8).writeByte(moreBits[i] & 0xFF);
    }
    return out;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LogLineage it
        && Arrays.equals(starts, it.starts)
        && Arrays.equals(moreBits, it.moreBits);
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
