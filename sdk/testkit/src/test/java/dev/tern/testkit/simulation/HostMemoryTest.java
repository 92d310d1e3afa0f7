package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.backlog.ArenaRef;
import dev.tern.testkit.backlog.ArenaType;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Neither a stopped store nor a burst makes a host hold more than its budgets. */
final class HostMemoryTest {
  private static final String HALL =
      "long n; @Update void open() { n++; } @Update void post(byte[] poster) {}";

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final SimNode west = scenario.west.nodes().getFirst();
  private final SimNode east = scenario.east.nodes().getFirst();
  private final SimProcess store = scenario.west.store().process();
  private final SimLinks.Cut stopped = (from, to) -> from == store || to == store;
  private final List<Answer> answers = new ArrayList<>();

  @Test
  void updatesThatWaitForAStoppedStoreStayInTheirJournalsAndAreAllConfirmedLater() {
    scenario.deploy(new Catalog(List.of(ArenaType.INSTANCE)));
    for (int arena = 0; arena < 10; arena++) {
      scenario.settled(scenario.inWest, ArenaRef.Requests.rank("a" + arena));
      scenario.settled(scenario.inEast, ArenaRef.Requests.rank("a" + arena));
    }
    long mostInWest = 0;
    long mostInEast = 0;
    for (int i = 0; i < 1000; i++) {
      // By then each copy has been granted its credit.
      if (i == 100) {
        scenario.cluster.links().add(stopped);
      }
      var update = ArenaRef.Requests.note("a" + i % 10, new byte[100_000]);
      scenario.inEast.caller().call(update, answers::add);
      scenario.world.runForMs(10);
      mostInWest = Math.max(mostInWest, west.queuedBytes());
      mostInEast = Math.max(mostInEast, east.queuedBytes());
    }
    assertThat(answers).filteredOn(Answer.Tentative.class::isInstance).hasSizeGreaterThan(990);
    assertThat(mostInWest >> 20).as("MiB at the sequencers").isLessThan(24);
    assertThat(mostInEast >> 20).as("MiB at the copies").isLessThan(16);

    scenario.cluster.links().remove(stopped);
    scenario.world.runForMs(60_000);
    assertThat(answers).filteredOn(Answer.Confirmed.class::isInstance).hasSize(1000);
    assertThat(west.queuedBytes() + east.queuedBytes()).isZero();
  }

  @Test
  void queuesThatWaitForAnUpgradeKeepNoOtherActorFromBeingConfirmed() {
    assertConfirmedBesideQueuesThatWait(40);
  }

  @Test
  void norDoTheyTakeMuchMoreThanTwiceTheirBudgetHoweverManyTheyAre() {
    List<List<Answer>> waiting = assertConfirmedBesideQueuesThatWait(100);
    assertThat(west.queuedBytes() >> 20).as("MiB that wait").isLessThan(70);

    west.crash();
    west.start();
    scenario.world.runForMs(60_000);
    assertThat(waiting).allMatch(it -> it.getLast() instanceof Answer.Confirmed);
  }

  @Test
  void norDoTheyHoldUpALargeUpdateOfAnotherActor() {
    assertConfirmedBesideQueuesThatWait(70);

    assertALargeUpdateIsConfirmed();
  }

  @Test
  void thoseThatFoundNoRoomAreRejectedLikeTheOthersIfTheUpgradeNeverComes() {
    List<List<Answer>> waiting = assertConfirmedBesideQueuesThatWait(52);
    assertThat(west.queuedBytes()).as("some were dropped").isLessThan(52_000_000);

    for (int minute = 0; minute < 21 && waiting.stream().anyMatch(it -> it.size() == 1); minute++) {
      scenario.world.runForMs(60_000);
    }

    assertThat(waiting).allMatch(it -> it.getLast() instanceof Answer.Rejected);
    assertThat(west.queuedBytes()).isZero();
  }

  @Test
  @ExpectedToFail("L40")
  void queuesThatWaitAtABanDoNotHoldUpALargeUpdateOfAnotherActor() {
    ActorType<?> hall = openHalls(70);
    for (int i = 1; i <= 70; i++) {
      Request post = largePost("h" + i);
      west.quarantine().condemnHere(ActorId.of(hall.id(), "h" + i), post.method().id());
      scenario.call(scenario.inEast, post);
      scenario.world.runForMs(2000);
    }

    assertALargeUpdateIsConfirmed();
  }

