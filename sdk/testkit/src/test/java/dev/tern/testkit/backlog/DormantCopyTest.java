package dev.tern.testkit.backlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The far region has so little memory that any idle copy of its falls dormant. */
final class DormantCopyTest {
  private static final String KEY = "vault";

  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(world, new Catalog(List.of(VaultType.INSTANCE)), Wiring.DIRECT);

  /** The leave cannot end, for the leaver has an update that awaits the far region. */
  @Test
  void itFollowsASequencerThatHasMovedToARegionWithinReach() {
    start("first", 1 << 30);
    SimRegion leaver = start("leaver", 1 << 30);
    start("heir", 1 << 30);
    SimClient away = start("away", 1 << 10).connect(CallerSettings.defaults());
    SimClient leaving = leaver.connect(CallerSettings.defaults());
    leaving.caller().call(VaultRef.Requests.enter(KEY), _ -> {});
    away.caller().call(VaultRef.Requests.enter("held"), _ -> {});
    world.runForMs(12_000);
    away.caller().call(VaultRef.Requests.entries(KEY), _ -> {});
    world.runForMs(2000);

    cluster.links().add((from, to) -> isCut(from.region(), to.region()));
    world.runForMs(2000);
    List<Answer> answers = new ArrayList<>();
    away.caller().call(VaultRef.Requests.enter(KEY), answers::add);
    leaving.caller().call(VaultRef.Requests.enter("held"), _ -> {});
    world.runForMs(3000);
    assertThat(cluster.count(HostStats.Event.COPY_FELL_DORMANT)).isPositive();
    leaver.nodes().getFirst().requestLeave("heir");
    world.runForMs(60_000);

    assertThat(answers).last().isInstanceOf(Answer.Confirmed.class);
  }

  /** It could not be read again, and its calls would be refused. */
  @Test
  void noneFallsDormantWhileItsStoreIsKnownToBeAway() {
    SimClient atHome = start("first", 1 << 30).connect(CallerSettings.defaults());
    SimRegion region = start("away", 1 << 10);
    SimClient away = region.connect(CallerSettings.defaults());
    atHome.caller().call(VaultRef.Requests.enter(KEY), _ -> {});
    world.runForMs(12_000);
    away.caller().call(VaultRef.Requests.entries(KEY), _ -> {});
    world.runForMs(2000);
    cluster.links().add((from, to) -> !from.region().equals(to.region()));
    world.runForMs(2000);
    away.caller().call(VaultRef.Requests.enter(KEY), _ -> {});
    world.runForMs(500);

    SimProcess store = region.store().process();
    cluster.links().add((from, to) -> from == store || to == store);
    away.caller().call(VaultRef.Requests.enter(neighbour()), _ -> {});
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      away.caller().call(VaultRef.Requests.entries(KEY), answers::add);
      world.runForMs(500);
    }
    world.runForMs(10_000);
    away.caller().call(VaultRef.Requests.entries(KEY), answers::add);
    world.runForMs(2500);

    assertThat(answers).hasSize(11).hasOnlyElementsOfType(Answer.Tentative.class);
  }

  /** Another actor of the same shard, whose calls show that the store is away. */
  private static String neighbour() {
    int type = VaultType.INSTANCE.id();
    return IntStream.iterate(0, it -> it + 1)
        .mapToObj(it -> KEY + it)
        .filter(it -> ActorId.of(type, it).shard() == ActorId.of(type, KEY).shard())
        .findFirst()
        .orElseThrow();
  }

  private static boolean isCut(String from, String to) {
    List<String> ends = List.of(from, to);
    return ends.contains("away") && !ends.contains("heir") && !from.equals(to);
  }

  private SimRegion start(String name, long memoryBytes) {
    SimRegion region = cluster.start(new RegionShape(name, 1, 1, 1, memoryBytes));
    assertThat(cluster.awaitReady(20_000)).isTrue();
    return region;
  }
}
