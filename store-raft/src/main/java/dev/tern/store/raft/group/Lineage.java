package dev.tern.store.raft.group;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.store.raft.group.guard.Position;
import java.util.List;
import java.util.stream.Stream;

/**
 * The latest terms of a log, oldest first and with none left out, even if a snapshot has replaced
 * their entries. Raft knows an entry by its term and index, which is not enough once a group has
 * gone on from old disks and used both again. What a lineage does not cover, it says nothing about.
 */
record Lineage(List<Term> terms) {
  static final Lineage UNKNOWN = new Lineage(List.of());

  private static final int MOST_TERMS = 256;

  /**
   * @param fromIndex the log is of this term from here until the next
   * @param id drawn by its leader, so that two terms of one number differ
   */
  record Term(long number, long fromIndex, long id) {}

  /** That of a new leader, whose log ended at a position when it stood. */
  Lineage then(Position end, long term, long id) {
    Stream<Term> earlier =
        termAt(end.index()) == end.term()
            ? terms.stream().filter(it -> it.fromIndex() <= end.index())
            : Stream.empty();
    List<Term> all =
        Stream.concat(earlier, Stream.of(new Term(term, end.index() + 1, id))).toList();
    return new Lineage(all.subList(Math.max(0, all.size() - MOST_TERMS), all.size()));
  }

  /** The part that describes a log, which may not have caught up with its leader's. */
  Lineage upTo(Position end) {
    Lineage part = new Lineage(terms.stream().filter(it -> it.number() <= end.term()).toList());
    return part.termAt(end.index()) == end.term() ? part : UNKNOWN;
  }

  /** The term that the log has or will have at an index, or 0 if that is not covered. */
  long termAt(long index) {
    for (Term term : terms.reversed()) {
      if (term.fromIndex() <= index) {
        return term.number();
      }
    }
    return 0;
  }

  /**
   * What a log may have at an entry's index, as near to that entry as can be. If the log ends in a
   * later term than the lineage, it is not known where the lineage's last term ended.
   */
  Position nearest(Position entry, Position end) {
    long term = termAt(entry.index());
    long latest = endsIn(term) ? Math.max(term, end.term()) : term;
    return new Position(Math.clamp(entry.term(), term, latest), entry.index());
  }

  /** Whether a log of this lineage has entries of a term that the other knows as another. */
  boolean forksFrom(Lineage other, Position end) {
    return terms.stream()
        .filter(own -> own.number() <= end.term() && own.fromIndex() <= end.index())
        .anyMatch(
            own ->
                other.terms.stream()
                    .anyMatch(it -> it.number() == own.number() && !it.equals(own)));
  }

  boolean endsIn(long term) {
    return !terms.isEmpty() && terms.getLast().number() == term;
  }

  /** The last term alone, which stands for the whole. */
  Lineage last() {
    return terms.size() <= 1 ? this : new Lineage(List.of(terms.getLast()));
  }

  static Lineage read(Input in) {
    return new Lineage(
        in.readList(it -> new Term(it.readVarLong(), it.readVarLong(), it.readLong())));
  }

  void write(Output out) {
    out.writeList(
        terms,
        (it, to) -> to.writeVarLong(it.number()).writeVarLong(it.fromIndex()).writeLong(it.id()));
  }
}
