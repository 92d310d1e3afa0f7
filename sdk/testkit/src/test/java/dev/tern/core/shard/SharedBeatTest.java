package dev.tern.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import org.junit.jupiter.api.Test;

/** What the lanes of one loop share, where one group is led on its node and another is not. */
final class SharedBeatTest {
  private static final boolean LED_HERE = true;
  private static final boolean LED_ELSEWHERE = false;

  private final World world = new World(1);
  private final FarBeat beat =
      new LoopBeats(
              new SimProcess(world, "home", "a", SimProcess.Role.NODE).newLoop(),
              4 * World.MS,
              8 * World.MS)
          .far;

  @Test
  void aSlowLaneShortensTheBeatOnlyIfItHasManyOfTheCalls() {
    commit(50, 1);
    assertThat(beat.nanos()).isEqualTo(6 * World.MS);

    commit(50, 50);
    assertThat(beat.nanos()).isEqualTo(3 * World.MS);
  }

  @Test
  void theLoopWakesForItsFirstLaneAndDozesAfterItsLast() {
    for (int i = 0; i < 1000; i++) {
      beat.checkedElsewhere(4 * World.MS);
    }
    assertThat(beat.sealed(LED_HERE, true)).isTrue();
    assertThat(beat.wakeEarlierNanos(LED_HERE)).isZero();

    assertThat(beat.sealed(LED_ELSEWHERE, true)).isFalse();
    assertThat(beat.wakeEarlierNanos(LED_HERE)).isBetween(950_000L, 1_050_000L);

    world.runForMs(100);
    assertThat(beat.wakeEarlierNanos(LED_HERE)).isZero();
    assertThat(beat.sealed(LED_ELSEWHERE, true)).isTrue();
    assertThat(beat.wakeEarlierNanos(LED_ELSEWHERE)).isZero();
  }

  /** The slow lane's calls have time for the short beat alone. */
  private void commit(int quickOutputs, int slowOutputs) {
    for (int i = 0; i < 1000; i++) {
      beat.committed(8 * World.MS, quickOutputs, true);
      beat.committed(15 * World.MS, slowOutputs, false);
      world.runForMs(6);
    }
  }
}
