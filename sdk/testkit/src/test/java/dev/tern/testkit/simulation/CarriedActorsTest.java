package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A shard that moves between a node's loops takes its idle actors along. */
final class CarriedActorsTest {
  private final World world = new World(1);
  private final SimCluster cluster = new SimCluster(world, Simulation.PROBES, Wiring.DIRECT);
  private final SimRegion region = cluster.start(new RegionShape("only", 1, 2, 1, 64 << 20));
  private final SimClient client = region.connect(CallerSettings.defaults());
  private final SimNode node = region.nodes().getFirst();
  private long lastTag;

  CarriedActorsTest() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(5000);
  }

  @Test
  void noActorIsReadAgainAfterASpillOrAGathering() {
    appendToEach(200, 300);
    long loaded = cluster.count(HostStats.Event.ACTOR_LOADED);

    node.overwork(4000);
    world.runForMs(10_000);
    assertThat(appendToEach(200, 300)).containsOnly(2L);
    long carried = cluster.count(HostStats.Event.ACTOR_CARRIED);
    world.runForMs(30_000);
    assertThat(appendToEach(200, 300)).containsOnly(3L);

    assertThat(carried).isBetween(70L, 130L);
    assertThat(cluster.count(HostStats.Event.ACTOR_CARRIED)).isGreaterThan(carried + 70);
    assertThat(cluster.count(HostStats.Event.ACTOR_LOADED)).isEqualTo(loaded);
    assertStoreHas(200, 3);
  }

  /** A large actor stays awake between its updates, and what rests of it meanwhile is old. */
  @Test
  void anActorThatIsAwakeAsItsShardMovesLosesNoUpdate() {
    appendToEach(20, 20_000);
    world.runForMs(1000);
    node.overwork(4000);

    for (long version = 2; version <= 150; version++) {
      assertThat(appendToEach(20, 20_000)).containsOnly(version);
      world.runForMs(40);
    }

    assertThat(node.hosts()).allMatch(it -> it.stats().count(HostStats.Event.CALL) > 0);
    assertStoreHas(20, 150);
  }

  private void assertStoreHas(int actors, long version) {
    world.runForMs(1000);
    node.evictIdle();
    world.runForMs(10);
    assertThat(askEach(actors, SingleProbeRef.Requests::look)).containsOnly(version);
  }

  private List<Long> appendToEach(int actors, int paddingBytes) {
    return askEach(actors, key -> SingleProbeRef.Requests.append(key, ++lastTag, paddingBytes));
  }

  /** Returns the version that each answer bears. */
  private List<Long> askEach(int actors, Function<String, Request> request) {
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < actors; i++) {
      client.caller().call(request.apply("purse" + i), answers::add);
    }
    assertThat(world.runUntil(() -> answers.size() == actors, 4000)).isTrue();
    return answers.stream().map(it -> ((Answer.Confirmed) it).version()).toList();
  }
}
