package dev.tern.core.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class DeltaTest {
  @Property(tries = 300)
  void anySeriesOfEditsSurvivesTheStore(@ForAll long seed) {
    Random random = new Random(seed);
    StoredState image = StoredState.ABSENT;
    Output stored = new Output();
    byte[] header = noise(random, random.nextInt(1500));
    byte[] state = noise(random, random.nextInt(5000));
    for (int step = 0; step < 70; step++) {
      header = edit(random, header);
      state = random.nextInt(5) == 0 ? state : edit(random, state);
      Output written = new Output();
      image = image.next(header, state, StoredState.change(image.state(), state), written);
      stored.truncate(image.tailLength() == 0 ? 0 : stored.size()).writeRaw(written.toBytes());

      StoredState loaded = StoredState.load(stored.toBytes());
      assertThat(loaded.header()).isEqualTo(header);
      assertThat(loaded.state()).isEqualTo(state);
      assertThat(loaded.tailLength()).isEqualTo(image.tailLength());
      assertThat(stored.size()).isLessThan(3 * (header.length + state.length) + 8000);
    }
  }

  @Test
  void scatteredInsertionsIntoALargeStateMakeASmallDelta() {
    Random random = new Random(1);
    byte[] before = noise(random, 1 << 20);
    byte[] after = before;
    for (int i = 0; i < 20; i++) {
      after = splice(after, random.nextInt(after.length), 0, noise(random, 30));
    }
    byte[] delta = StoredState.change(before, after);
    assertThat(delta).hasSizeLessThan(2000);
    assertThat(Delta.apply(before, new Input(delta))).isEqualTo(after);
  }

  @Test
  void aStateThatChangedThroughoutIsSavedWhole() {
    Random random = new Random(2);
    assertThat(StoredState.change(noise(random, 9000), noise(random, 9000))).isNull();
  }

  @Test
  void aDeltaForAnotherBaseIsNotApplied() {
    byte[] before = noise(new Random(3), 9000);
    byte[] delta = StoredState.change(before, splice(before, 10, 1, new byte[] {7}));
    assertThatThrownBy(() -> Delta.apply(new byte[100], new Input(delta)))
        .isInstanceOf(Malformed.class);
  }

  private static byte[] edit(Random random, byte[] bytes) {
    int at = random.nextInt(bytes.length + 1);
    int removed = random.nextInt(Math.min(60, bytes.length - at) + 1);
    return splice(
        bytes, at, removed, noise(random, random.nextBoolean() ? removed : random.nextInt(60)));
  }

  private static byte[] splice(byte[] bytes, int at, int removed, byte[] added) {
    return new Output()
        .writeRaw(bytes, 0, at)
        .writeRaw(added)
        .writeRaw(bytes, at + removed, bytes.length - at - removed)
        .toBytes();
  }

  private static byte[] noise(Random random, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
