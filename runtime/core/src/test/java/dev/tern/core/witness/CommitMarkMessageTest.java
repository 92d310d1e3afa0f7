package dev.tern.core.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.link.CommitMark;
import dev.tern.core.link.CommitMarkMessage;
import dev.tern.core.link.CommitStamp;
import org.junit.jupiter.api.Test;

/** A witness of a database holds the mark of an earlier owner, and is told that of the next. */
final class CommitMarkMessageTest {
  private static final CommitMark HELD = new CommitMark(1, 11, 6);
  private static final CommitMark TOLD = new CommitMark(2, 22, 1);

  @Test
  void aWitnessKeepsAMarkThatTheSenderHasNotSeen() {
    CommitMarkMessage answer = note(new CommitMark(1, 11, 5)).answer(HELD, false);

    assertThat(answer.sender().committed()).isEqualTo(CommitMark.NONE);
    assertThat(answer.receiver().committed()).isEqualTo(HELD);
  }

  @Test
  void itGivesUpOneThatTheSenderHasSeen() {
    assertThat(note(HELD).answer(HELD, false).sender().committed()).isEqualTo(TOLD);
  }

  @Test
  void oneThatHasBeenEmptiedSinceItAnsweredTakesNoMark() {
    assertThat(note(HELD).mayReplace(CommitMark.NONE)).isFalse();
  }

  private static CommitMarkMessage note(CommitMark shown) {
    return CommitMarkMessage.toLocalWitness(0, new CommitStamp(2, TOLD), shown, 1, 1, false, true);
  }
}
