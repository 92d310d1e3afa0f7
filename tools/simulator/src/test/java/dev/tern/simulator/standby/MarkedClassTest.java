package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.caller.Caller;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.StateQuery;
import dev.tern.core.data.StateReader;
import dev.tern.core.state.StateRestore;
import dev.tern.recovery.Standbys;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.economy.LandRegistryRef;
import dev.tern.testkit.economy.LandRegistryType;
import dev.tern.testkit.economy.StrongboxRef;
import dev.tern.testkit.economy.StrongboxType;
import dev.tern.testkit.simulation.FeedConsumer;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** No way to an actor of a marked class tells of what a promotion could still take back. */
class MarkedClassTest {
  private final World world = new World(1);
  private final StandbyCluster sites = new StandbyCluster(world, true);
  private final SimLinks links = sites.cluster.links();
  private final SimLinks.Cut cut = StandbyCluster.cutOff("home");
  private final SimRegion home = start("home");
  private final Caller caller = home.clients().getFirst().caller();
  private final StateReader reader = new StateReader((query, then) -> caller.query(query, 0, then));

  static List<ActorType<?>> marked() {
    return List.of(StrongboxType.INSTANCE, LandRegistryType.INSTANCE);
  }

  @BeforeEach
  void found() {
    start("abroad1");
    start("abroad2");
    sites.awaitServing();
    world.runForMs(3000);
    sites.awaitProtected();
    world.runForMs(1000);
  }

  @Test
  void aTaskAtACopyIsConfirmedOnlyOnceItWouldSurvive() {
    String jar = home.mintedKey("jar");
    confirm(CoinJarRef.Requests.note(jar, 0));
    confirm(LandRegistryRef.Requests.reward(key(), 1, jar));
    links.add(cut);

    assertThat(ask(LandRegistryRef.Requests.reward(key(), 2, jar)))
        .isInstanceOf(Answer.InDoubt.class);
    assertThat(ask(LandRegistryRef.Requests.reward(key(), 3, jar)))
        .isInstanceOf(Answer.Refused.class);

    heal();
    confirm(LandRegistryRef.Requests.reward(key(), 4, jar));
  }

  @ParameterizedTest
  @MethodSource("marked")
  void soIsTheRestoreOfOneActor(ActorType<?> type) {
    confirm(note(type));
    ActorRow earlier = get(type).join();
    confirm(note(type));
    Request restore = new StateRestore(type).request(get(type).join(), earlier, 2);
    links.add(cut);

    assertThat(ask(restore)).isInstanceOf(Answer.InDoubt.class);

    heal();
    confirm(restore);
    assertThat(get(type).join().state()).isEqualTo(earlier.state());
  }

  @ParameterizedTest
  @MethodSource("marked")
  void soIsItsErasure(ActorType<?> type) {
    confirm(note(type));
    Request erase = Request.of(new StateQuery(type, StateQuery.ERASE), key(), new byte[0]);
    links.add(cut);

    assertThat(ended(reader.call(erase))).isCompletedExceptionally();

    heal();
    assertThat(ended(reader.call(erase))).isCompleted();
  }

  @ParameterizedTest
  @MethodSource("marked")
  void noReadOfStatesShowsAnUpdateBeforeItWouldSurvive(ActorType<?> type) {
    confirm(note(type));
    FeedConsumer feed = new FeedConsumer(world, type, home::clients, Map::of);
    feed.beginWithinMs(1);
    sites.await(() -> !feed.versions().isEmpty(), "the change feed");
    links.add(cut);
    caller.call(note(type), _ -> {});
    world.runForMs(15_000);

    assertThat(feed.versions().values()).containsExactly(1L);
    assertThat(get(type)).isCompletedExceptionally();

    heal();
    sites.await(feed::tryEnd, "the change feed");
    assertThat(feed.versions().values()).containsExactly(2L);
    assertThat(get(type).join().version()).isEqualTo(2);
  }

