package dev.tern.testkit.aftermath;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.cluster.RegionClock;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reminders on a lone host whose wall clock steps. A suspend looks like a step ahead that lasts.
 */
final class SteppedClockTest {
  private static final long HOUR_MS = 3_600_000;
  private static final long SETTLED_MS = RegionClock.SETTLES_MS + 10_000;

  private final Town town = new Town(1);
  private final SimNode node = town.cluster.nodes().getFirst();
  private final SimClient ana = town.player(0, "ana");

  @Test
  void aReminderThatCameDueDuringASuspendFiresOnceTheStepHasLasted() {
    remind(HOUR_MS);
    step(2 * HOUR_MS);

    assertThat(firedAfter(SETTLED_MS)).isTrue();
  }

  @Test
  void soMuchOfAStepIsBelievedAsHasLastedThoughTheClockNeverRests() {
    remind(HOUR_MS);
    town.confirm(ana, PouchRef.Requests.promise("later", 3 * HOUR_MS));
    step(2 * HOUR_MS);
    for (int i = 0; i < 10; i++) {
      step(i % 2 == 0 ? 2 * HOUR_MS : -2 * HOUR_MS);
      town.world.runForMs(20_000);
    }

    assertThat(firedAfter(0)).isTrue();
    assertThat(town.gold("later")).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR_MS, -HOUR_MS})
  void aReminderThatIsSetJustAfterACorrectionKeepsItsDelay(long stepMs) {
    step(stepMs);
    remind(SETTLED_MS + 20_000);

    assertThat(firedAfter(SETTLED_MS)).isFalse();
    assertThat(firedAfter(20_000)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR_MS, -HOUR_MS})
  void aReminderThatAWrongClockSetKeepsItsDelayOnTheNextHost(long stepMs) {
    town.world.runForMs(40_000);
    step(stepMs);
    remind(40_000);
    node.crash();
    node.start();

    assertThat(firedAfter(30_000)).isFalse();
    assertThat(firedAfter(20_000)).isTrue();
  }

  @Test
  void aReminderThatIsSetWhileTheClockIsBehindIsNotEarlyOnceItIsPutRight() {
    step(-HOUR_MS);
    remind(30_000);
    step(HOUR_MS);

    assertThat(firedAfter(20_000)).isFalse();
    assertThat(firedAfter(10_000)).isTrue();
  }

  private void remind(long delayMs) {
    town.confirm(ana, PouchRef.Requests.promise("auction", delayMs));
  }

  private void step(long ms) {
    node.process().stepWallClock(ms);
  }

  private boolean firedAfter(long ms) {
    town.world.runForMs(ms);
    return town.gold("auction") == 101;
  }
}
