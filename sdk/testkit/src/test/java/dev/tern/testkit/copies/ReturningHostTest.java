package dev.tern.testkit.copies;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.world.SimProcess;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promise 5, for actors that a region has never seen, on a host that has just restarted. */
final class ReturningHostTest {
  private static final List<String> KEYS =
      IntStream.range(0, 300).mapToObj(i -> "cold-" + i).toList();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itServesThemAtOnceInARegionThatIsCutOff(long seed) {
    TickerCluster it = withFarSequencers(seed);
    it.cut((from, to) -> !from.region().equals(to.region()));

    assertServesOnReturn(it);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itServesThemAtOnceWhileTheirSequencersStoreIsAway(long seed) {
    TickerCluster it = withFarSequencers(seed);
    SimProcess farStore = it.cluster.regions().getLast().store().process();
    it.cutOff(farStore);

    assertServesOnReturn(it);
  }

  private static TickerCluster withFarSequencers(long seed) {
    TickerCluster it = new TickerCluster(seed, 3);
    KEYS.forEach(key -> it.farClient.caller().call(TickerRef.Requests.publish(key, 1), _ -> {}));
    it.world.runForMs(10_000);
    return it;
  }

  private static void assertServesOnReturn(TickerCluster it) {
    SimNode node = it.near.nodes().getLast();
    node.losePower();
    it.world.runForMs(5000);
    node.start();
    assertThat(it.world.runUntil(() -> !keysOf(it, node).isEmpty(), 10_000)).isTrue();

    List<List<Answer>> updates =
        keysOf(it, node).stream()
            .map(key -> it.submit(TickerRef.Requests.publish(key, 2)))
            .toList();
    it.world.runForMs(2000);

    assertThat(updates)
        .allSatisfy(
            answers -> assertThat(answers).hasExactlyElementsOfTypes(Answer.Tentative.class));
  }

  private static List<String> keysOf(TickerCluster it, SimNode node) {
    return KEYS.stream()
        .filter(key -> it.ownerOf(ActorId.of(TickerType.INSTANCE.id(), key)).equals(node.name()))
        .toList();
  }
}