  private ActorType<?> openHalls(int halls) {
    ActorType<?> hall = CompiledActors.type("Hall", Instances.MULTI, HALL);
    scenario.deploy(new Catalog(List.of(hall)));
    for (int i = 0; i <= halls; i++) {
      scenario.call(scenario.inWest, CompiledActors.request(hall, "h" + i, "open", new Output()));
    }
    return hall;
  }

  private static Request largePost(String key) {
    Output poster = new Output().writeVarLong(1_000_001).writeRaw(new byte[1_000_000]);
    return CompiledActors.request(
        CompiledActors.type("Hall", Instances.MULTI, HALL), key, "post", poster);
  }

  private void assertALargeUpdateIsConfirmed() {
    List<Answer> large = scenario.call(scenario.inEast, largePost("h0"));
    scenario.world.runForMs(10_000);
    assertThat(large).hasExactlyElementsOfTypes(Answer.Tentative.class, Answer.Confirmed.class);
  }

  /** Returns the answers to the update of a megabyte that each of the halls waits with. */
  private List<List<Answer>> assertConfirmedBesideQueuesThatWait(int halls) {
    ActorType<?> older = openHalls(halls);
    ActorType<?> newer =
        CompiledActors.type("Hall", Instances.MULTI, HALL + "@Update void hang(byte[] art) {}");
    scenario.cluster.deployUnchecked(new Catalog(List.of(newer)));
    east.crash();
    east.start();
    scenario.world.runForMs(15_000);
    List<List<Answer>> waiting = new ArrayList<>();
    for (int i = 1; i <= halls; i++) {
      Output art = new Output().writeVarLong(1_000_001).writeRaw(new byte[1_000_000]);
      Request hang = CompiledActors.request(newer, "h" + i, "hang", art);
      waiting.add(scenario.call(scenario.inEast, hang));
      scenario.world.runForMs(2000);
      assertThat(waiting.getLast().getLast()).isInstanceOf(Answer.Tentative.class);
    }
    assertThat(west.queuedBytes() >> 20).as("MiB that wait").isGreaterThanOrEqualTo(32);

    Request update = CompiledActors.request(older, "h0", "open", new Output());
    for (int i = 0; i < 200; i++) {
      (i % 2 == 0 ? scenario.inWest : scenario.inEast).caller().call(update, answers::add);
      scenario.world.runForMs(10);
    }
    scenario.world.runForMs(1000);

    assertThat(answers).filteredOn(Answer.Confirmed.class::isInstance).hasSize(200);
    return waiting;
  }

  @Test
  void largeActorsThatAreLoadedAtOnceMakeRoomForEachOther() {
    storeLargeActors(30);
    long[] mostBytes = {0};
    for (int i = 0; i < 30; i++) {
      scenario.inWest.caller().call(SingleProbeRef.Requests.look("s" + i), answers::add);
    }
    scenario.world.runUntil(
        () -> (mostBytes[0] = Math.max(mostBytes[0], west.restingBytes())) < 0, 2000);

    assertThat(answers).hasSize(30).hasOnlyElementsOfType(Answer.Confirmed.class);
    assertThat(mostBytes[0] >> 20).as("MiB of idle actors").isLessThan(16);
  }

  @Test
  void smallUpdatesWakeOnlySoManyLargeActorsAtATime() {
    storeLargeActors(30);
    for (int i = 0; i < 30; i++) {
      scenario.inWest.caller().call(SingleProbeRef.Requests.append("s" + i, 2, 0), answers::add);
    }
    scenario.world.runForMs(2000);

    assertThat(scenario.cluster.count(HostStats.Event.CALL_REFUSED)).isPositive();
    assertThat(answers).hasSize(30).hasOnlyElementsOfType(Answer.Confirmed.class);
  }

  @Test
  void callsOfAnActorWhoseLoadIsStuckAreNotHeldUntilTheStoreReturns() {
    scenario.cluster.links().add(stopped);
    scenario.settled(scenario.inWest, SingleProbeRef.Requests.look("s"));
    scenario.world.runForMs(10_000);
    long beforeMib = EndlessGrowthTest.heapMib();
    Request large = Request.of(SingleProbeType.APPEND, "s", new byte[256 << 10]);
    for (int i = 0; i < 400; i++) {
      scenario.inWest.caller().call(large, _ -> {});
      scenario.world.runForMs(100);
    }
    scenario.world.runForMs(60_000);

    assertThat(EndlessGrowthTest.heapMib() - beforeMib).isLessThan(32);
  }

  private void storeLargeActors(int count) {
    for (int i = 0; i < count; i++) {
      scenario.settled(scenario.inWest, SingleProbeRef.Requests.append("s" + i, 1, 2_000_000));
    }
  }
}