  @ParameterizedTest
  @MethodSource("marked")
  void norDoesAScan(ActorType<?> type) {
    confirm(note(type));
    List<Request> scans = new ArrayList<>();
    scan(
        type,
        new StateReader(
            (query, then) -> caller.query(query, 0, then.andThen(_ -> scans.add(query)))));
    int shard = get(type).join().actor().shard();
    Request ofItsShard =
        scans.stream()
            .filter(it -> ActorId.of(type.id(), it.key()).shard() == shard)
            .findFirst()
            .orElseThrow();
    home.store().logs().forEach(it -> it.delayShippingMs(800));
    caller.call(note(type), _ -> {});
    long sentMs = world.millis();
    world.runForMs(100);

    assertThat(ended(reader.call(ofItsShard))).isCompleted();
    assertThat(world.millis() - sentMs).isGreaterThan(800);
  }

  @ParameterizedTest
  @MethodSource("marked")
  void withStandbysOffAnOperatorStillReadsIt(ActorType<?> type) {
    confirm(note(type));
    sites.run(home, envoy -> Standbys.turn(envoy, false));
    world.runForMs(2000);

    assertThat(get(type).join().version()).isEqualTo(1);
    assertThat(scan(type, reader)).extracting(ActorRow::version).containsExactly(1L);
  }

  @Test
  void anUpdateThatWasAcceptedBeforeStandbysWereTurnedOffGetsItsVerdict() {
    SimRegion abroad = sites.sites().getLast();
    Request note = LandRegistryRef.Requests.note(abroad.mintedKey("land"), 7);
    confirm(note);
    links.add(cut);
    List<Answer> answers = new ArrayList<>();
    caller.call(note.withIdempotencyKey("k"), answers::add);
    sites.run(abroad, envoy -> Standbys.turn(envoy, false));

    heal();
    sites.await(() -> answers.getLast() instanceof Answer.Confirmed, "the verdict");

    CompletableFuture<Answer> byReceipt = new CompletableFuture<>();
    caller.inquire(
        Objects.requireNonNull(((Answer.Tentative) answers.getFirst()).receipt()).token(),
        byReceipt::complete);
    assertThat(ended(byReceipt).join()).isInstanceOf(Answer.Confirmed.class);
    assertThat(ask(note)).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void soDoesOneWhoseSequencerIsInADatabase() {
    SimRegion inDatabase = start("database");
    inDatabase.store().makeDatabase();
    sites.awaitServing();
    world.runForMs(3000);
    List<Answer> answers = new ArrayList<>();

    caller.call(LandRegistryRef.Requests.note(inDatabase.mintedKey("land"), 7), answers::add);
    world.runForMs(20_000);

    assertThat(answers.getLast()).isInstanceOf(Answer.Rejected.class);
  }

  private SimRegion start(String name) {
    SimRegion region = sites.cluster.start(new RegionShape(name, 2, 1, 2, 1 << 20));
    region.connect(CallerSettings.defaults());
    return region;
  }

  private void heal() {
    links.remove(cut);
    world.runForMs(5000);
  }

  private String key() {
    return home.mintedKey("gems");
  }

  private Request note(ActorType<?> type) {
    return type instanceof StrongboxType
        ? StrongboxRef.Requests.note(key(), 7)
        : LandRegistryRef.Requests.note(key(), 7);
  }

  private CompletableFuture<ActorRow> get(ActorType<?> type) {
    return ended(reader.get(type, key(), true));
  }

  private List<ActorRow> scan(ActorType<?> type, StateReader through) {
    List<ActorRow> rows = new ArrayList<>();
    String cursor = null;
    do {
      StateReader.ScanStep step = ended(through.scan(type, "", true, cursor)).join();
      rows.addAll(step.rows());
      cursor = step.cursor();
    } while (cursor != null);
    return rows;
  }

  private <T> CompletableFuture<T> ended(CompletableFuture<T> step) {
    sites.await(step::isDone, "an answer");
    return step;
  }

  private void confirm(Request request) {
    assertThat(ask(request)).isInstanceOf(Answer.Confirmed.class);
  }

  private Answer ask(Request request) {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    caller.call(
        request,
        it -> {
          if (!(it instanceof Answer.Tentative)) {
            answer.complete(it);
          }
        });
    return ended(answer).join();
  }
}
