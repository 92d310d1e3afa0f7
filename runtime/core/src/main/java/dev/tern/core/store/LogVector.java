package dev.tern.core.store;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.Check;
import dev.tern.core.Limits;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A vector clock over the logs of a region's store groups, under one term of its standby. A later
 * term supersedes all of an earlier one. Each position has its {@link LogLineage}. It is immutable.
 *
 * <p>Each group keeps one as replicated state, and {@linkplain GroupClock advances} it with every
 * commit and fence. So the vector that answers an entry names that entry, and all that it or any
 * entry before it rests on. Such a vector is a consistent cut, and so is a merger of them, unless
 * it is {@linkplain #forked forked}.
 */
public final class LogVector {
  /** Of a region that has never had a standby. It stays so, at no cost, until it meets another. */
  public static final LogVector NONE = startOf(0);

  /** With a form's ordinal it follows the term, where disk format 7 has a count below this. */
  private static final int FORM_TAG = Limits.SHARDS + 2;

  /** Ordinals are on disk. */
  private enum Form {
    WHOLE,
    FORKED,
    /** As disk format 7 has it: with no histories, and the revision after the last group. */
    OLD
  }

  private final Form form;
  private final long term;
  private final long revision;
  private final long[] positions;
  private final LogLineage[] histories;

  private LogVector(Form form, long term, long revision, long[] positions, LogLineage[] histories) {
    this.form = form;
    this.term = term;
    this.revision = revision;
    this.positions = positions;
    this.histories = histories;
  }

  public static LogVector startOf(long term) {
    return startOf(term, term);
  }

  /** The vector that needs no entry, and only a revision of the standby's plan. */
  public static LogVector startOf(long term, long revision) {
    return new LogVector(
        Form.WHOLE, term, term == 0 ? 0 : revision, new long[0], new LogLineage[0]);
  }

  public long term() {
    return term;
  }

  /** The latest revision of the plan that it has met. */
  public long revision() {
    return revision;
  }

  /** No group from this one on has a position. */
  public int size() {
    return positions.length;
  }

  public long position(int group) {
    return group < positions.length ? positions[group] : 0;
  }

  private LogLineage history(int group) {
    return group < histories.length ? histories[group] : LogLineage.UNKNOWN;
  }

  /** Whether it may rest on two histories of one group. Only a later term covers it. */
  public boolean forked() {
    return form == Form.FORKED;
  }

  /**
   * What a vector from a disk means in a store that was founded with so many groups. One of disk
   * format 7 can be compared only after this.
   */
  public LogVector foundedWith(int groups) {
    if (form != Form.OLD) {
      return this;
    }
    long met = Math.max(term, position(groups));
    return new LogVector(Form.WHOLE, term, met, Arrays.copyOf(positions, groups), histories);
  }

  LogVector asForked() {
    return term == 0 ? this : new LogVector(Form.FORKED, term, revision, positions, histories);
  }

  /** With a group at this position or beyond, in any history. */
  public LogVector raised(int group, long position) {
    return raised(group, position, LogLineage.UNKNOWN);
  }

  /** With a group at this position or beyond. The history may go further. */
  public LogVector raised(int group, long position, LogLineage history) {
    if (term == 0) {
      return this;
    }
    long[] one = new long[group + 1];
    LogLineage[] its = new LogLineage[group + 1];
    Arrays.fill(its, LogLineage.UNKNOWN);
    one[group] = position;
    its[group] = history.through(position);
    return merge(new LogVector(Form.WHOLE, term, revision, one, its));
  }

  /** The least vector that covers both, or else a forked one. */
  public LogVector merge(LogVector other) {
    if (covers(other)) {
      return this;
    }
    if (other.covers(this)) {
      return other;
    }
    int groups = Math.max(positions.length, other.positions.length);
    long[] next = new long[groups];
    LogLineage[] theirs = new LogLineage[groups];
    boolean forks = forked() || other.forked();
    for (int group = 0; group < groups; group++) {
      boolean ahead = position(group) >= other.position(group);
      LogVector later = ahead ? this : other;
      forks |= !later.holds(group, ahead ? other : this);
      next[group] = later.position(group);
      theirs[group] = later.history(group);
    }
    long met = Math.max(revision, other.revision);
    return new LogVector(forks ? Form.FORKED : Form.WHOLE, term, met, next, theirs);
  }

  public boolean covers(LogVector other) {
    Check.that(form != Form.OLD && other.form != Form.OLD, "an old vector's groups are unknown");
    if (term != other.term) {
      return term > other.term;
    }
    if (revision < other.revision || other.forked()) {
      return false;
    }
    for (int group = 0; group < other.positions.length; group++) {
      if (!holds(group, other)) {
        return false;
      }
    }
    return true;
  }

  /** Whether it {@linkplain #covers covers} the other, revisions and histories apart. */
  public boolean reaches(LogVector other) {
    return term == other.term ? shortOf(other).isEmpty() : term > other.term;
  }

  /** The groups in which the other is further, if both are of one term. */
  public BitSet shortOf(LogVector other) {
    BitSet groups = new BitSet(0);
    for (int group = 0; term == other.term && group < other.positions.length; group++) {
      if (position(group) < other.positions[group]) {
        groups.set(group);
      }
    }
    return groups;
  }

  private boolean holds(int group, LogVector other) {
    long needed = other.position(group);
    return position(group) >= needed && !history(group).lacks(needed, other.history(group));
  }

  public static LogVector read(Input in) {
    long term = in.readVarLong();
    if (term == 0) {
      return NONE;
    }
    int tag = in.readVarInt();
    if (tag < FORM_TAG) {
      return new LogVector(Form.OLD, term, term, readPositions(tag, in), NONE.histories);
    }
    if (tag > FORM_TAG + Form.FORKED.ordinal()) {
      throw new Malformed("unknown form of a vector");
    }
    long revision = in.readVarLong();
    long[] positions = readPositions(in.readCount(), in);
    LogLineage[] histories = new LogLineage[positions.length];
    Arrays.setAll(histories, _ -> LogLineage.read(in));
    return new LogVector(
        tag == FORM_TAG ? Form.WHOLE : Form.FORKED, term, revision, positions, histories);
  }

  private static long[] readPositions(int count, Input in) {
    long[] positions = new long[count];
    Arrays.setAll(positions, _ -> in.readVarLong());
    return positions;
  }

  public Output write(Output out) {
    out.writeVarLong(term);
    if (term == 0) {
      return out;
    }
    if (form != Form.OLD) {
      out.writeVarLong(FORM_TAG + form.ordinal()).writeVarLong(revision);
    }
    out.writeVarLong(positions.length);
    for (long position : positions) {
      out.writeVarLong(position);
    }
    for (int group = 0; form != Form.OLD && group < positions.length; group++) {
      history(group).write(out);
    }
    return out;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LogVector it
        && Arrays.equals(write(new Output()).toBytes(), it.write(new Output()).toBytes());
  }

  @Override
  public int hashCode() {
    return Long.hashCode(31 * term + Arrays.stream(positions).sum());
  }

  @Override
  public String toString() {
    return term + "." + revision + ":" + Arrays.toString(positions) + (forked() ? " forked" : "");
  }
}
