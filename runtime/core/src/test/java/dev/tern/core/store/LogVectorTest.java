package dev.tern.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import org.junit.jupiter.api.Test;

class LogVectorTest {
  private static final LogVector START = LogVector.startOf(3);
  private static final LogVector AT_150 = START.raised(0, 150, LogLineage.ORIGIN);

  @Test
  void aColdStartThatLostNothingCoversWhatCameBefore() {
    LogVector later = START.raised(0, 200, LogLineage.ORIGIN.afterColdStart(151, 7));

    assertThat(copyOf(later).covers(copyOf(AT_150))).isTrue();
    assertThat(AT_150.merge(later)).isEqualTo(later);
  }

  @Test
  void aPositionThatWasUsedAgainCoversNeitherWay() {
    LogLineage back = LogLineage.ORIGIN.afterColdStart(101, 7);
    LogVector regrown = START.raised(0, 300, back.afterColdStart(201, 8));

    assertThat(copyOf(regrown).covers(AT_150)).isFalse();
    assertThat(AT_150.covers(START.raised(0, 105, back))).isFalse();
    assertThat(START.raised(0, 300, LogLineage.ORIGIN.afterColdStart(101, 9)).covers(regrown))
        .isFalse();
  }

  @Test
  void onlyALaterTermCoversAMergerOfTwoHistories() {
    LogLineage back = LogLineage.ORIGIN.afterColdStart(101, 7);
    LogVector both = copyOf(AT_150.merge(START.raised(0, 105, back)).raised(0, 300, back));

    assertThat(START.raised(0, 400, back).covers(both)).isFalse();
    assertThat(LogVector.startOf(4).merge(both).forked()).isFalse();
  }

  @Test
  void aGroupWhoseHistoryIsFullForksUntilTheNextTerm() {
    GroupClock clock = GroupClock.START.afterEntry(0, 100, START);
    LogVector before = clock.vector();
    for (int position = 101; position <= 300; position++) {
      clock = clock.afterColdStart(position, position);
    }
    LogVector ends = START.raised(0, 300, clock.history());

    assertThat(ends.covers(before)).isTrue();
    assertThat(ends.covers(AT_150)).isFalse();
    assertThat(copyOf(clock.afterEntry(0, 301, START).vector()).forked()).isTrue();
    GroupClock renewed = clock.afterEntry(0, 301, LogVector.startOf(4)).afterColdStart(302, 1);
    assertThat(renewed.vector().forked()).isFalse();
    assertThat(renewed.history().write(new Output()).toBytes()).hasSizeLessThan(16);
  }

  @Test
  void theRevisionOfDiskFormatSevenIsNotTakenForANewGroup() {
    byte[] term3AtRevision5 = {3, 3, 10, 20, 5};
    LogVector old = copyOf(LogVector.read(new Input(term3AtRevision5))).foundedWith(2);

    assertThat(old.revision()).isEqualTo(5);
    assertThat(LogVector.startOf(3, 5).raised(0, 10).raised(1, 20).covers(old)).isTrue();
    assertThat(START.raised(0, 10).raised(1, 20).raised(2, 99).covers(old)).isFalse();
  }

  private static LogVector copyOf(LogVector vector) {
    return LogVector.read(new Input(vector.write(new Output()).toBytes()));
  }
}
