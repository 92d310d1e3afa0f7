package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Invalid;
import dev.tern.api.Refused;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.FeedBatch;
import dev.tern.core.data.FeedRestart;
import dev.tern.core.data.FeedStep;
import dev.tern.core.data.StateReader;
import dev.tern.core.directory.Topology;
import dev.tern.core.shard.ChangeLog;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A consumer in the west follows the single-instance probes of both regions. */
final class ChangeFeedTest {
  private static final ActorType<?> TYPE = SingleProbeType.INSTANCE;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final StateReader reader = readerIn(scenario);
  private final Map<String, Long> given = new HashMap<>();
  private final List<FeedRestart> restarts = new ArrayList<>();
  private String cursor = "";
  private long mostBatchBytes;
  private int turns;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itGivesEveryActorIfAskedAndThenOnlyThoseThatChange(boolean whole) {
    append(scenario.inEast, "idle", 0);
    append(scenario.inEast, "a", 0);
    assertThat(pagesOf("a")).as("while nobody follows").isZero();
    begin(whole);
    assertThat(given).isEqualTo(whole ? Map.of("idle", 1L, "a", 1L) : Map.of());

    append(scenario.inEast, "a", 0);
    append(scenario.inWest, "b", 0);
    assertThat(catchUp()).isEqualTo(Map.of("a", 2L, "b", 1L));
    append(scenario.inEast, "a", 0);
    append(scenario.inEast, "a", 0);
    assertThat(catchUp()).isEqualTo(Map.of("a", 4L));
    assertThat(catchUp()).isEmpty();
  }

  @Test
  void aChangeOutlastsAMoveAndACrashOfEveryNode() {
    append(scenario.inEast, "idle", 0);
    begin(true);
    String earlier = cursor;
    append(scenario.inEast, "a", 0);
    append(scenario.inEast, "b", 0);
    scenario.settled(scenario.inWest, SingleProbeRef.Requests.look("a").withMoveHere());
    scenario.deploy(Simulation.PROBES);
    append(scenario.inEast, "c", 0);

    assertThat(catchUp()).isEqualTo(Map.of("a", 1L, "b", 1L, "c", 1L));
    cursor = earlier;
    assertThat(catchUp()).containsOnlyKeys("a", "b", "c");
    assertThat(restarts).isEmpty();
  }

  @Test
  void andTheLeaveOfItsRegion() {
    begin(true);
    append(scenario.inEast, "a", 0);
    scenario.east.nodes().getFirst().requestLeave("west");
    assertThat(scenario.world.runUntil(() -> scenario.east.is(Topology.Standing.LEFT), 60_000))
        .isTrue();
    scenario.world.runForMs(3000);

    assertThat(catchUp()).isEqualTo(Map.of("a", 1L));
    assertThat(restarts).isEmpty();
  }

  @Test
  void aRegionThatIsCutOffHoldsUpOnlyItsOwnChanges() {
    append(scenario.inWest, "west", 0);
    append(scenario.inEast, "east", 0);
    begin(true);
    scenario.partition();
    append(scenario.inWest, "west", 0);
    append(scenario.inEast, "east", 0);

    FeedBatch<ActorRow> batch = await(FeedStep.after(reader, TYPE, cursor)).join();

    assertThat(batch.changes()).map(it -> it.actor().key()).containsExactly("west");
    assertThat(batch.caughtUp()).isFalse();
    cursor = batch.cursor();
    scenario.heal();
    assertThat(catchUp()).isEqualTo(Map.of("east", 2L));
  }

  @Test
  void aConsumerThatFallsBehindIsToldAndGivenEveryActorAgain() {
    begin(true);
    append(scenario.inEast, "early", 0);
    // Too long for the shard to remember which of them it has listed.
    List<String> keys = keysBeside("early", "k".repeat(400), 128);
    int rounds = ChangeLog.KEPT_PAGES * ChangeLog.PAGE_ENTRIES / keys.size() + 2;
    for (int round = 0; round < rounds; round++) {
      keys.forEach(
          key -> scenario.inEast.caller().call(SingleProbeRef.Requests.append(key, 1, 0), _ -> {}));
      scenario.world.runForMs(round == 0 ? 2000 : 50);
    }

    assertThat(pagesOf("early")).isEqualTo(ChangeLog.KEPT_PAGES);
    assertThat(catchUp()).containsEntry("early", 1L).hasSize(keys.size() + 1);
    assertThat(restarts).containsExactly(FeedRestart.FELL_BEHIND);
  }

  @Test
  void soIsOneThatComesBackAfterTheLogWasGivenUp() {
    begin(true);
    scenario.east.nodes().forEach(SimNode::crash);
    byte[] key = new Output().writeByte('w').writeByte('f').writeInt(TYPE.id()).toBytes();
    byte[] lapsed = {ChangeLog.PAGE_ENTRIES, ChangeLog.PAGE_ENTRIES, 1};
    scenario.east.store().poke(ActorId.of(TYPE.id(), "a").shard(), key, lapsed);
    scenario.deploy(Simulation.PROBES);
    append(scenario.inEast, "a", 0);

    assertThat(pagesOf("a")).isZero();
    assertThat(catchUp()).isEqualTo(Map.of("a", 1L));
    assertThat(restarts).containsExactly(FeedRestart.FELL_BEHIND);
  }

  @Test
  void largeActorsComeAFewAtATime() {
    begin(true);
    IntStream.range(0, 60).forEach(it -> append(scenario.inEast, "large " + it, 900_000));

    assertThat(catchUp()).hasSize(60);
    assertThat(mostBatchBytes).isBetween(900_000L, 20_000_000L);
  }

