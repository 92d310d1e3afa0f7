package dev.tern.bench.check;

import static dev.tern.bench.check.Story.ofMulti;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.bench.check.Observation.Place;
import org.junit.jupiter.api.Test;

/** East's updates have the ids 1, 2 and so on, and West's 11, 12 and so on. */
class MultiInstanceTest {
  private static final int EAST = 0;
  private static final int WEST = 1;

  /** Each region accepts its own, and the sequencer puts West's first. */
  private static Story race() {
    return ofMulti()
        .accepted(EAST, at(1), 0, 1)
        .accepted(EAST, at(2), 0, 1, 2)
        .accepted(WEST, at(1), 0, 11)
        .verdict(WEST, at(1), 11)
        .verdict(EAST, at(1), 11, 1)
        .verdict(EAST, at(2), 11, 1, 2);
  }

  @Test
  void aViewMayRestOnAnyPrefix() {
    Story story =
        race()
            .viewed(EAST, at(2), 0, 1, 2)
            .viewed(EAST, at(2), 1, 11, 1, 2)
            .viewed(EAST, at(2), 2, 11, 1, 2)
            .readBack(11, 1, 2);

    assertThat(story.violations()).isEmpty();
    assertThat(story.examined(true).findings().count(Findings.Count.VIEWS_VERIFIED)).isEqualTo(6);
  }

  @Test
  void catchesAForeignTentativeUpdateInPlaceOfOnesOwn() {
    assertThat(race().viewed(EAST, at(2), 0, 11, 2).violations())
        .singleElement()
        .asString()
        .startsWith("2:")
        .contains("is not that prefix plus");
  }

  @Test
  void catchesAForeignTentativeUpdateBesideOnesOwn() {
    assertThat(race().viewed(EAST, at(2), 0, 1, 11, 2).violations())
        .singleElement()
        .asString()
        .startsWith("2:");
  }

  @Test
  void catchesAForeignTentativeUpdateThatWasGivenAPosition() {
    assertThat(race().viewed(EAST, at(3), 0, 1, 2, 11).violations())
        .containsExactly("2: region 0 showed 3 tentative updates, but was sent only 2");
  }

  @Test
  void catchesASuffixOutOfOrder() {
    assertThat(race().viewed(EAST, at(2), 1, 11, 2, 1).violations())
        .singleElement()
        .asString()
        .startsWith("2:");
  }

  @Test
  void catchesAPrefixOfAnotherOrder() {
    assertThat(race().readHavingSeen(Observation.NO_FLOOR, 1, 11).violations())
        .singleElement()
        .asString()
        .startsWith("2: fork");
  }

  @Test
  void catchesAViewFromWhichAnOwnUpdateHasVanished() {
    assertThat(race().viewed(EAST, at(2), 1, 11, 2).violations())
        .singleElement()
        .asString()
        .contains("lacks the region's update at position 1");
  }

  @Test
  void catchesAViewThatHoldsAnUpdateTwice() {
    assertThat(race().viewed(EAST, at(2), 2, 11, 1, 1, 2).violations())
        .singleElement()
        .asString()
        .contains("twice");
  }

  @Test
  void catchesUpdatesConfirmedOutOfSubmissionOrder() {
    Story story =
        ofMulti()
            .accepted(EAST, at(1), 0, 1)
            .accepted(EAST, at(2), 0, 1, 2)
            .verdict(EAST, at(2), 2)
            .verdict(EAST, at(1), 2, 1);

    assertThat(story.violations()).singleElement().asString().startsWith("2: reordered");
  }

  @Test
  void catchesADroppedReceipt() {
    assertThat(race().accepted(EAST, at(3), 3, 11, 1, 2, 3).doubted(3).violations())
        .containsExactly("4: 1 tentative answers never got a verdict");
  }

  @Test
  void aLaterEpochMayUseThePositionOfALostUpdate() {
    Story story =
        race()
            .accepted(EAST, at(3), 3, 11, 1, 2, 3)
            .rejected(3, true)
            .accepted(EAST, new Place(2, 3), 3, 11, 1, 2, 4)
            .verdict(EAST, new Place(2, 3), 11, 1, 2, 4);

    assertThat(story.violations()).isEmpty();
    assertThat(story.readBack(11, 1, 2, 4, 3).violations())
        .singleElement()
        .asString()
        .startsWith("3: version 5 is write 3");
  }

  @Test
  void viewsAfterAnUpdateThatHadNoTentativeAnswerMustStillExtendOneAnother() {
    Story honest = afterAHole().accepted(EAST, at(3), 0, 1, 2, 3);
    Story forged = afterAHole().accepted(EAST, at(3), 0, 11, 2, 3);

    assertThat(honest.rejected(3, true).violations()).isEmpty();
    assertThat(forged.rejected(3, true).violations())
        .singleElement()
        .asString()
        .contains("does not extend the view before it");
  }

  private static Story afterAHole() {
    return ofMulti().doubted(1).accepted(EAST, at(2), 0, 1, 2).rejected(2, true);
  }

  private static Place at(long position) {
    return new Place(1, position);
  }
}
