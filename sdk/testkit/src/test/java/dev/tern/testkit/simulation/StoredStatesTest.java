package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.Invalid;
import dev.tern.api.Refused;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.StateReader;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.core.state.StateRestore;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries of actors that are nowhere, and an operator's reads of those that are. */
final class StoredStatesTest {
  private static final ActorType<?> SINGLE = SingleProbeType.INSTANCE;
  private static final ActorType<?> MULTI = MultiProbeType.INSTANCE;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final List<Request> asked = new ArrayList<>();
  private final StateReader reader =
      new StateReader(
          (query, then) -> {
            asked.add(query);
            scenario.inWest.caller().query(query, 0, then);
          });

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aQueryOfAnUnknownKeyStoresNothing(boolean minted) {
    String key = minted ? scenario.inEast.caller().mintKey() : "typo";

    assertThat(version(scenario.inWest, SingleProbeRef.Requests.look(key))).isZero();
    assertThat(await(reader.get(SINGLE, key, true)).join().exists()).isFalse();
    assertThat(await(reader.get(MULTI, key, true)).join().exists()).isFalse();

    assertThat(scenario.cluster.count(HostStats.Event.CLAIM)).isZero();
    assertThat(scenario.cluster.count(HostStats.Event.SNAPSHOT_WRITTEN)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itFixesTheRegionOnlyIfItAsksForAMove(boolean moves) {
    Request look = SingleProbeRef.Requests.look("a");
    version(scenario.inWest, moves ? look.withMoveHere() : look);

    version(scenario.inEast, append("a", 0));

    assertThat(scenario.cluster.count(HostStats.Event.CALL_FORWARDED) > 0).isEqualTo(moves);
  }

  @Test
  void aHintThatLagsDoesNotMakeAnActorAbsent() {
    scenario.cluster.directory().lagByMs(60_000);
    assertThat(version(scenario.inWest, SingleProbeRef.Requests.look("a"))).isZero();

    version(scenario.inEast, append("a", 0));

    assertThat(version(scenario.inWest, SingleProbeRef.Requests.look("a"))).isOne();
  }

  @Test
  void norDoesADirectoryThatHasLostTheName() {
    long beforeNanos = scenario.world.nanos();
    version(scenario.inEast, append("a", 0));
    scenario.cluster.directory().goBackTo(beforeNanos);

    Answer answer = scenario.call(scenario.inWest, SingleProbeRef.Requests.look("a")).getFirst();

    assertThat(answer instanceof Answer.Confirmed it && it.version() == 0).isFalse();
  }

  @Test
  void queriesOfOneAbsentNameShareTheirPeeks() {
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      scenario.inEast.caller().call(SingleProbeRef.Requests.look("a"), answers::add);
      scenario.world.runForMs(1);
    }
    scenario.world.runForMs(1000);

    assertThat(answers).hasSize(1000).allMatch(Answer.Confirmed.class::isInstance);
    assertThat(scenario.world.counters().get("peek at the directory")).isBetween(5L, 50L);
  }

  @Test
  void aQueryThatIsSentBehindTheFirstUpdateSeesIt() {
    scenario.inWest.caller().call(append("a", 0), _ -> {});

    assertThat(version(scenario.inWest, SingleProbeRef.Requests.look("a"))).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWatchSeesItsActorBeingCreated(boolean abroad) {
    List<Long> versions = new ArrayList<>();
    scenario
        .inWest
        .caller()
        .watch(
            SingleProbeRef.Requests.look("a"),
            it -> versions.add(((Answer.Confirmed) it).version()));
    scenario.world.runForMs(1000);

    version(abroad ? scenario.inEast : scenario.inWest, append("a", 0));
    scenario.world.runForMs(1500);

    assertThat(versions).containsExactly(0L, 1L);
  }

  @Test
  void aScanGivesTheActorsOfItsTypeAndPrefixFromAllRegions() {
    List<String> keys = IntStream.range(0, 60).mapToObj(it -> "é" + "k".repeat(it * 17)).toList();
    for (String key : keys) {
      SimClient client = key.length() % 2 == 0 ? scenario.inWest : scenario.inEast;
      version(client, append(key, 0));
      version(client, append("x" + key, 0));
    }
    scenario.settled(scenario.inEast, MultiProbeRef.Requests.append("é", 1, 0));
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.look("only looked at"));

    assertThat(scan(SINGLE, "é", _ -> {})).containsExactlyInAnyOrderElementsOf(keys);
    assertThat(scan(SINGLE, "", _ -> {})).hasSize(120).doesNotHaveDuplicates();
    assertThat(scan(MULTI, "", _ -> {})).containsExactly("é");
  }

  @Test
  void aShardOfManyPagesIsGivenWholeAndNoActorIsLoaded() {
    List<String> keys =
        IntStream.iterate(0, it -> it + 1)
            .mapToObj(it -> "k".repeat(900) + it)
            .filter(it -> ActorId.of(SINGLE.id(), it).shard() < 6)
            .limit(90)
            .toList();
    for (int i = 0; i < keys.size(); i++) {
      version(i % 3 == 0 ? scenario.inWest : scenario.inEast, append(keys.get(i), 60_000));
    }
    scenario.deploy(Simulation.PROBES);
    long loaded = scenario.cluster.count(HostStats.Event.ACTOR_LOADED);

    assertThat(scan(SINGLE, "", _ -> {})).containsExactlyInAnyOrderElementsOf(keys);
    assertThat(scenario.cluster.count(HostStats.Event.ACTOR_LOADED)).isEqualTo(loaded);
  }

  @Test
  void actorsThatKeepMovingAreEachGivenOnce() {
    List<String> keys = create(200);
    keys.forEach(key -> keepMoving(key, true));

    assertThat(scan(SINGLE, "", _ -> {})).containsExactlyInAnyOrderElementsOf(keys);
    assertThat(asked).as("some were in no region").anyMatch(it -> keys.contains(it.key()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"restart", "partition", "leave"})
  void soAreAllThroughAFault(String fault) {
    List<String> keys = create(200);
    SimNode east = scenario.east.nodes().getFirst();
    IntConsumer trouble =
        step -> {
          switch (fault + step) {
            case "restart4" -> east.crash();
            case "restart7" -> east.start();
            case "partition4" -> scenario.partition();
            case "partition7" -> scenario.heal();
            case "leave4" -> east.requestLeave("west");
            default -> {}
          }
        };

    assertThat(scan(SINGLE, "", trouble)).containsExactlyInAnyOrderElementsOf(keys);
    assertThat(scenario.east.is(Standing.ACTIVE)).isEqualTo(!fault.equals("leave"));
  }

  @Test
  void aCursorServesOnlyItsOwnScan() {
    String cursor = await(reader.scan(SINGLE, "a", true, null)).join().cursor();

    assertThat(reader.scan(SINGLE, "b", true, cursor).exceptionNow()).isInstanceOf(Invalid.class);
    assertThat(reader.scan(MULTI, "a", true, cursor).exceptionNow()).isInstanceOf(Invalid.class);
    assertThat(reader.scan(SINGLE, "a", true, "?").exceptionNow()).isInstanceOf(Invalid.class);
    assertThat(reader.scan(SINGLE, "a", true, "").exceptionNow()).isInstanceOf(Invalid.class);
  }

  @Test
  void aRestoreGivesAnEarlierStateANewVersionOnce() {
    version(scenario.inEast, append("a", 0));
    ActorRow earlier = row("a");
    version(scenario.inEast, SingleProbeRef.Requests.append("a", 2, 0));
    StateRestore restore = new StateRestore(SINGLE);

    assertThat(version(scenario.inWest, restore.request(row("a"), earlier, 2))).isEqualTo(3);
    scenario.deploy(Simulation.PROBES);
    version(scenario.inWest, SingleProbeRef.Requests.append("a", 4, 0).withMoveHere());

    assertThat(version(scenario.inEast, restore.request(row("a"), earlier, 2))).isEqualTo(3);
    Answer look = scenario.settled(scenario.inEast, SingleProbeRef.Requests.look("a"));
    assertThat(Objects.requireNonNull(HistoryRecorder.sight(look)).log()).containsExactly(1L, 4L);
  }

  @Test
  void soItDoesToAMultiInstanceActorAndItsCopies() {
    scenario.settled(scenario.inEast, MultiProbeRef.Requests.append("m", 1, 0));
    ActorRow earlier = await(reader.get(MULTI, "m", true)).join();
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.append("m", 2, 0));
    Request restore =
        new StateRestore(MULTI).request(await(reader.get(MULTI, "m", true)).join(), earlier, 2);

    assertThat(version(scenario.inWest, restore)).isEqualTo(3);
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.append("m", 4, 0));

    assertThat(version(scenario.inEast, restore)).isEqualTo(3);
    for (SimClient client : List.of(scenario.inWest, scenario.inEast)) {
      Answer look = scenario.settled(client, MultiProbeRef.Requests.look("m"));
      assertThat(Objects.requireNonNull(HistoryRecorder.sight(look)).log()).containsExactly(1L, 4L);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aDeletedActorThatIsPutBackStays(Instances kind) {
    ActorType<?> type =
        CompiledActors.type(
            "Note",
            kind,
            "int n; @Update int add() { return ++n; } @Update void end(UpdateContext c) { c.delete(); }");
    scenario.deploy(new Catalog(List.of(type)));
    Request add = CompiledActors.request(type, "n", "add", new Output());
    scenario.settled(scenario.inEast, add);
    ActorRow earlier = await(reader.get(type, "n", true)).join();
    scenario.settled(scenario.inWest, CompiledActors.request(type, "n", "end", new Output()));
    ActorRow deleted = await(reader.get(type, "n", true)).join();

    assertThat(version(scenario.inWest, new StateRestore(type).request(deleted, earlier, 2)))
        .isEqualTo(3);
    scenario.world.runForMs(25 * 60_000);

    assertThat(scenario.settled(scenario.inWest, add))
        .isInstanceOfSatisfying(
            Answer.Confirmed.class, it -> assertThat(it.version()).isEqualTo(4));
  }

  @Test
  void itUndoesNoUpdateThatItsOperatorHadNotSeen() {
    version(scenario.inEast, append("a", 0));
    ActorRow earlier = row("a");
    version(scenario.inEast, append("a", 0));
    // With nothing to copy from, the delta fits any state.
    ActorRow seen = row("a").withStateIf(false);
    version(scenario.inEast, append("a", 0));

    assertThat(
            scenario.settled(scenario.inWest, new StateRestore(SINGLE).request(seen, earlier, 2)))
        .isInstanceOf(Answer.Rejected.class);
    assertThat(row("a").version()).isEqualTo(3);
  }

  @Test
  void norDoesItStoreAStateThatCannotBeRead() {
    version(scenario.inEast, append("a", 0));
    ActorRow garbage = ActorRow.of(row("a").actor(), 1, false, new byte[] {9, 9, 9});

    assertThat(
            scenario.settled(
                scenario.inEast, new StateRestore(SINGLE).request(row("a"), garbage, 1)))
        .isInstanceOf(Answer.Refused.class);
    assertThat(version(scenario.inEast, append("a", 0))).isEqualTo(2);
  }

  private ActorRow row(String key) {
    return await(reader.get(SINGLE, key, true)).join();
  }

  private List<String> create(int count) {
    List<String> keys = IntStream.range(0, count).mapToObj(it -> "player " + it).toList();
    keys.forEach(
        it -> version(it.hashCode() % 2 == 0 ? scenario.inWest : scenario.inEast, append(it, 0)));
    return keys;
  }

  private void keepMoving(String key, boolean west) {
    (west ? scenario.inWest : scenario.inEast)
        .caller()
        .call(SingleProbeRef.Requests.look(key).withMoveHere(), _ -> keepMoving(key, !west));
  }

  private List<String> scan(ActorType<?> type, String prefix, IntConsumer duringStep) {
    List<String> keys = new ArrayList<>();
    String cursor = null;
    for (int number = 0; number < 1000; number++) {
      CompletableFuture<StateReader.ScanStep> step = reader.scan(type, prefix, true, cursor);
      duringStep.accept(number);
      if (await(step).isCompletedExceptionally()) {
        assertThat(step.exceptionNow()).isInstanceOf(Refused.class);
        scenario.world.runForMs(250);
        continue;
      }
      assertThat(step.join().rows()).allMatch(it -> it.version() == 1 && it.state().length > 0);
      step.join().rows().stream().map(ActorRow::actor).map(ActorId::key).forEach(keys::add);
      cursor = step.join().cursor();
      if (cursor == null) {
        return keys;
      }
      assertThat(cursor).hasSizeLessThan(7000);
    }
    throw new AssertionError("the scan did not end");
  }

  private <T> CompletableFuture<T> await(CompletableFuture<T> future) {
    assertThat(scenario.world.runUntil(future::isDone, 10_000)).isTrue();
    return future;
  }

  private long version(SimClient client, Request request) {
    return ((Answer.Confirmed) scenario.call(client, request).getFirst()).version();
  }

  private static Request append(String key, int paddingBytes) {
    return SingleProbeRef.Requests.append(key, 1, paddingBytes);
  }
}
