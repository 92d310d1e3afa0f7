package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.store.raft.group.guard.Position;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A lineage may say nothing, but never something false of its leader's log. */
class LineageTest {
  private final Lineage first = Lineage.UNKNOWN.then(Position.NONE, 1, 11);
  private final Lineage second = first.then(new Position(1, 3), 2, 22);

  @Test
  void aTermThatTheNewLeaderHasNoEntryOfIsLeftOut() {
    Lineage third = second.then(new Position(1, 2), 3, 33);

    assertThat(LongStream.rangeClosed(1, 5).map(third::termAt)).containsExactly(1L, 1L, 3L, 3L, 3L);
  }

  @Test
  void aLeaderWhoseLogItDoesNotDescribeBeginsAnew() {
    Lineage third = second.then(new Position(1, 4), 3, 33);

    assertThat(LongStream.rangeClosed(1, 5).map(third::termAt)).containsExactly(0L, 0L, 0L, 0L, 3L);
  }

  @Test
  void aTermThatWasUsedTwiceForksOnlyALogThatHasEntriesOfIt() {
    Lineage again = first.then(new Position(1, 3), 2, 99);

    assertThat(second.forksFrom(again, new Position(2, 4))).isTrue();
    assertThat(second.forksFrom(again, new Position(1, 9))).isFalse();
    assertThat(second.forksFrom(second.then(new Position(2, 4), 3, 33), new Position(2, 9)))
        .isFalse();
  }

  @Test
  void itsLastTermMayHaveEndedAnywhereInALogThatWentFurther() {
    Position end = new Position(4, 9);

    assertThat(second.nearest(new Position(3, 6), end)).isEqualTo(new Position(3, 6));
    assertThat(second.nearest(new Position(1, 6), end)).isEqualTo(new Position(2, 6));
    assertThat(second.nearest(new Position(3, 2), end)).isEqualTo(new Position(1, 2));
    assertThat(second.nearest(new Position(3, 6), new Position(2, 9)))
        .isEqualTo(new Position(2, 6));
  }

  @Test
  void itForgetsItsOldestTerms() {
    Lineage lineage = first;
    for (long term = 2; term <= 1000; term++) {
      lineage = lineage.then(new Position(term - 1, term - 1), term, term);
    }

    assertThat(lineage.terms()).hasSize(256);
    assertThat(lineage.termAt(744)).isZero();
    assertThat(lineage.termAt(745)).isEqualTo(745);
  }
}
