package dev.tern.core.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Input;
import dev.tern.core.ActorId;
import dev.tern.core.directory.Location;
import dev.tern.core.link.KeyNews;
import dev.tern.core.link.ShardMessage.Push;
import dev.tern.core.link.ShardMessage.Step;
import dev.tern.core.state.Delta;
import dev.tern.core.state.StoredState;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

final class ConfirmedPrefixTest {
  private static final ActorId ID = ActorId.of(1, "k");

  @Test
  @SuppressWarnings("NullAway") // No actor is made of it.
  void aDeltaThatFollowsAnUnsavedStateIsNotTakenForTheChangeFromTheSavedOne() {
    byte[] saved = new byte[10_000];
    byte[] glimpsed = saved.clone();
    glimpsed[10] = 1;
    byte[] pushed = glimpsed.clone();
    pushed[9000] = 2;
    Step step = new Step(2, Objects.requireNonNull(StoredState.change(glimpsed, pushed)));
    ConfirmedPrefix prefix = new ConfirmedPrefix(null, ID, null);
    prefix.restore(1, saved);

    prefix.replace(2, glimpsed);
    prefix.advance(
        new Push(
            ID,
            Location.UNKNOWN,
            1,
            3,
            Push.checksum(pushed),
            List.of(step),
            0,
            List.of(),
            false,
            0,
            KeyNews.NONE));

    byte[] change = Objects.requireNonNull(prefix.takeChange(saved));
    assertThat(Delta.apply(saved, new Input(change))).isEqualTo(pushed);
  }
}
