package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.link.ShardEnvelope;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.link.ShardMessage.Bequest;
import dev.tern.core.link.ShardMessage.EstatePage;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.world.ReadBehavior;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Receipts and idempotency keys of a region that leaves, and whose name is then used again. */
final class RejoinTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final World world = scenario.world;

  @BeforeEach
  void theEastHasTheSequencerAndTheWestACopy() {
    scenario.settled(scenario.inEast, append(1));
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.look("m"));
  }

  @Test
  void aClientThatMissedTheLeaveHearsTheTrueVerdictsFromTheNamesake() {
    List<Answer> applied = scenario.call(scenario.inWest, append(2));
    List<Answer> declined = scenario.call(scenario.inWest, append(3).withIfVersion(0));
    List<Answer> keyed = scenario.call(scenario.inWest, append(4).withIdempotencyKey("k"));
    SimLinks.Cut away = cutOff(scenario.inWest);
    leave(scenario.west, "east");
    join("west");
    scenario.cluster.links().remove(away);
    world.runForMs(15_000);

    assertThat(version(applied.getLast())).isEqualTo(2);
    assertThat(declined.getLast())
        .isInstanceOfSatisfying(Answer.Rejected.class, it -> assertThat(it.lost()).isFalse());
    assertThat(version(keyed.getLast())).isEqualTo(3);
    assertThat(version(scenario.settled(scenario.inWest, append(5)))).isEqualTo(4);
  }

  @Test
  void anUnansweredAttemptIsNotRunAgainByTheNamesake() {
    SimClient patient =
        scenario.west.connect(CallerSettings.defaults().withRetries(5000, 12, 0, false));
    world.runForMs(1000);
    SimLinks.Cut deaf = (_, to) -> to == patient.process();
    scenario.cluster.links().add(deaf);
    List<Answer> answers = scenario.call(patient, append(2));
    leave(scenario.west, "east");
    join("west");
    scenario.cluster.links().remove(deaf);
    world.runForMs(70_000);

    assertThat(answers).hasExactlyElementsOfTypes(Answer.InDoubt.class);
    assertThat(scenario.latestLog("m")).containsExactly(1L, 2L);
  }

  @Test
  void aKeyKeepsItsOutcomeThroughAChainOfHeirsAndNamesakes() {
    SimRegion north = join("north");
    Request paid = append(2).withIdempotencyKey("paid");
    Request tooEarly = append(3).withIdempotencyKey("early").withIfVersion(3);
    scenario.settled(scenario.inWest, paid);
    scenario.settled(scenario.inWest, tooEarly);
    scenario.settled(scenario.inEast, append(4));
    List<SimRegion> knowing = new ArrayList<>();

    leave(scenario.west, "north");
    leave(north, "east");
    knowing.add(scenario.east);
    SimRegion again = join("west");
    SimRegion south = join("south");
    leave(again, "south");
    knowing.add(south);
    knowing.add(join("west"));

    for (SimRegion region : knowing) {
      SimClient client = connect(region);
      assertThat(version(scenario.settled(client, paid))).isEqualTo(2);
      assertThat(scenario.settled(client, tooEarly)).isInstanceOf(Answer.Rejected.class);
    }
    assertThat(scenario.latestLog("m")).containsExactly(1L, 2L, 4L);
  }

  @Test
  void aReceiptAnswersAtEveryLaterNamesake() {
    join("north");
    List<Answer> applied = scenario.call(scenario.inWest, append(2));
    List<Answer> keyed = scenario.call(scenario.inWest, append(3).withIdempotencyKey("k"));
    List<Answer> declined = scenario.call(scenario.inWest, append(4).withIfVersion(0));
    leave(scenario.west, "east");
    leave(join("west"), "north");
    SimClient client = connect(join("west"));

    assertThat(version(verdict(client, applied))).isEqualTo(2);
    assertThat(version(verdict(client, keyed))).isEqualTo(3);
    assertThat(verdict(client, declined))
        .isInstanceOfSatisfying(Answer.Rejected.class, it -> assertThat(it.lost()).isFalse());
  }

  @Test
  void aReceiptAnswersAtTheNamesakeOfItsHeir() {
    SimRegion north = join("north");
    List<Answer> applied = scenario.call(scenario.inWest, append(2));
    List<Answer> keyed = scenario.call(scenario.inWest, append(3).withIdempotencyKey("k"));
    List<Answer> declined = scenario.call(scenario.inWest, append(4).withIfVersion(0));
    leave(scenario.west, "north");
    leave(north, "east");
    SimClient client = connect(join("north"));

    assertThat(version(verdict(client, applied))).isEqualTo(2);
    assertThat(version(verdict(client, keyed))).isEqualTo(3);
    assertThat(verdict(client, declined))
        .isInstanceOfSatisfying(Answer.Rejected.class, it -> assertThat(it.lost()).isFalse());
  }

  @Test
  void theNamesakeOfAnHeirKnowsThatAnUpdateWasLost() {
    SimRegion north = join("north");
    List<Answer> lost = loseWithItsClient(append(2));
    leave(scenario.west, "north");
    leave(north, "east");

    assertThat(verdict(connect(join("north")), lost)).isInstanceOf(Answer.Rejected.class);
  }

  @Test
  void theSecondNamesakeKnowsThatAnUpdateWasLost() {
    List<Answer> lost = loseWithItsClient(append(2));
    leave(scenario.west, "east");
    leave(join("west"), "east");

    assertThat(verdict(connect(join("west")), lost)).isInstanceOf(Answer.Rejected.class);
  }

  @Test
  void andSoDoesOneWhoseEarlierBearersHadDifferentHeirs() {
    join("north");
    List<Answer> lost = loseWithItsClient(append(2));
    leave(scenario.west, "east");
    leave(join("west"), "north");

    assertThat(verdict(connect(join("west")), lost)).isInstanceOf(Answer.Rejected.class);
  }

  @Test
  void aKeyThatTheSecondNamesakeCalledLostStaysRejectedEverywhere() {
    Request keyed = append(2).withIdempotencyKey("k");
    List<Answer> lost = loseWithItsClient(keyed);
    leave(scenario.west, "east");
    leave(join("west"), "east");
    SimClient again = connect(join("west"));

    assertThat(verdict(again, lost)).isInstanceOf(Answer.Rejected.class);
    assertThat(scenario.settled(again, keyed)).isInstanceOf(Answer.Rejected.class);
    assertThat(scenario.settled(scenario.inEast, keyed)).isInstanceOf(Answer.Rejected.class);
    assertThat(scenario.latestLog("m")).containsExactly(1L);
  }

  @Test
  void theSecondNamesakeDoesNotCallAKeyLostThatTheHeirHasSinceApplied() {
    Request keyed = append(2).withIdempotencyKey("k");
    List<Answer> lost = loseWithItsClient(keyed);
    leave(scenario.west, "east");
    leave(join("west"), "east");
    SimClient again = connect(join("west"));

    assertThat(version(scenario.settled(scenario.inEast, keyed))).isEqualTo(2);
    assertThat(version(verdict(again, lost))).isEqualTo(2);
  }

  @Test
  void aKeyThatAnHeirCalledLostStaysRejectedThereAndAtTheNamesake() {
    Request keyed = append(2).withIdempotencyKey("k");
    List<Answer> lost = loseWithItsClient(keyed);
    leave(scenario.west, "east");

    assertThat(verdict(scenario.inEast, lost)).isInstanceOf(Answer.Rejected.class);
    assertThat(scenario.settled(scenario.inEast, keyed)).isInstanceOf(Answer.Rejected.class);
    assertThat(scenario.settled(connect(join("west")), keyed)).isInstanceOf(Answer.Rejected.class);
    assertThat(scenario.latestLog("m")).containsExactly(1L);
  }

  @Test
  void anHeirDoesNotCallAKeyLostThatTheNamesakeHasSinceApplied() {
    Request keyed = append(2).withIdempotencyKey("k");
    List<Answer> lost = loseWithItsClient(keyed);
    leave(scenario.west, "east");
    SimClient again = connect(join("west"));

    assertThat(version(scenario.settled(again, keyed))).isEqualTo(2);
    assertThat(version(verdict(scenario.inEast, lost))).isEqualTo(2);
    assertThat(version(scenario.inquire(again, lost))).isEqualTo(2);
  }

  @Test
  void theLastHeirDoesNotCallAKeyLostThatTheNamesakeOfTheFirstMayApply() {
    SimRegion north = join("north");
    Request keyed = append(2).withIdempotencyKey("k");
    List<Answer> lost = loseWithItsClient(keyed);
    leave(scenario.west, "north");
    leave(north, "east");
    SimClient again = connect(join("north"));

    assertThat(version(scenario.settled(again, keyed))).isEqualTo(2);
    assertThat(version(verdict(scenario.inEast, lost))).isEqualTo(2);
  }

  @Test
  void aKeyThatAnHeirCallsLostIsRejectedAtANamesakeThatHasAlreadyJoined() {
    SimRegion north = join("north");
    Request keyed = append(2).withIdempotencyKey("k");
    List<Answer> lost = loseWithItsClient(keyed);
    leave(scenario.west, "north");
    leave(north, "east");
    SimClient again = connect(join("north"));

    assertThat(verdict(scenario.inEast, lost)).isEqualTo(VerdictRun.LOST);
    assertThat(scenario.settled(again, keyed)).isEqualTo(VerdictRun.LOST);
    assertThat(scenario.latestLog("m")).containsExactly(1L);
  }

  @Test
  void aNamesakeDoesNotCallAKeyLostThatTheHeirHasSinceApplied() {
    Request keyed = append(2).withIdempotencyKey("k");
    List<Answer> lost = loseWithItsClient(keyed);
    leave(scenario.west, "east");
    SimClient again = connect(join("west"));

    assertThat(version(scenario.settled(scenario.inEast, keyed))).isEqualTo(2);
    assertThat(version(verdict(again, lost))).isEqualTo(2);
  }

  @Test
  void aKeyThatANamesakeCalledLostIsRejectedAtTheHeir() {
    Request keyed = append(2).withIdempotencyKey("k");
    List<Answer> lost = loseWithItsClient(keyed);
    leave(scenario.west, "east");

    assertThat(verdict(connect(join("west")), lost)).isEqualTo(VerdictRun.LOST);
    assertThat(scenario.settled(scenario.inEast, keyed)).isEqualTo(VerdictRun.LOST);
    assertThat(scenario.latestLog("m")).containsExactly(1L);
  }

  @Test
  void aKeyThatAnHeirAndACutOffNamesakeBothTakeIsAppliedOnceThoughTheSequencerRestarts() {
    Request keyed = append(2).withIdempotencyKey("k");
    loseWithItsClient(keyed);
    leave(scenario.west, "east");
    SimClient again = connect(join("west"));
    SimLinks.Cut apart = cutOff("west");
    List<Answer> atNamesake = scenario.call(again, keyed);
    assertThat(version(scenario.settled(scenario.inEast, keyed))).isEqualTo(2);
    scenario.east.nodes().forEach(SimNode::crash);
    scenario.east.nodes().forEach(SimNode::start);
    world.runForMs(5000);
    assertThat(atNamesake).hasExactlyElementsOfTypes(Answer.Tentative.class);
    scenario.cluster.links().remove(apart);
    world.runForMs(15_000);

    assertThat(version(atNamesake.getLast())).isEqualTo(2);
    assertThat(scenario.latestLog("m")).containsExactly(1L, 2L);
  }

  @Test
  void aClientCannotSendAWithdrawal() {
    leave(scenario.west, "east");
    Request bare =
        new Request(
            append(2).method(), "m", new byte[0], View.TENTATIVE, "k", Long.MAX_VALUE, false);

    assertThat(scenario.settled(scenario.inEast, bare))
        .isInstanceOfSatisfying(Answer.Rejected.class, it -> assertThat(it.lost()).isFalse());
  }

  @Test
  void aSharedKeyMovesWithItsSequencer() {
    join("north");
    SimClient inSouth = connect(join("south"));
    Request keyed = append(2).withIdempotencyKey("k");
    loseWithItsClient(keyed);
    leave(scenario.west, "south");
    SimClient again = connect(join("west"));
    assertThat(version(scenario.settled(inSouth, keyed))).isEqualTo(2);
    leave(scenario.east, "north");

    assertThat(version(scenario.settled(again, keyed))).isEqualTo(2);
  }

  @Test
  void aSequencerRemembersAKeyForAsLongAsItsWithdrawalIsCutOff() {
    Request keyed = append(2).withIdempotencyKey("k");
    List<Answer> lost = loseWithItsClient(keyed);
    leave(scenario.west, "east");
    SimClient again = connect(join("west"));
    SimLinks.Cut apart = cutOff("west");
    assertThat(version(scenario.settled(scenario.inEast, keyed))).isEqualTo(2);
    assertThat(scenario.inquire(again, lost)).isInstanceOf(Answer.Tentative.class);
    world.runForMs(35 * 60_000);
    scenario.cluster.links().remove(apart);
    world.runForMs(30_000);

    assertThat(version(scenario.inquire(again, lost))).isEqualTo(2);
  }

  @Test
  void aKeyThatTheLastHeirCalledLostStaysRejectedAtALaterNamesakeOfTheFirst() {
    SimRegion north = join("north");
    Request keyed = append(2).withIdempotencyKey("k");
    List<Answer> lost = loseWithItsClient(keyed);
    leave(scenario.west, "north");
    leave(north, "east");

    assertThat(verdict(scenario.inEast, lost)).isInstanceOf(Answer.Rejected.class);
    assertThat(scenario.settled(connect(join("north")), keyed)).isInstanceOf(Answer.Rejected.class);
    assertThat(scenario.latestLog("m")).containsExactly(1L);
  }

  @Test
  void aKeyThatIsCalledLostAfterItsNameLeftTwiceStaysRejectedAtTheThirdBearer() {
    Request keyed = append(2).withIdempotencyKey("k");
    List<Answer> lost = loseWithItsClient(keyed);
    leave(scenario.west, "east");
    leave(join("west"), "east");

    assertThat(verdict(scenario.inEast, lost)).isInstanceOf(Answer.Rejected.class);
    assertThat(scenario.settled(connect(join("west")), keyed)).isInstanceOf(Answer.Rejected.class);
    assertThat(scenario.latestLog("m")).containsExactly(1L);
  }

  @Test
  void aRegionThatHasLeftDoesNotCallAKeyLostThatItsHeirHasSinceApplied() {
    Request keyed = append(2).withIdempotencyKey("k");
    List<Answer> lost = loseWithItsClient(keyed);
    SimClient asker = connect(scenario.west);
    scenario.west.nodes().getFirst().requestLeave("east");
    assertThat(world.runUntil(() -> scenario.west.is(Standing.LEFT), 60_000)).isTrue();

    assertThat(version(scenario.settled(scenario.inEast, keyed))).isEqualTo(2);
    assertThat(scenario.inquire(asker, lost)).isInstanceOf(Answer.Refused.class);
    assertThat(version(scenario.inquire(scenario.inEast, lost))).isEqualTo(2);
  }

  @Test
  void anHeirThatIsCutOffDoesNotCallAKeyLostThatANamesakeWillSoonTake() {
    SimClient inNorth = connect(join("north"));
    join("south");
    Request keyed = append(2).withIdempotencyKey("k");
    List<Answer> lost = loseWithItsClient(keyed);
    leave(scenario.west, "north");
    cutOff("north");
    SimClient again = connect(join("west"));
    world.runForMs(12 * 60_000);

    assertThat(scenario.inquire(inNorth, lost)).isInstanceOf(Answer.Tentative.class);
    world.runForMs(9 * 60_000);
    assertThat(version(scenario.settled(again, keyed))).isEqualTo(2);
  }

  @Test
  void aNamesakeThatCannotReachTheHeirAppliesNoKeyTwiceAndIsNotReady() {
    join("north");
    join("south");
    Request paid = append(2).withIdempotencyKey("paid");
    scenario.settled(scenario.inWest, paid);
    leave(scenario.west, "north");
    SimLinks.Cut noHeir = (from, to) -> from.region().equals("west") && to.region().equals("north");
    scenario.cluster.links().add(noHeir);
    SimRegion again = join("west");
    SimClient client = connect(again);

    assertThat(version(scenario.settled(client, paid))).isEqualTo(2);
    assertThat(again.nodes()).noneMatch(SimNode::ready);
    assertThat(version(scenario.settled(client, append(3)))).isEqualTo(3);
    scenario.cluster.links().remove(noHeir);
    assertThat(scenario.cluster.awaitReady(10_000)).isTrue();
    assertThat(version(scenario.settled(connect(again), paid))).isEqualTo(2);
  }

  @Test
  void shortPagesOfTheStoreDoNotEachCostATripToOrFromTheHeir() {
    int keys = 100;
    for (int i = 0; i < keys; i++) {
      scenario.call(scenario.inWest, append(2 + i).withIdempotencyKey("key-" + i));
    }
    world.runForMs(2000);
    scenario.cluster.links().setReadBehavior(new ReadBehavior(0, 1));
    int shard = ActorId.of(MultiProbeType.INSTANCE.id(), "m").shard();
    List<ShardMessage> sent = new ArrayList<>();
    scenario
        .cluster
        .internet()
        .onSend(
            (_, message) -> {
              if (message instanceof ShardEnvelope it && it.shard() == shard) {
                sent.add(it.body());
              }
            });
    leave(scenario.west, "east");
    SimClient again = connect(join("west"));

    assertThat(sent).filteredOn(Bequest.class::isInstance).hasSizeBetween(1, keys / 4);
    assertThat(sent).filteredOn(EstatePage.class::isInstance).hasSizeBetween(1, keys / 4);
    for (int i = 0; i < keys; i++) {
      Request repeat = append(2 + i).withIdempotencyKey("key-" + i);
      assertThat(version(scenario.call(again, repeat).getFirst())).isEqualTo(2 + i);
    }
  }

  @Test
  void aNamesakeWhoseHeirStaysAwayIsReadyOnceTheOldReceiptsHaveExpired() {
    join("north");
    join("south");
    leave(scenario.west, "north");
    scenario
        .cluster
        .links()
        .add((from, to) -> from.region().equals("west") && to.region().equals("north"));
    SimRegion again = join("west");
    SimClient client = connect(again);
    Request keyed = append(2).withIdempotencyKey("new");

    world.runForMs(15 * 60_000);
    assertThat(again.nodes()).noneMatch(SimNode::ready);
    world.runForMs(6 * 60_000);
    assertThat(again.nodes()).allMatch(SimNode::ready);
    assertThat(version(scenario.settled(client, keyed))).isEqualTo(2);
  }

  private List<Answer> loseWithItsClient(Request update) {
    SimNode node = scenario.west.nodes().getFirst();
    keepApart(node.process(), scenario.west.store().process());
    List<Answer> answers = scenario.call(scenario.inWest, update);
    scenario.inWest.process().kill();
    node.crash();
    node.start();
    world.runForMs(5000);
    return answers;
  }

  /** The first question only starts to ask the sequencer. */
  private Answer verdict(SimClient client, List<Answer> answers) {
    scenario.inquire(client, answers);
    world.runForMs(2000);
    return scenario.inquire(client, answers);
  }

  private SimLinks.Cut cutOff(String region) {
    SimLinks.Cut apart = (from, to) -> from.region().equals(region) != to.region().equals(region);
    scenario.cluster.links().add(apart);
    return apart;
  }

  private void keepApart(SimProcess one, SimProcess other) {
    scenario.cluster.links().add((from, to) -> from == one && to == other);
  }

  private SimLinks.Cut cutOff(SimClient client) {
    SimLinks.Cut away = (from, to) -> from == client.process() || to == client.process();
    scenario.cluster.links().add(away);
    return away;
  }

  private void leave(SimRegion region, String heir) {
    region.nodes().getFirst().requestLeave(heir);
    assertThat(world.runUntil(() -> region.is(Standing.LEFT), 60_000)).isTrue();
    region.nodes().forEach(SimNode::crash);
    region.store().process().kill();
    world.runForMs(3000);
  }

  private SimRegion join(String name) {
    SimRegion region = scenario.cluster.start(new RegionShape(name, 1, 1, 1, 1 << 20));
    world.runForMs(10_000);
    return region;
  }

  private SimClient connect(SimRegion region) {
    SimClient client = region.connect(CallerSettings.defaults());
    world.runForMs(1000);
    return client;
  }

  private static long version(Answer answer) {
    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
    return ((Answer.Confirmed) answer).version();
  }

  private static Request append(long tag) {
    return MultiProbeRef.Requests.append("m", tag, 0);
  }
}
