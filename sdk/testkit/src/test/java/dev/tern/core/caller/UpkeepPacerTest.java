package dev.tern.core.caller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.call.ClientUpkeep;
import dev.tern.core.port.Loop;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A caller that no node limits. */
final class UpkeepPacerTest {
  @Test
  void aFullGatewayAsksForAllItsWatchesWithinASecondButNeverForManyInOneTurn() {
    World world = new World(1);
    Loop loop = new SimProcess(world, "west", "gateway", SimProcess.Role.NODE).newLoop();
    UpkeepPacer pacer = new UpkeepPacer(loop, ClientUpkeep.RENEWALS, 1);
    Map<Long, Integer> askedByMs = new TreeMap<>();

    for (int i = 0; i < 50_000; i++) {
      pacer.submit(() -> askedByMs.merge(loop.millis(), 1, Integer::sum) > 0);
    }
    world.runForMs(1000);

    assertThat(askedByMs.values()).allMatch(it -> it <= 512);
    assertThat(askedByMs.values().stream().mapToInt(it -> it).sum()).isEqualTo(50_000);
  }
}
