package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.store.raft.group.TermHistory.Term;
import dev.tern.store.raft.group.guard.LogPosition;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaHistoryTest {
  private static final Term FIRST = new Term(1, 1, 11);
  private static final Term SECOND = new Term(2, 6, 22);
  private static final ReplicaHistory VOTER =
      new ReplicaHistory(
          new LogPosition(2, 9), new LogPosition(2, 8), new TermHistory(List.of(FIRST, SECOND)));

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
    LogPosition resumed = new LogPosition(1_000_000_001, 7);
    ReplicaHistory survivor =
        new ReplicaHistory(resumed, new LogPosition(2, 20), TermHistory.UNKNOWN);

    assertThat(survivor.wouldUndo(survivor, resumed.term() + 1)).isFalse();
  }

  private static ReplicaHistory log(long term, long index, Term... terms) {
    return new ReplicaHistory(
        new LogPosition(term, index), LogPosition.NONE, new TermHistory(List.of(terms)));
  }
}
