package dev.tern.bench.check;

import static dev.tern.bench.check.Story.ofSingle;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.bench.actors.Chain;
import dev.tern.bench.check.Findings.Count;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SingleInstanceTest {
  private static final long[] RIVALS =
      LongStream.range(1, 10_000).filter(id -> Chain.slot(id) == 3).limit(2).toArray();

  @Test
  void oneOrderPassesInWhateverOrderItsAnswersCome() {
    assertThat(
            ofSingle()
                .wrote(1, 2, 3)
                .readHavingSeen(1, 1, 2)
                .wrote(1)
                .wrote(1, 2)
                .readBack(1, 2, 3)
                .violations())
        .isEmpty();
  }

  @Test
  void catchesTwoWritesAtOneVersion() {
    assertThat(ofSingle().wrote(1).wrote(1, 2).wrote(1, 3).violations())
        .singleElement()
        .asString()
        .startsWith("1: fork");
  }

  @Test
  void catchesAReadFromAnotherBranch() {
    assertThat(ofSingle().wrote(1).wrote(1, 2).readHavingSeen(0, 1, 9).violations())
        .singleElement()
        .asString()
        .startsWith("1: fork");
  }

  @Test
  void catchesAStaleRead() {
    assertThat(ofSingle().wrote(1).wrote(1, 2).readHavingSeen(2, 1).violations())
        .singleElement()
        .asString()
        .startsWith("1: stale read");
  }

  @Test
  void catchesAWriteThatWasSeenBeforeItWasSent() {
    assertThat(ofSingle().readHavingSeen(0, 1).wroteHavingSeen(1, 1).violations())
        .singleElement()
        .asString()
        .startsWith("1: write 1 became");
  }

  @Test
  void catchesAWriteLostInThePowerCut() {
    assertThat(ofSingle().wrote(1).wrote(1, 2).readBack(1).violations())
        .singleElement()
        .asString()
        .startsWith("5: lost");
  }

  @Test
  void catchesWritesReorderedInThePowerCut() {
    assertThat(ofSingle().wrote(1).wrote(1, 2).readBack(2, 1).violations())
        .singleElement()
        .asString()
        .startsWith("5:");
  }

  @Test
  void catchesARepeatedWrite() {
    assertThat(ofSingle().wrote(1).wrote(1, 2, 2).violations())
        .containsExactly("3: write 2 was applied twice, as versions 3 and 2");
  }

  @Test
  void catchesARejectedWriteThatWasApplied() {
    assertThat(ofSingle().wrote(1).rejected(2, false).readBack(1, 2).violations())
        .singleElement()
        .asString()
        .startsWith("3: version 2 is write 2");
  }

  @Test
  void writesInDoubtMayBeAppliedInAnyOrderOrNotAtAll() {
    Findings findings =
        ofSingle()
            .doubted(2)
            .doubted(3)
            .doubted(4)
            .doubted(5)
            .wrote(4, 2, 3, 1)
            .examined(true)
            .findings();

    assertThat(findings.violations()).isZero();
    assertThat(findings.count(Count.DOUBTS_APPLIED)).isEqualTo(3);
  }

  @Test
  void aWriteInDoubtMayNotBeAppliedTwiceNorHideAnother() {
    assertThat(ofSingle().doubted(2).doubted(3).wrote(2, 1).readBack(2, 1, 2).violations())
        .singleElement()
        .asString()
        .startsWith("3:");
    assertThat(ofSingle().doubted(2).doubted(3).wrote(2, 9, 1).violations())
        .singleElement()
        .asString()
        .startsWith("3:");
  }

  @Test
  void tooManyDoubtsToSearchAreStillCounted() {
    Story story = ofSingle();
    LongStream.rangeClosed(1, 50).forEach(story::doubted);

    Findings enough =
        story.readHavingSeen(0, LongStream.rangeClosed(1, 40).toArray()).examined(true).findings();

    assertThat(enough.violations()).isZero();
    assertThat(enough.count(Count.VERSIONS_ONLY_COUNTED)).isEqualTo(40);
    assertThat(story.readBack(LongStream.rangeClosed(1, 51).toArray()).violations())
        .singleElement()
        .asString()
        .startsWith("3:");
  }

  @Test
  void replaysClaims() {
    assertThat(ofSingle().claimed(5, false, RIVALS).claimed(5, true, RIVALS[0]).violations())
        .isEmpty();
    assertThat(ofSingle().claimed(5, true, RIVALS[0]).claimed(5, true, RIVALS).violations())
        .singleElement()
        .asString()
        .contains("won, but not");
    assertThat(ofSingle().claimed(5, true, RIVALS[0]).claimed(6, false, RIVALS).violations())
        .singleElement()
        .asString()
        .contains("lost, but not");
  }

  @Test
  void aClaimInDoubtThatWasAppliedTakesItsSlot() {
    Observation doubt = new Observation.Doubted(0, new Observation.Write(RIVALS[0], 5, 0, false));

    assertThat(ofSingle().add(doubt).claimed(5, false, RIVALS).violations()).isEmpty();
    assertThat(ofSingle().add(doubt).claimed(5, true, RIVALS).violations()).hasSize(1);
  }

  @Test
  void catchesTheLossOfAWriteThatWasConfirmedWithoutItsResult() {
    assertThat(ofSingle().wrote(1).savedWithoutResult(2).readBack(1, 2).violations()).isEmpty();
    assertThat(ofSingle().wrote(1).savedWithoutResult(2).doubted(3).readBack(1, 3).violations())
        .singleElement()
        .asString()
        .startsWith("5: lost");
  }
}
