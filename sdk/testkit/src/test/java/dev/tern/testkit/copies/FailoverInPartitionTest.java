package dev.tern.testkit.copies;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A failover takes most of a call's time. The successor must not then wait for a far sequencer. */
final class FailoverInPartitionTest {
  private static final List<String> KEYS = IntStream.range(0, 60).mapToObj(it -> "t" + it).toList();

  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(world, new Catalog(List.of(TickerType.INSTANCE)), Wiring.DIRECT);
  private final SimRegion near = cluster.start(new RegionShape("near", 3, 1, 1, 1 << 30));
  private final SimRegion far = cluster.start(new RegionShape("far", 3, 1, 1, 1 << 30));
  private final SimClient client = near.connect(CallerSettings.defaults());

  @Test
  void copiesThatFollowedTheirSequencersAreServed() {
    start();
    publishToAll(far.connect(CallerSettings.defaults()));
    publishToAll(client);
    cutOff();

    assertThat(firstAnswersAsANodeLosesPower()).hasOnlyElementsOfType(Answer.Confirmed.class);
  }

  @Test
  void copiesThatNeverFoundTheirSequencersAreServed() {
    start();
    cutOff();
    publishToAll(client);

    assertThat(firstAnswersAsANodeLosesPower()).hasOnlyElementsOfType(Answer.Tentative.class);
  }

  /** With a third region, the directory's majority is abroad. */
  private void start() {
    cluster.start(new RegionShape("third", 1, 1, 1, 1 << 30));
    assertThat(cluster.awaitReady(10_000)).isTrue();
    world.runForMs(12_000);
  }

  private void cutOff() {
    cluster.links().add((from, to) -> from.region().equals("near") != to.region().equals("near"));
    world.runForMs(4000);
  }

  private void publishToAll(SimClient by) {
    KEYS.forEach(key -> by.caller().call(TickerRef.Requests.publish(key, 1), _ -> {}));
    world.runForMs(3000);
  }

  private List<Answer> firstAnswersAsANodeLosesPower() {
    String coordinator =
        Objects.requireNonNull(near.nodes().getFirst().status().coordinator()).host();
    SimNode lost =
        near.nodes().stream()
            .filter(it -> !it.name().equals(coordinator))
            .findFirst()
            .orElseThrow();
    cluster.links().add((from, to) -> from == lost.process() || to == lost.process());
    List<Answer> answers = new ArrayList<>();
    KEYS.forEach(key -> client.caller().call(TickerRef.Requests.headline(key), answers::add));
    world.runForMs(1300);
    assertThat(answers).hasSameSizeAs(KEYS);
    return answers;
  }
}
