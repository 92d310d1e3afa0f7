package dev.tern.testkit.backlog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What Tern itself stores of one actor cannot be read, as after an edit of its row. */
final class DamagedHeaderTest {
  private final World world = new World(1);
  private final Catalog build = new Catalog(List.of(RealmType.INSTANCE, MultiProbeType.INSTANCE));
  private final SimCluster cluster = new SimCluster(world, build, new Wiring() {});
  private final SimRegion region = cluster.start(new RegionShape("home", 3, 1, 1, 64 << 20));
  private final SimClient client = region.connect(CallerSettings.defaults());

  @ParameterizedTest
  @ValueSource(strings = {"7f", "01ff00", "04ffffffff00", "0301010100"})
  void onlyThatActorIsRefusedAndItsBytesStay(String damage) {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(5000);
    ActorId realm = realm("damaged");
    ActorId probe = ActorId.of(MultiProbeType.INSTANCE.id(), "damaged");
    String neighbour =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "r" + i)
            .filter(it -> realm(it).shard() == realm.shard())
            .findFirst()
            .orElseThrow();
    answer(MultiProbeRef.Requests.append("damaged", 1, 0));
    answer(RealmRef.Requests.tickEvery("damaged", 15_000, 0));
    answer(RealmRef.Requests.tickEvery(neighbour, 15_000, 0));

    region.nodes().forEach(SimNode::crash);
    byte[] bytes = HexFormat.of().parseHex(damage);
    byte[] key = StoreKeys.image(StoreKeys.Role.HOME, realm);
    region.store().poke(realm.shard(), key, bytes);
    region.store().poke(probe.shard(), StoreKeys.image(StoreKeys.Role.COPY, probe), bytes);
    region.nodes().forEach(SimNode::start);
    world.runForMs(46_000);

    for (Request request :
        List.of(
            RealmRef.Requests.turns("damaged"),
            RealmRef.Requests.turn("damaged"),
            MultiProbeRef.Requests.look("damaged"),
            MultiProbeRef.Requests.append("damaged", 2, 0))) {
      assertThat(answer(request)).isInstanceOf(Answer.Refused.class).asString().contains("damaged");
    }
    Answer.Confirmed turns = (Answer.Confirmed) answer(RealmRef.Requests.turns(neighbour));
    assertThat(new Input(requireNonNull(turns.result())).readInt()).isGreaterThanOrEqualTo(3);
    assertThat(cluster.count(HostStats.Event.SHARD_CRASHED)).isZero();
    assertThat(region.store().peek(realm.shard(), key)).contains(bytes);
  }

  private static ActorId realm(String key) {
    return ActorId.of(RealmType.INSTANCE.id(), key);
  }

  private Answer answer(Request request) {
    List<Answer> heard = new ArrayList<>();
    client.caller().call(request, heard::add);
    while (heard.isEmpty()) {
      world.runForMs(200);
    }
    return heard.getLast();
  }
}
