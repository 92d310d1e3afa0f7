package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.treasury.TreasuryRef;
import dev.tern.testkit.treasury.TreasuryType;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task began under an older disk format, and its last update was applied unheard. */
final class OldTaskTest {
  private static final ActorId CROWN = ActorId.of(TreasuryType.INSTANCE.id(), "crown");
  private static final CallId TASK = CallId.named("once");

  /**
   * What a step has gained since: two wall clocks, a generation, a count of amendments, and a flag.
   */
  private static final int NEWER_BYTES = 19;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @ParameterizedTest
  @ValueSource(ints = {NEWER_BYTES, 1})
  void itGoesOnUnderTheIdsThatItHad(int lessBytes) {
    scenario.deploy(new Catalog(List.of(TreasuryType.INSTANCE, MultiProbeType.INSTANCE)));
    scenario.settled(scenario.inEast, TreasuryRef.Requests.change("far", 0));
    scenario.settled(scenario.inWest, TreasuryRef.Requests.change("crown", 90));
    assertThat(balance("far")).isZero();
    Request payOut = TreasuryRef.Requests.payOutAll("crown", "far").withIdempotencyKey("once");
    scenario.partition();
    scenario.inWest.caller().call(payOut, _ -> {});
    scenario.world.runForMs(300);
    scenario.crashWestAndUnmarkTasks();

    long seed = new Input(makeOld(0, 0, lessBytes)).readLong();
    makeOld(seed, 1, lessBytes);
    CallId child = TASK.withClient(TASK.client() ^ seed).child(CROWN, 1);
    CallId payment = lessBytes == NEWER_BYTES ? child : child.asAwaited(0);
    scenario
        .east
        .nodes()
        .getFirst()
        .callAsTask(TreasuryRef.Requests.change("far", 90), payment, 0, _ -> {});
    scenario.world.runForMs(5000);
    scenario.west.nodes().forEach(SimNode::start);
    scenario.heal();
    scenario.world.runForMs(15_000);
    assertThat(balance("far")).isEqualTo(90);

    assertThat(scenario.settled(scenario.inWest, payOut)).isInstanceOf(Answer.Confirmed.class);
    assertThat(List.of(balance("crown"), balance("far"))).containsExactly(0L, 90L);
  }

  /** Under format 4 such an update could be applied and leave no postmark. */
  @Test
  void itsUpdateWithAKeyOfItsOwnStillAges() {
    scenario.deploy(new Catalog(List.of(TreasuryType.INSTANCE, MultiProbeType.INSTANCE)));
    scenario.settled(scenario.inEast, TreasuryRef.Requests.change("far", 0));
    scenario.settled(scenario.inWest, TreasuryRef.Requests.change("crown", 90));
    assertThat(balance("far")).isZero();
    Request payOut = TreasuryRef.Requests.payOutUnderKey("crown", "far").withIdempotencyKey("once");
    scenario.partition();
    scenario.inWest.caller().call(payOut, _ -> {});
    scenario.world.runForMs(300);
    scenario.crashWestAndUnmarkTasks();

    makeOld(new Input(makeOld(0, 0, 1)).readLong(), 1, 1);
    scenario.call(
        scenario.inEast, TreasuryRef.Requests.change("far", 90).withIdempotencyKey("pay-out"));
    scenario.world.runForMs(5000);
    scenario.west.nodes().forEach(SimNode::start);
    scenario.heal();
    scenario.world.runForMs(35 * 60_000);

    assertThat(scenario.call(scenario.inWest, payOut).getFirst().toString())
        .contains("over 16 minutes ago");
    assertThat(balance("far")).isEqualTo(90);
  }

  /** It numbers its updates, and the shard takes it over from its first retry. */
  @Test
  void oneWithNoKeyIsFinishedAfterOneRetryThatFails() {
    scenario.deploy(new Catalog(List.of(TreasuryType.INSTANCE, MultiProbeType.INSTANCE)));
    scenario.settled(scenario.inEast, TreasuryRef.Requests.change("far", 0));
    scenario.settled(scenario.inWest, TreasuryRef.Requests.change("crown", 90));
    assertThat(balance("far")).isZero();
    Request payOut = TreasuryRef.Requests.payOutAll("crown", "far");
    CallId task = CallId.numbered(7, 5);
    scenario.partition();
    scenario.inWest.caller().call(payOut, task, 5, _ -> {});
    scenario.world.runForMs(300);
    scenario.crashWestAndUnmarkTasks();

    byte[] format5WithFloor = {2, 5};
    long seed = new Input(makeOld(task, 0, 0, 1, format5WithFloor)).readLong();
    makeOld(task, seed, 1, 1, format5WithFloor);
    Request payment = TreasuryRef.Requests.change("far", 90);
    scenario.inEast.caller().call(payment, task.child(CROWN, 1), 5, _ -> {});
    scenario.world.runForMs(5000);
    scenario.west.nodes().forEach(SimNode::start);
    scenario.heal();
    scenario.world.runForMs(15_000);
    scenario.partition();
    scenario.inWest.caller().call(payOut, task, 5, _ -> {});
    scenario.world.runForMs(5000);
    assertThat(scenario.taskMarks()).isOne();
    scenario.heal();
    scenario.world.runForMs(45_000);

    assertThat(scenario.taskMarks()).isZero();
    assertThat(List.of(balance("crown"), balance("far"))).containsExactly(0L, 90L);
  }

