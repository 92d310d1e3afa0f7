package dev.tern.server.guard;

import static dev.tern.api.spi.RunStopped.Kind.BLOCKED;
import static dev.tern.api.spi.RunStopped.Kind.SPINNING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.server.guard.RunLimits.Target;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunLimitsTest {
  private static final ActorCode CODE = new ActorCode("a test", null, 400);
  private static final Target BAD = new Target(CODE, 0);

  private final RunLimits limits = new RunLimits();

  @Test
  void onlyTheLikeOfAStoppedRunIsCutShort() {
    assertThat(stop(BAD, BAD, BAD, BAD)).containsExactly(400L, 50L, 10L, 10L);

    assertThat(limits.limitMs(BAD, BLOCKED)).isEqualTo(400);
    assertThat(limits.limitMs(new Target(CODE, 1), SPINNING)).isEqualTo(400);
  }

  @Test
  void aBurstOverManyMethodsShrinksTooButSparesCodecs() {
    Target[] methods = new Target[6];
    Arrays.setAll(methods, id -> new Target(CODE, id));
    Target codec = new Target(new ActorCode("a codec", null, 1600, true), 0);

    assertThat(stop(methods)).containsExactly(400L, 400L, 200L, 100L, 50L, 50L);
    assertThat(stop(codec, codec)).containsExactly(1600L, 1600L);
  }

  @Test
  void laterStopsDoNotProlongABurst() {
    stop(BAD);
    limits.advance(RunLimits.BURST_MS - 1);
    assertThat(stop(BAD)).containsExactly(50L);
    limits.advance(1);
    assertThat(stop(BAD)).containsExactly(400L);
  }

  @Test
  void aMethodThatWasLatelySlowKeepsRoomForThat() {
    limits.finished(BAD, 40);
    assertThat(stop(BAD, BAD, BAD)).containsExactly(400L, 80L, 80L);

    limits.advance(RunLimits.SLOW_RUN_MEMORY_MS);
    assertThat(stop(BAD, BAD, BAD)).containsExactly(400L, 50L, 10L);
  }

  /** Returns the limit at which each was stopped. */
  private List<Long> stop(Target... targets) {
    List<Long> limitsMs = new ArrayList<>();
    for (Target each : targets) {
      limitsMs.add(limits.limitMs(each, SPINNING));
      limits.stopped(each, SPINNING);
    }
    return limitsMs;
  }
}
