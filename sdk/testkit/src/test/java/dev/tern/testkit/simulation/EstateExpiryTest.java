package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.link.ShardEnvelope;
import dev.tern.core.link.ShardMessage.Bequest;
import dev.tern.core.port.Address;
import dev.tern.core.port.Peer;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What an heir says once the records that it inherited have begun to expire. */
final class EstateExpiryTest {
  private static final long MINUTE_MS = 60_000;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final World world = scenario.world;

  @Test
  void aLateRepeatOfTheLeaversClockDoesNotMakeAnExpiredUpdateSeemLost() {
    List<ShardEnvelope> clocks = new ArrayList<>();
    scenario
        .cluster
        .internet()
        .onSend(
            (_, message) -> {
              if (message instanceof ShardEnvelope it
                  && it.body() instanceof Bequest bequest
                  && bequest.memories().stream()
                      .anyMatch(one -> StoreKeys.isMemoryOfRegion(one.key()))) {
                clocks.add(it);
              }
            });
    List<Answer> applied = scenario.call(scenario.inWest, MultiProbeRef.Requests.append("m", 1, 0));
    world.runForMs(2000);
    scenario.west.nodes().getFirst().requestLeave("east");
    assertThat(world.runUntil(() -> scenario.west.is(Standing.LEFT), MINUTE_MS)).isTrue();
    scenario.west.destroy();
    world.runForMs(15 * MINUTE_MS);
    assertThat(scenario.inquire(scenario.inEast, applied)).isInstanceOf(Answer.Confirmed.class);

    world.runForMs(3 * MINUTE_MS);
    assertThat(clocks).isNotEmpty();
    List.copyOf(clocks).forEach(straggler()::send);
    world.runForMs(14 * MINUTE_MS);

    assertThat(scenario.inquire(scenario.inEast, applied)).isInstanceOf(Answer.Invalid.class);
  }

  private Peer straggler() {
    SimProcess process = new SimProcess(world, "west", "straggler", SimProcess.Role.NODE);
    return scenario
        .cluster
        .internet()
        .bind(process, new Address("west", "straggler", 1, 0))
        .peer(scenario.east.seeds().getFirst());
  }
}
