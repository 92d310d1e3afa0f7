package dev.tern.store.raft.group;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.store.raft.group.guard.LogPosition;
import java.util.List;
import java.util.stream.Stream;

/**
 * The latest terms of a log, oldest first and with none left out, even if a snapshot has replaced
 * their entries. Raft knows an entry by its term and index, which is not enough once a group has
 * gone on from old disks and used both again. What a lineage does not cover, it says nothing about.
 */
record TermHistory(List<Term> terms) {
  static final TermHistory UNKNOWN = new TermHistory(List.of());

  private static final int MOST_TERMS = 256;

  /**
   * @param fromIndex the log is of this term from here until the next
   * @param id drawn by its leader, so that two terms of one number differ; or 0 if that ran a
   *     release which drew none
   */
  record Term(long number, long fromIndex, long id) {
    /**
     * Releases do not run together or go back, so every term with no id precedes those with one.
     */
    boolean contradicts(Term other) {
      if (id == 0) {
        return other.id != 0 && other.number <= number;
      }
      return other.id == 0 ? other.contradicts(this) : number == other.number && !equals(other);
    }
  }

  /** That of a log from a release which kept no lineage. */
  static TermHistory ofOlderRelease(LogPosition end) {
    return end.equals(LogPosition.NONE)
        ? UNKNOWN
        : new TermHistory(List.of(new Term(end.term(), end.index(), 0)));
  }

  /** That of a new leader, whose log ended at a position when it stood. */
  TermHistory then(LogPosition end, long term, long id) {
    Stream<Term> earlier =
        termAt(end.index()) == end.term()
            ? terms.stream().filter(it -> it.fromIndex() <= end.index())
            : Stream.empty();
    List<Term> all =
        Stream.concat(earlier, Stream.of(new Term(term, end.index() + 1, id))).toList();
    return new TermHistory(all.subList(Math.max(0, all.size() - MOST_TERMS), all.size()));
  }

  /** The part that describes a log, which may not have caught up with its leader's. */
  TermHistory upTo(LogPosition end) {
    TermHistory part =
        new TermHistory(terms.stream().filter(it -> it.number() <= end.term()).toList());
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
  LogPosition nearest(LogPosition entry, LogPosition end) {
    long term = termAt(entry.index());
    long latest = endsIn(term) ? Math.max(term, end.term()) : term;
    return new LogPosition(Math.clamp(entry.term(), term, latest), entry.index());
  }

  /** Whether a log of this lineage has entries of a term that the other knows as another. */
  boolean forksFrom(TermHistory other, LogPosition end) {
    return terms.stream()
        .filter(own -> own.number() <= end.term() && own.fromIndex() <= end.index())
        .anyMatch(own -> other.terms.stream().anyMatch(own::contradicts));
  }

  /** Whether this has dropped, to stay short, every term that an earlier one knows. */
  boolean hasOutrun(TermHistory earlier) {
    return terms.size() == MOST_TERMS
        && earlier.terms.stream().allMatch(it -> it.number() < terms.getFirst().number());
  }

  /** Whether it was made up for a log that came with none; see {@link #ofOlderRelease}. */
  boolean isAssumed() {
    return terms.size() == 1 && terms.getFirst().id() == 0;
  }

  boolean endsIn(long term) {
    return !terms.isEmpty() && terms.getLast().number() == term;
  }

  /** The last term alone, which stands for the whole. */
  TermHistory last() {
    return terms.size() <= 1 ? this : new TermHistory(List.of(terms.getLast()));
  }

  static TermHistory read(Input in) {
    return new TermHistory(
        in.readList(it -> new Term(it.readVarLong(), it.readVarLong(), it.readLong())));
  }

  void write(Output out) {
    out.writeList(
        terms,
        (it, to) -> to.writeVarLong(it.number()).writeVarLong(it.fromIndex()).writeLong(it.id()));
  }
}
