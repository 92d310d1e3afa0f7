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

/** Promise 5, for actors that a region has never seen, in shards that have just failed over. */
final class ColdFailoverTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aSurvivorServesThemWhileTheirSequencersStoreIsAway(long seed) {
    TickerCluster it = new TickerCluster(seed, 3);
    SimNode victim = it.near.nodes().getLast();
    List<String> keys =
        IntStream.range(0, 60)
            .mapToObj(i -> "cold-" + i)
            .filter(
                key -> it.ownerOf(ActorId.of(TickerType.INSTANCE.id(), key)).equals(victim.name()))
            .toList();
    keys.forEach(key -> it.call(it.farClient, TickerRef.Requests.publish(key, 1)));
    it.world.runForMs(10_000);
    SimProcess farStore = it.cluster.regions().getLast().store().process();
    it.cutOff(farStore);
    victim.crash();
    it.world.runForMs(2000);

    List<List<Answer>> updates =
        keys.stream().map(key -> it.submit(TickerRef.Requests.publish(key, 2))).toList();
    it.world.runForMs(2500);

    assertThat(updates)
        .isNotEmpty()
        .allSatisfy(
            answers -> assertThat(answers).hasExactlyElementsOfTypes(Answer.Tentative.class));
  }
}
