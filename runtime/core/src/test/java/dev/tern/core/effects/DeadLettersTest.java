package dev.tern.core.effects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.effects.DeadLetter.Cause;
import dev.tern.core.state.Effect.Send;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DeadLettersTest {
  private static final ActorId HUB = ActorId.of(1, "hub");

  @Test
  @SuppressWarnings("NullAway") // Reading and writing need no shard.
  void aLetterThatDiskFormat4HeldIsKeptWholeForAnOperator() {
    DeadLetters dead = new DeadLetters(null, HUB);
    Output written = new Output();

    dead.read(new Input(stored(Cause.HELD)));
    dead.write(written);

    assertThat(written.toBytes()).isEqualTo(stored(Cause.FAULT));
  }

  private static byte[] stored(Cause cause) {
    Send refund = new Send(HUB, 8, new byte[] {2}, null);
    Send gift = new Send(ActorId.of(1, "ana"), 7, new byte[] {1}, refund, "player bo");
    return new Output()
        .writeList(List.of(new DeadLetter(3, 1000, cause, gift)), DeadLetter::write)
        .toBytes();
  }
}
