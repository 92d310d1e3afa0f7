package dev.tern.testkit.copies;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.link.ShardEnvelope;
import dev.tern.core.link.ShardMessage.Push;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.state.StoredState;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One region updates an actor, and another has a copy that is at rest. */
final class IdleCopyTest {
  private static final String KEY = "board";
  private static final ActorId ID = ActorId.of(CorkboardType.INSTANCE.id(), KEY);

  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(world, new Catalog(List.of(CorkboardType.INSTANCE)), Wiring.DIRECT);
  private final SimRegion home = cluster.start(new RegionShape("home", 1, 1, 1, 1 << 30));
  private final SimRegion far = cluster.start(new RegionShape("far", 1, 1, 1, 1 << 30));
  private final SimClient writer = home.connect(CallerSettings.defaults());
  private final SimClient reader = far.connect(CallerSettings.defaults());
  private String text = "";

  IdleCopyTest() {
    assertThat(cluster.awaitReady(10_000)).isTrue();
    world.runForMs(3000);
    pin(IntStream.range(0, 1000).mapToObj(Integer::toString).collect(Collectors.joining()));
    world.runForMs(2000);
    assertThat(read()).isEqualTo(text);
    world.runForMs(2000);
  }

  @Test
  void itTakesNewsAndAnswersQueriesWithoutBeingWoken() {
    pin("news");
    world.runForMs(2000);

    assertThat(read()).isEqualTo(text);
    assertThat(cluster.count(HostStats.Event.PUSH_SAVED_AT_REST)).isOne();
    assertThat(cluster.count(HostStats.Event.COPY_READ_AT_REST)).isOne();
    assertThat(storedState(far)).isEqualTo(storedState(home));
    assertThat(home.store().keys(ID.shard(), StoreKeys.outbox(StoreKeys.Role.HOME, ID))).isEmpty();
  }

  @Test
  void aQueryDuringItsSaveIsNotShownWhatMayYetBeLost() {
    String before = text;
    far.store().slowDown(80);
    pinUntilItArrives();

    assertThat(read()).isEqualTo(before);
    world.runForMs(1000);
    assertThat(read()).isEqualTo(text);
    assertThat(storedState(far)).isEqualTo(storedState(home));
  }

  @Test
  void aWatcherSeesNewsThatTheStoreIsTooSlowToSave() {
    List<Answer> values = watch();
    far.store().slowDown(10_000);
    pinUntilItArrives();
    world.runForMs(1400);

    assertThat(textOf(values.getLast())).isEqualTo(text);
  }

  @Test
  void aStreamOfUpdatesReachesItInFewPushes() {
    pinEvery20Ms();

    assertThat(cluster.count(HostStats.Event.PUSH_SAVED_AT_REST)).isLessThan(50);
    assertThat(read()).isEqualTo(text);
  }

  @Test
  void andSoItDoesIfUpdatesOfItsOwnRegionKeepItAwake() {
    int[] pushes = {0};
    cluster
        .internet()
        .onSend(
            (_, message) ->
                pushes[0] +=
                    message instanceof ShardEnvelope it && it.body() instanceof Push ? 1 : 0);
    cluster.links().delayByMs(30);
    for (int i = 0; i < 100; i++) {
      (i % 5 == 0 ? reader : writer).caller().call(CorkboardRef.Requests.pin(KEY, "n"), _ -> {});
      world.runForMs(20);
    }
    world.runForMs(1500);

    assertThat(pushes[0]).isLessThan(50);
    assertThat(read()).isEqualTo("n".repeat(100) + text);
  }

  @Test
  void noNewsIsHeldBackFromAWatcher() {
    watch();
    pinEvery20Ms();

    assertThat(cluster.count(HostStats.Event.PUSH_HELD)).isZero();
  }

  private void pinEvery20Ms() {
    cluster.links().delayByMs(30);
    for (int i = 0; i < 100; i++) {
      pin("n" + i);
      world.runForMs(20);
    }
    world.runForMs(600);
  }

  private void pinUntilItArrives() {
    pin("news");
    assertThat(world.runUntil(() -> cluster.count(HostStats.Event.PUSH_SAVED_AT_REST) == 1, 1000))
        .isTrue();
  }

  private void pin(String notice) {
    text = notice + text;
    writer.caller().call(CorkboardRef.Requests.pin(KEY, notice), _ -> {});
  }

  private List<Answer> watch() {
    List<Answer> values = new ArrayList<>();
    reader.caller().watch(CorkboardRef.Requests.text(KEY), values::add);
    world.runForMs(1000);
    return values;
  }

  private String read() {
    List<Answer> answers = new ArrayList<>();
    reader.caller().call(CorkboardRef.Requests.text(KEY), answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), 2000)).isTrue();
    return textOf(answers.getFirst());
  }

  private static String textOf(Answer answer) {
    return CorkboardType.TEXT.decode(Objects.requireNonNull(((Answer.Confirmed) answer).result()));
  }

  private static byte[] storedState(SimRegion region) {
    byte[] key = StoreKeys.image(StoreKeys.Role.COPY, ID);
    return StoredState.load(region.store().peek(ID.shard(), key).orElseThrow()).state();
  }
}