  @Test
  void soDoesOneThatHasGrownSinceItWasListed() {
    begin(true);
    append(scenario.inEast, "a", 50_000);
    append(scenario.inEast, "a", 900_000);

    assertThat(catchUp()).isEqualTo(Map.of("a", 2L));
  }

  @Test
  void andOneThatKeepsGrowing() {
    begin(true);
    append(scenario.inEast, "a", 300_000);
    everyMs(10, turn -> SingleProbeRef.Requests.append("a", 1, 300_000 + 2000 * turn));

    assertThat(step().changes()).hasSize(1);
  }

  @Test
  void andThoseThatHaveGrownAndThenMoved() {
    begin(true);
    for (int i = 0; i < 60; i++) {
      append(scenario.inEast, "large " + i, 0);
      append(scenario.inEast, "large " + i, 900_000);
      scenario.settled(scenario.inWest, SingleProbeRef.Requests.look("large " + i).withMoveHere());
    }

    assertThat(catchUp()).hasSize(60).allSatisfy((_, version) -> assertThat(version).isEqualTo(2));
    assertThat(mostBatchBytes).isLessThan(30_000_000L);
  }

  @Test
  void itCatchesUpUnderSteadyPlay() {
    begin(true);
    List<String> keys = keysBeside("a", "k", 200);
    everyMs(10, turn -> SingleProbeRef.Requests.append(keys.get(turn % keys.size()), 1, 5000));
    scenario.world.runForMs(200);

    assertThat(step().caughtUp()).isTrue();
  }

  @Test
  void aLapGivesAllThatCameBeforeItThoughNoBatchCanHoldThat() {
    begin(true);
    IntStream.range(0, 40).forEach(it -> append(scenario.inEast, "large " + it, 4000));
    everyMs(5, turn -> SingleProbeRef.Requests.append("large " + turn % 40, 1, 4000));

    Set<ActorId> inTheLap = new HashSet<>();
    FeedBatch<ActorRow> batch;
    int steps = 0;
    do {
      batch = await(FeedStep.after(reader, TYPE, cursor, 256)).join();
      cursor = batch.cursor();
      batch.changes().forEach(it -> inTheLap.add(it.actor()));
    } while (!batch.endsLap() && ++steps < 30);

    assertThat(batch.endsLap()).isTrue();
    assertThat(batch.caughtUp()).isFalse();
    assertThat(inTheLap).hasSize(40);
  }

  @Test
  void aCursorServesOnlyItsOwnTypeAndCluster() {
    begin(false);
    Scenario other = new Scenario(Wiring.DIRECT, 2);
    var elsewhere = FeedStep.after(readerIn(other), TYPE, cursor);
    other.world.runUntil(elsewhere::isDone, 10_000);

    assertThat(elsewhere.exceptionNow()).hasMessageContaining("another cluster");
    assertThat(FeedStep.after(reader, MultiProbeType.INSTANCE, cursor).exceptionNow())
        .isInstanceOf(Invalid.class);
    assertThat(FeedStep.after(reader, TYPE, cursor.substring(4)).exceptionNow())
        .isInstanceOf(Invalid.class);
  }

  private static StateReader readerIn(Scenario where) {
    return new StateReader((query, then) -> where.inWest.caller().query(query, 0, then));
  }

  /** Keys in the shard of another. */
  private static List<String> keysBeside(String other, String prefix, int count) {
    int shard = ActorId.of(TYPE.id(), other).shard();
    return IntStream.iterate(0, it -> it + 1)
        .mapToObj(it -> prefix + it)
        .filter(it -> ActorId.of(TYPE.id(), it).shard() == shard)
        .limit(count)
        .toList();
  }

  private void everyMs(long gapMs, IntFunction<Request> update) {
    scenario.inEast.caller().call(update.apply(turns++), _ -> {});
    scenario.world.after(gapMs * World.MS, () -> everyMs(gapMs, update));
  }

  private FeedBatch<ActorRow> step() {
    return await(FeedStep.after(reader, TYPE, cursor)).join();
  }

  private void begin(boolean whole) {
    cursor = await(FeedStep.first(reader, TYPE, whole)).join().cursor();
    catchUp();
  }

  private Map<String, Long> catchUp() {
    given.clear();
    for (int steps = 0; steps < 200; steps++) {
      var step = await(FeedStep.after(reader, TYPE, cursor));
      if (step.isCompletedExceptionally()) {
        assertThat(step.exceptionNow()).isInstanceOf(Refused.class);
        scenario.world.runForMs(250);
        continue;
      }
      FeedBatch<ActorRow> batch = step.join();
      batch.changes().forEach(it -> given.put(it.actor().key(), it.version()));
      mostBatchBytes =
          Math.max(mostBatchBytes, batch.changes().stream().mapToLong(ActorRow::sizeBytes).sum());
      Optional.ofNullable(batch.restart()).ifPresent(restarts::add);
      cursor = batch.cursor();
      if (batch.caughtUp()) {
        return given;
      }
    }
    throw new AssertionError("the feed did not catch up");
  }

  private int pagesOf(String key) {
    return scenario.east.store().keys(ActorId.of(TYPE.id(), key).shard(), new byte[] {'f'}).size();
  }

  private void append(SimClient client, String key, int paddingBytes) {
    scenario.confirmed(client, SingleProbeRef.Requests.append(key, 1, paddingBytes));
  }

  private <T> CompletableFuture<T> await(CompletableFuture<T> future) {
    assertThat(scenario.world.runUntil(future::isDone, 20_000)).isTrue();
    return future;
  }
}
