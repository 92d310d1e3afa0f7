package dev.tern.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Output;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class StoredStateTest {
  @Test
  void whatFollowsAnImageThatTheStoreLacksCanBeLoadedAlone() {
    byte[] before = new byte[4000];
    new Random(1).nextBytes(before);
    byte[] after = before.clone();
    after[2000]++;
    Output written = new Output();

    StoredState next =
        StoredState.ABSENT.next(new byte[] {1}, after, StoredState.change(before, after), written);

    assertThat(next.tailLength()).isZero();
    assertThat(StoredState.load(written.toBytes()).state()).isEqualTo(after);
  }
}
