package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.store.raft.group.guard.LogPosition;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A lineage may say nothing, but never something false of its leader's log. */
class TermHistoryTest {
  private final TermHistory first = TermHistory.UNKNOWN.then(LogPosition.NONE, 1, 11);
  private final TermHistory second = first.then(new LogPosition(1, 3), 2, 22);

  @Test
  void aTermThatTheNewLeaderHasNoEntryOfIsLeftOut() {
    TermHistory third = second.then(new LogPosition(1, 2), 3, 33);

    assertThat(LongStream.rangeClosed(1, 5).map(third::termAt)).containsExactly(1L, 1L, 3L, 3L, 3L);
  }

  @Test
  void aLeaderWhoseLogItDoesNotDescribeBeginsAnew() {
    TermHistory third = second.then(new LogPosition(1, 4), 3, 33);

    assertThat(LongStream.rangeClosed(1, 5).map(third::termAt)).containsExactly(0L, 0L, 0L, 0L, 3L);
  }

  @Test
  void aTermThatWasUsedTwiceForksOnlyALogThatHasEntriesOfIt() {
    TermHistory again = first.then(new LogPosition(1, 3), 2, 99);

    assertThat(second.forksFrom(again, new LogPosition(2, 4))).isTrue();
    assertThat(second.forksFrom(again, new LogPosition(1, 9))).isFalse();
    assertThat(second.forksFrom(second.then(new LogPosition(2, 4), 3, 33), new LogPosition(2, 9)))
        .isFalse();
  }

  @Test
  void itOutrunsAnotherOnlyOnceItHasDroppedEveryTermOfThat() {
    TermHistory latest = second;
    for (int term = 3; term <= 257; term++) {
      latest = latest.then(new LogPosition(term - 1, term + 1), term, term);
    }

    assertThat(latest.hasOutrun(first)).isTrue();
    assertThat(latest.hasOutrun(second)).isFalse();
    assertThat(second.last().hasOutrun(first)).as("one that began anew").isFalse();
  }

  @Test
  void aTermOfAnOlderReleaseForksALogThatNamedItOrAnEarlierOne() {
    LogPosition end = new LogPosition(2, 9);
    TermHistory older = TermHistory.ofOlderRelease(end);
    TermHistory upgraded =
        TermHistory.ofOlderRelease(new LogPosition(2, 12)).then(new LogPosition(2, 12), 3, 33);

    assertThat(older.forksFrom(upgraded, end)).isFalse();
    assertThat(older.forksFrom(first, end)).isTrue();
    assertThat(first.forksFrom(older, new LogPosition(1, 3))).isTrue();
  }

  @Test
  void itsLastTermMayHaveEndedAnywhereInALogThatWentFurther() {
    LogPosition end = new LogPosition(4, 9);

    assertThat(second.nearest(new LogPosition(3, 6), end)).isEqualTo(new LogPosition(3, 6));
    assertThat(second.nearest(new LogPosition(1, 6), end)).isEqualTo(new LogPosition(2, 6));
    assertThat(second.nearest(new LogPosition(3, 2), end)).isEqualTo(new LogPosition(1, 2));
    assertThat(second.nearest(new LogPosition(3, 6), new LogPosition(2, 9)))
        .isEqualTo(new LogPosition(2, 6));
  }

  @Test
  void itForgetsItsOldestTerms() {
    TermHistory lineage = first;
    for (long term = 2; term <= 1000; term++) {
      lineage = lineage.then(new LogPosition(term - 1, term - 1), term, term);
    }

    assertThat(lineage.terms()).hasSize(256);
    assertThat(lineage.termAt(744)).isZero();
    assertThat(lineage.termAt(745)).isEqualTo(745);
  }
}
