package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatchUpPacerTest {
  private static final Address BEHIND = new Address("home", "host", 1, 1000);
  private static final Address ABREAST = new Address("home", "host", 2, 1000);
  private static final int APPEND_BYTES = 256 << 10;
  private static final int WINDOW = 40;

  private final World world = new World(1);
  private final Loop loop = new SimProcess(world, "home", "a", SimProcess.Role.NODE).newLoop();
  private final CatchUpPacer pacer = new CatchUpPacer(loop);
  private final List<Integer> sent = new ArrayList<>();

  @Test
  void aBacklogLeavesInOrderAndLittleByLittle() {
    submitWindow();
    pacer.submit(BEHIND, false, 0, () -> sent.add(WINDOW));

    commitFor(40, 0);
    assertThat(sent).hasSizeBetween(2, WINDOW / 4);

    commitFor(400, 0);
    assertThat(sent).hasSize(WINDOW + 1).isSorted();
  }

  @Test
  void anotherFollowerDoesNotWait() {
    submitWindow();
    pacer.submit(ABREAST, false, APPEND_BYTES, () -> sent.add(-1));

    assertThat(sent).containsExactly(0, -1);
  }

  @Test
  void theFollowerGainsOnHeavyWriting() {
    submitWindow();

    commitFor(WINDOW * 3 / 4, APPEND_BYTES);
    assertThat(sent).hasSize(WINDOW);
  }

  @Test
  void nothingIsHeldBackOnceCommitsHaveStopped() {
    submitWindow();

    world.runForMs(60);
    assertThat(sent).hasSize(WINDOW);
  }

  private void submitWindow() {
    pacer.committed();
    for (int i = 0; i < WINDOW; i++) {
      int number = i;
      pacer.submit(BEHIND, true, APPEND_BYTES, () -> sent.add(number));
    }
  }

  private void commitFor(int ms, int bytesAMs) {
    for (int i = 0; i < ms; i++) {
      pacer.grew(bytesAMs);
      pacer.committed();
      world.runForMs(1);
    }
  }
}
