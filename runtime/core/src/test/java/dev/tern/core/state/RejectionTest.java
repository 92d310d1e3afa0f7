package dev.tern.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Rejected;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.call.AnswerCodec;
import org.junit.jupiter.api.Test;

final class RejectionTest {
  /** A task hears its own actor directly, and its retry hears the log. */
  @Test
  void aReasonThatIsCutThroughAnEmojiIsTheSameOnceStored() {
    Answer told = ActorFailures.rejection(new Rejected("x" + "😀".repeat(1000)));
    Output stored = new Output();
    AnswerCodec.write(told, stored);

    assertThat(AnswerCodec.read(new Input(stored.toBytes()))).isEqualTo(told);
  }
}
