package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.store.raft.group.Lineage.Term;
import dev.tern.store.raft.group.guard.Position;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryTest {
  private static final Term FIRST = new Term(1, 1, 11);
  private static final Term SECOND = new Term(2, 6, 22);
  private static final History VOTER =
      new History(new Position(2, 9), new Position(2, 8), new Lineage(List.of(FIRST, SECOND)));

  @Test
  void aLogThatHoldsAllThatIsCommittedUndoesNothing() {
    assertThat(log(5, 30, FIRST, SECOND, new Term(5, 9, 55)).wouldUndo(VOTER, 6)).isFalse();
    assertThat(log(5, 30).wouldUndo(VOTER, 6)).as("with no lineage").isFalse();
  }

  @Test
  void aLogOfALaterTermThatLacksACommittedEntryWouldUndoIt() {
    assertThat(log(5, 30, FIRST, new Term(5, 6, 55)).wouldUndo(VOTER, 6)).isTrue();
    assertThat(log(5, 8).wouldUndo(VOTER, 6)).as("with no lineage").isTrue();
  }

  @Test
  void soWouldALongerLogOfAnotherTermWithTheSameNumber() {
    assertThat(log(2, 30, FIRST, new Term(2, 6, 99)).wouldUndo(VOTER, 3)).isTrue();
  }

  @Test
  void aLogThatWouldLoseUndoesNothing() {
    assertThat(log(1, 30, FIRST).wouldUndo(VOTER, 3)).isFalse();
  }

  @Test
  void whatAnOperatorHasGivenUpDoesNotCount() {
    assertThat(log(5, 8).wouldUndo(VOTER, 1_000_000_001)).isFalse();
  }

  @Test
  void norDoesItWhileTheNoteOfItOutlivesTheLoss() {
    Position resumed = new Position(1_000_000_001, 7);
    History survivor = new History(resumed, new Position(2, 20), Lineage.UNKNOWN);

    assertThat(survivor.wouldUndo(survivor, resumed.term() + 1)).isFalse();
  }

  private static History log(long term, long index, Term... terms) {
    return new History(new Position(term, index), Position.NONE, new Lineage(List.of(terms)));
  }
}
