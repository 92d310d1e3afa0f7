package dev.tern.testkit.recall;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.testkit.junit.SimulatedTern;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A player picks his call's id and can guess the time, so a draw must depend on more than those.
 */
final class ForetoldDrawsTest {
  @Test
  @ExpectedToFail("K41")
  void aPlayerCannotRehearseHisDrawOnClustersOfHisOwn() {
    List<Long> rehearsed = LongStream.rangeClosed(-5, 5).mapToObj(offMs -> draw(2, offMs)).toList();

    assertThat(draw(1, 0)).as("the real draw").isNotIn(rehearsed);
  }

  /** Clusters with different seeds share a clock, and no secret. */
  private static long draw(long seed, long offMs) {
    try (SimulatedTern tern =
        new SimulatedTern(List.of("virginia"), 1, seed, List.of(PunterType.INSTANCE))) {
      PunterRef punter = PunterRef.of(tern.in("virginia"), "mallory");
      punter.earn(1).join();
      tern.advance(Duration.ofSeconds(20).plusMillis(offMs).minus(tern.elapsed()));
      return punter.withIdempotencyKey("lucky").draw().join();
    }
  }
}
