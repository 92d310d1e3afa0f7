package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef.Requests;
import dev.tern.testkit.world.SimStore;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard is written to in both regions, so its marks pass with no question or answer. */
final class BusyShardMarksTest {
  private static final String IN_WEST = "west";

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final String inEast =
      IntStream.iterate(0, it -> it + 1)
          .mapToObj(it -> "east" + it)
          .filter(it -> shardOf(it) == shardOf(IN_WEST))
          .findFirst()
          .orElseThrow();
  private int nextEntry = 1;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestartConfirmsNothingIfTheStoreLacksMoreThanItsLastSecond(boolean goesBack) {
    writeForMs(5000);
    SimStore.Copy old = scenario.west.store().copy();
    writeForMs(1300);

    scenario.west.nodes().forEach(SimNode::losePower);
    scenario.west.store().putBack(goesBack ? old : scenario.west.store().copy());
    scenario.west.nodes().forEach(SimNode::start);
    scenario.world.runForMs(15_000);

    Answer answer = scenario.settled(scenario.inWest, Requests.look(IN_WEST));
    assertThat(answer instanceof Answer.Confirmed).isEqualTo(!goesBack);
  }

  private void writeForMs(int ms) {
    for (int spentMs = 0; spentMs < ms; spentMs += 50) {
      scenario.inWest.caller().call(Requests.append(IN_WEST, nextEntry++, 0), _ -> {});
      scenario.inEast.caller().call(Requests.append(inEast, nextEntry++, 0), _ -> {});
      scenario.world.runForMs(50);
    }
  }

  private static int shardOf(String key) {
    return ActorId.of(Requests.look(key).method().type().id(), key).shard();
  }
}
