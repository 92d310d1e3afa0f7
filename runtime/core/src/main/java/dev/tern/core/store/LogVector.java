package dev.tern.core.store;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import java.util.Arrays;

/**
 * A vector clock over the logs of a region's store groups, under one term of its standby. A later
 * term supersedes all of an earlier one. A position after the last group holds the standby's
 * revision. It is immutable.
 *
 * <p>Each group keeps one as replicated state, and {@linkplain #afterEntry advances} it with every
 * commit and fence. So the vector that answers an entry names that entry, and all that it or any
 * entry before it rests on. Such a vector is a consistent cut, and so is a merger of them.
 */
public final class LogVector {
  /** Of a region that has never had a standby. It stays so, at no cost, until it meets another. */
  public static final LogVector NONE = startOf(0);

  private final long term;
  private final long[] positions;

  private LogVector(long term, long[] positions) {
    this.term = term;
    this.positions = positions;
  }

  public static LogVector startOf(long term) {
    return new LogVector(term, new long[0]);
  }

  public long term() {
    return term;
  }

  public long position(int group) {
    return group < positions.length ? positions[group] : 0;
  }

  /** A group's vector, once it has applied an entry that bore {@code needs}. */
  public LogVector afterEntry(int group, long position, LogVector needs) {
    return merge(needs).raised(group, position);
  }

  /** With a group at this position or beyond. */
  public LogVector raised(int group, long position) {
    if (term == 0 || position <= position(group)) {
      return this;
    }
    long[] next = Arrays.copyOf(positions, Math.max(positions.length, group + 1));
    next[group] = position;
    return new LogVector(term, next);
  }

  /** The least vector that covers both. */
  public LogVector merge(LogVector other) {
    if (covers(other)) {
      return this;
    }
    if (other.covers(this)) {
      return other;
    }
    long[] next = new long[Math.max(positions.length, other.positions.length)];
    Arrays.setAll(next, group -> Math.max(position(group), other.position(group)));
    return new LogVector(term, next);
  }

  public boolean covers(LogVector other) {
    if (term != other.term) {
      return term > other.term;
    }
    for (int group = 0; group < other.positions.length; group++) {
      if (position(group) < other.positions[group]) {
        return false;
      }
    }
    return true;
  }

  public static LogVector read(Input in) {
    long term = in.readVarLong();
    if (term == 0) {
      return NONE;
    }
    int groups = in.readCount();
    if (groups > Limits.SHARDS + 1) {
      throw new Malformed("a vector names " + groups + " store groups");
    }
    long[] positions = new long[groups];
    Arrays.setAll(positions, _ -> in.readVarLong());
    return new LogVector(term, positions);
  }

  public Output write(Output out) {
    out.writeVarLong(term);
    if (term != 0) {
      out.writeVarLong(positions.length);
      for (long position : positions) {
        out.writeVarLong(position);
      }
    }
    return out;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LogVector it && covers(it) && it.covers(this);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(31 * term + Arrays.stream(positions).sum());
  }

  @Override
  public String toString() {
    return term + ":" + Arrays.toString(positions);
  }
}
