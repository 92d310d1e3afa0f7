package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Loop;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three hosts on the long beat, with all times a hundred times as long. */
class ProposalBatcherTest {
  private static final int GAP_MS = 200;
  private static final int BEAT_MS = 800;

  private final World world = new World(1);
  private final Loop loop = new SimProcess(world, "home", "a", SimProcess.Role.NODE).newLoop();
  private final ProposalBatcher batcher =
      new ProposalBatcher(loop, GAP_MS * World.MS, () -> true, this::round);
  private final List<Integer> rounds = new ArrayList<>();
  private int gathered;

  @BeforeEach
  void learnTheHosts() {
    for (int i = 0; i < 4; i++) {
      beat(0, 20, 40);
    }
    rounds.clear();
  }

  @Test
  void aHostThatMissesARoundDoesNotSplitTheNext() {
    beat(0, 20, 300);
    beat(0, 20, 300);
    beat(0, 20, 200);
    assertThat(rounds).containsExactly(2, 1, 2, 1, 3);
  }

  @Test
  void aBarrierIsNotTakenForAHost() {
    loop.scheduleMs(10, batcher::barrier);
    beat(0, 20, 40);
    assertThat(rounds).containsExactly(3);
  }

  @Test
  void aBarrierBetweenBeatsDoesNotWait() {
    batcher.barrier();
    world.runForMs(1);
    assertThat(rounds).containsExactly(0);
  }

  private void beat(int... arrivalsMs) {
    for (int atMs : arrivalsMs) {
      loop.scheduleMs(
          atMs,
          () -> {
            gathered++;
            batcher.request(true);
          });
    }
    world.runForMs(BEAT_MS);
  }

  private void round() {
    rounds.add(gathered);
    gathered = 0;
  }
}
