package dev.tern.store.raft.group.guard;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/** A place in the log. Of two logs, the one that ends at the greater is the more up to date. */
public record Position(long term, long index) implements Comparable<Position> {
  public static final Position NONE = new Position(0, 0);

  public boolean reaches(Position other) {
    return compareTo(other) >= 0;
  }

  /** Whether no one log can hold both entries, since terms never fall along a log. */
  public boolean contradicts(Position other) {
    return (index <= other.index && term > other.term)
        || (index >= other.index && term < other.term);
  }

  public Position max(Position other) {
    return reaches(other) ? this : other;
  }

  @Override
  public int compareTo(Position other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  public static Position read(Input in) {
    return new Position(in.readVarLong(), in.readVarLong());
  }

  public void write(Output out) {
    out.writeVarLong(term).writeVarLong(index);
  }

  @Override
  public String toString() {
    return "entry " + index + " of term " + term;
  }
}
