package dev.tern.store.raft.group.guard;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/** A place in the log. Of two logs, the one that ends at the greater is the more up to date. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  public static final LogPosition NONE = new LogPosition(0, 0);

  public boolean reaches(LogPosition other) {
    return compareTo(other) >= 0;
  }

  /** Whether no one log can hold both entries, since terms never fall along a log. */
  public boolean contradicts(LogPosition other) {
    return (index <= other.index && term > other.term)
        || (index >= other.index && term < other.term);
  }

  public LogPosition max(LogPosition other) {
    return reaches(other) ? this : other;
  }

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  public static LogPosition read(Input in) {
    return new LogPosition(in.readVarLong(), in.readVarLong());
  }

  public void write(Output out) {
    out.writeVarLong(term).writeVarLong(index);
  }

  @Override
  public String toString() {
    return "entry " + index + " of term " + term;
  }
}
