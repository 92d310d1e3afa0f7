package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** A minted key shows a player one of his loop's draws. */
final class RandomDrawsTest {
  @Test
  void oneDrawOfALoopDoesNotGiveAwayTheNext() {
    SplittableRandom plain = new SplittableRandom(7);
    assertThat(foretell(plain.nextLong())).as("of a plain generator").isEqualTo(plain.nextLong());

    try (Transport transport = Transport.client(TransportSettings.of("test", "east"))) {
      RandomGenerator ofLoop = transport.endpoint(0).random();
      assertThat(foretell(ofLoop.nextLong())).isNotEqualTo(ofLoop.nextLong());
    }
  }

  /** Works the state of a {@link SplittableRandom} out from its last draw. */
  private static long foretell(long draw) {
    long state = unshift(draw, 31) * inverse(0x94D049BB133111EBL);
    state = unshift(state, 27) * inverse(0xBF58476D1CE4E5B9L);
    return new SplittableRandom(unshift(state, 30)).nextLong();
  }

  private static long unshift(long value, int by) {
    return value ^ (value >>> by) ^ (value >>> (2 * by));
  }

  private static long inverse(long odd) {
    return BigInteger.valueOf(odd).modInverse(BigInteger.ONE.shiftLeft(64)).longValue();
  }
}