  /** To read them anew could lead to other updates than those that may have been applied. */
  @Test
  void oneThatWasLoggedWithoutItsLargeAnswersGoesNoFurther() {
    scenario.deploy(new Catalog(List.of(TreasuryType.INSTANCE)));
    scenario.settled(scenario.inEast, TreasuryRef.Requests.change("far", 0));
    scenario.settled(scenario.inWest, TreasuryRef.Requests.change("crown", 0));
    Request pay = TreasuryRef.Requests.payAfterAudit("crown", "far", 2).withIdempotencyKey("once");
    scenario.partition();
    // Or the first run's attempt would wait in the link, and might arrive once that heals.
    scenario.world.runForMs(3000);
    scenario.settled(scenario.inWest, pay);
    scenario.crashWestAndUnmarkTasks();
    TaskLogs.takeOutAnswers(scenario.west, CROWN, TASK, 2);
    scenario.heal();

    Answer retry = restartAndRetry(pay);

    assertThat(retry).isInstanceOf(Answer.InDoubt.class);
    assertThat(List.of(balance("crown"), balance("far"))).containsExactly(-1L, 0L);
  }

  /** No build logs such an update now, so the log comes from a cluster that has the region. */
  @Test
  void oneThatLoggedAnUpdateForARegionThatNeverJoinedRefunds() {
    Request pay = logAnUpdateForARegionThatNeverJoined();

    assertRefunded(pay);
  }

  @ParameterizedTest
  @ValueSource(ints = {NEWER_BYTES, 1})
  void soDoesOneThatLoggedItUnderAnOlderFormat(int lessBytes) {
    Request pay = logAnUpdateForARegionThatNeverJoined();
    makeOld(new Input(makeOld(0, 0, lessBytes)).readLong(), 1, lessBytes);

    assertRefunded(pay);
  }

  private Request logAnUpdateForARegionThatNeverJoined() {
    Catalog build = new Catalog(List.of(TreasuryType.INSTANCE));
    Request pay = TreasuryRef.Requests.payOrUndo("crown", "~3~bob").withIdempotencyKey("once");
    Scenario twin = new Scenario(Wiring.DIRECT);
    twin.deploy(build);
    SimRegion third = twin.cluster.start(new RegionShape("south", 1, 1, 1, 1 << 20));
    twin.world.runForMs(15_000);
    third.nodes().forEach(SimNode::crash);
    twin.settled(twin.inWest, pay);
    scenario.deploy(build);
    scenario.settled(
        scenario.inWest, TreasuryRef.Requests.change("crown", -5).withIdempotencyKey("debit"));
    scenario.crashWestAndUnmarkTasks();
    for (byte[] key : twin.west.store().keys(CROWN.shard(), StoreKeys.memories(CROWN))) {
      scenario
          .west
          .store()
          .poke(CROWN.shard(), key, twin.west.store().peek(CROWN.shard(), key).orElseThrow());
    }
    return pay;
  }

  private void assertRefunded(Request pay) {
    Answer retry = restartAndRetry(pay);

    assertThat(balance("crown")).as("after %s", retry).isZero();
  }

  private Answer restartAndRetry(Request task) {
    scenario.west.nodes().forEach(SimNode::start);
    scenario.world.runForMs(15_000);
    scenario.settled(scenario.inWest, task);
    scenario.world.runForMs(60_000);
    return scenario.settled(scenario.inWest, task);
  }

  private byte[] makeOld(long seed, int index, int lessBytes) {
    return makeOld(TASK, seed, index, lessBytes, new byte[0]);
  }

  /** Rewrites a step as an older format had it, and returns that. */
  private byte[] makeOld(CallId task, long seed, int index, int lessBytes, byte[] ending) {
    Output name = new Output().writeLong(seed).writeInt(index);
    task.write(name);
    byte[] key = StoreKeys.outcome(CROWN, 0, CallId.digestOf(name.toBytes()));
    StoredOutcome stored =
        StoredOutcome.read(scenario.west.store().peek(CROWN.shard(), key).orElseThrow());
    byte[] step = TaskLogs.withoutDigest(result(stored.answer()), index);
    byte[] old =
        new Output()
            .writeRaw(Arrays.copyOf(step, step.length - lessBytes))
            .writeRaw(ending)
            .toBytes();
    StoredOutcome rewritten =
        new StoredOutcome(
            stored.keptAtS(),
            stored.method(),
            new Answer.Confirmed(0, old),
            0,
            lessBytes == NEWER_BYTES ? StoredOutcome.Term.USUAL : stored.term());
    scenario.west.store().poke(CROWN.shard(), key, rewritten.toBytes());
    return old;
  }

  private long balance(String key) {
    Answer answer = scenario.settled(scenario.inWest, TreasuryRef.Requests.balance(key));
    return TreasuryType.BALANCE.decode(result(answer));
  }

  private static byte[] result(Answer answer) {
    return requireNonNull(((Answer.Confirmed) answer).result());
  }
}
