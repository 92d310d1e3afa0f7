package dev.tern.testkit.copies;

import static dev.tern.testkit.copies.TickerCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.NumberedKey;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.port.Protocol;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimStore;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A host answers a keyed HTTP update while its store is away, and dies. The key is sent again. */
final class UnjournaledKeyTest {
  private final LostCommits lostCommits = new LostCommits();
  private final TickerCluster ticker = new TickerCluster(1, 3, lostCommits);
  private final World world = ticker.world;

  /** With no stall the answer waits a second for the journal. After a lull a stand-in gives it. */
  @ParameterizedTest
  @CsvSource({"0, 0, false", "0, 5000, false", "0, 5000, true", "33, 5000, false"})
  void itIsRejectedAndDoesNotFollowALaterUpdate(int lullMinutes, int stallMs, boolean restarts) {
    world.runForMs(lullMinutes * 60_000L);
    Request lost = ticker.tick(true);
    loseWithItsHost(lost, stallMs, restarts);

    assertThat(overHttp(ticker.tick(true), true)).isInstanceOf(Answer.Confirmed.class);
    assertThat(overHttp(lost, true))
        .isInstanceOfSatisfying(Answer.Rejected.class, it -> assertThat(it.lost()).isTrue());
    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY))).isOne();
  }

  @Test
  void itIsRejectedThoughItIsTheFirstCallThatTheSuccessorGets() {
    Request lost = ticker.tick(true);
    loseWithItsHost(lost, 5000, true);

    assertThat(overHttp(lost, true)).isInstanceOf(Answer.Rejected.class);
  }

  @Test
  void soIsANumberedKey() {
    Request lost = underANumberedKey();
    loseWithItsHost(lost, 5000, false);

    assertThat(overHttp(ticker.tick(true), true)).isInstanceOf(Answer.Confirmed.class);
    assertThat(overHttp(lost, true)).isEqualTo(VerdictRun.LOST);
    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY))).isOne();
  }

  @Test
  void oneWhoseReceiptHasSaidLostStaysSoWithNoNote() {
    ticker.cluster.internet().loseAll(Protocol.MIRROR);
    Request lost = underANumberedKey();
    SimLinks.Cut stall = storeGoesAway(5000);
    Answer.Tentative first = (Answer.Tentative) overHttp(lost, false);
    ticker.owner().crash();
    ticker.cluster.links().remove(stall);
    world.runForMs(30_000);
    List<Answer> verdicts = new ArrayList<>();
    ticker.client.caller().inquire(Objects.requireNonNull(first.receipt()).token(), verdicts::add);
    world.runForMs(2000);

    assertThat(verdicts).containsExactly(VerdictRun.LOST);
    ticker.cluster.nodes().forEach(SimNode::crash);
    ticker.cluster.nodes().forEach(SimNode::start);
    world.runForMs(30_000);
    assertThat(overHttp(lost, true)).isEqualTo(VerdictRun.LOST);
    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY))).isZero();
  }

  private Request underANumberedKey() {
    return ticker
        .tick(false)
        .withIdempotencyKey(new NumberedKey(ticker.client.routes().region(), 7, 1, 1).text());
  }

  @Test
  void andThoughItsWholeRegionRestarts() {
    Request lost = ticker.tick(true);
    loseWithItsRegion(lost);
    world.runForMs(30_000);

    assertThat(overHttp(lost, true)).isInstanceOf(Answer.Rejected.class);
  }

  /** Nothing outside the region has heard of the update, and nothing within it remembers it. */
  @Test
  void ifTheRegionWasCutOffTooItsRepeatIsAppliedOnceAsANewCall() {
    Request lost = ticker.tick(true);
    SimLinks.Cut partition = ticker.cut((from, to) -> !from.region().equals(to.region()));
    loseWithItsRegion(lost);
    ticker.cluster.links().remove(partition);
    world.runForMs(30_000);

    overHttp(ticker.tick(true), true);
    assertThat(overHttp(lost, true)).isInstanceOf(Answer.Confirmed.class);
    assertThat(overHttp(lost, true)).isInstanceOf(Answer.Confirmed.class);

    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY))).isEqualTo(2);
    assertThat(ticker.latest(TickerRef.Requests.late(KEY))).isOne();
  }

  /** The store has been quick, and the power goes in the moment of the answer. */
  @Test
  void withNoOtherRegionInReachItKeepsItsPlaceThroughAPowerCut() {
    Request first = ticker.tick(true);
    SimLinks.Cut partition = ticker.cut((from, to) -> !from.region().equals(to.region()));
    world.runForMs(5000);
    ticker.near.store().slowDown(20);
    assertThat(overHttp(first, false)).isInstanceOf(Answer.Tentative.class);
    cutPowerAndHeal(partition);

    assertThat(overHttp(ticker.tick(true), true)).isInstanceOf(Answer.Confirmed.class);
    assertThat(overHttp(first, true)).isInstanceOf(Answer.Confirmed.class);
    assertThat(ticker.latest(TickerRef.Requests.late(KEY))).isZero();
    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY))).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1",
    "7, 1",
    "130, 1",
    "0, 300",
    "7, 300",
    "130, 300",
    "0, 900",
    "7, 900",
    "130, 900"
  })
  void andThoughItsCommitHasToBeSentAgain(int offsetMs, int reportAfterMs) {
    Request first = ticker.tick(true);
    loseItsCommitAndThenThePower(first, offsetMs, reportAfterMs);

    assertThat(overHttp(ticker.tick(true), true)).isInstanceOf(Answer.Confirmed.class);
    assertThat(overHttp(first, true)).isInstanceOf(Answer.Confirmed.class);
    assertThat(ticker.latest(TickerRef.Requests.late(KEY))).isZero();
    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY))).isEqualTo(2);
  }

  /** The store then counts as away, so the answer is given with nothing on any disk (K18). */
  @Test
  void butIfTheLossIsToldOnlyAfterASecondItsRepeatIsAppliedOnceAsANewCall() {
    Request first = ticker.tick(true);
    loseItsCommitAndThenThePower(first, 0, 1400);

    assertThat(overHttp(ticker.tick(true), true)).isInstanceOf(Answer.Confirmed.class);
    assertThat(overHttp(first, true)).isInstanceOf(Answer.Confirmed.class);
    assertThat(overHttp(first, true)).isInstanceOf(Answer.Confirmed.class);
    assertThat(ticker.latest(TickerRef.Requests.late(KEY))).isOne();
    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY))).isEqualTo(2);
  }

  /** The link fails too late for the host to know, so the note never arrives. */
  @ParameterizedTest
  @ValueSource(ints = {3, 30, 300})
  void andSoItDoesIfAnotherRegionOnlySeemedInReach(int syncMs) {
    overHttp(ticker.tick(true), true);
    Request first = ticker.tick(true);
    ticker.near.store().slowDown(syncMs);
    SimLinks.Cut partition = ticker.cut((from, to) -> !from.region().equals(to.region()));
    assertThat(overHttp(first, false)).isInstanceOf(Answer.Tentative.class);
    cutPowerAndHeal(partition);

    assertThat(overHttp(ticker.tick(true), true)).isInstanceOf(Answer.Confirmed.class);
    assertThat(overHttp(first, true)).isInstanceOf(Answer.Confirmed.class);
    assertThat(ticker.latest(TickerRef.Requests.late(KEY))).isZero();
    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY))).isEqualTo(3);
  }

  @Test
  void evenIfItsCommitsHaveLongBeenSlow() {
    ticker.near.store().slowDown(300);
    for (int i = 0; i < 30; i++) {
      overHttp(ticker.tick(true), true);
    }
    world.runForMs(2000);
    Request first = ticker.tick(true);
    SimLinks.Cut partition = ticker.cut((from, to) -> !from.region().equals(to.region()));
    assertThat(overHttp(first, false)).isInstanceOf(Answer.Tentative.class);
    ticker.near.store().slowDown(-300);
    cutPowerAndHeal(partition);

    assertThat(overHttp(ticker.tick(true), true)).isInstanceOf(Answer.Confirmed.class);
    assertThat(overHttp(first, true)).isInstanceOf(Answer.Confirmed.class);
    assertThat(ticker.latest(TickerRef.Requests.late(KEY))).isZero();
    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY))).isEqualTo(32);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 30, 60, 600})
  void itWaitsForOneSyncAndALateOneHoldsUpNoStream(int syncMs) {
    overHttp(ticker.tick(true), true);
    ticker.near.store().slowDown(syncMs);
    List<Answer> keyed = new ArrayList<>();
    List<Answer> streamed = new ArrayList<>();
    ticker.client.caller().callOnce(ticker.tick(true), false, keyed::add);
    ticker.client.caller().call(ticker.tick(false), streamed::add);

    int streamWaitsMs = Math.min(syncMs, JournalMirrorTest.PATIENCE_MS);
    world.runForMs(streamWaitsMs);
    assertThat(keyed).isEmpty();
    world.runForMs(8);
    assertThat(streamed).singleElement().isInstanceOf(Answer.Tentative.class);
    world.runForMs(syncMs - streamWaitsMs);
    assertThat(keyed).first().isInstanceOf(Answer.Tentative.class);
  }

  /** The first host may yet journal it. */
  @Test
  void theRegionThatKeepsANoteStillTakesTheKeyItself() {
    Request keyed = ticker.tick(true);
    storeGoesAway(5000);
    assertThat(overHttp(keyed, false)).isInstanceOf(Answer.Tentative.class);
    world.runForMs(1000);
    List<Answer> answers = new ArrayList<>();
    ticker.farClient.caller().callOnce(keyed, true, answers::add);
    world.runForMs(2000);

    assertThat(answers).last().isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aSuccessorWhoseStoreIsAwayDoesNotShowItEither() {
    Request lost = ticker.tick(true);
    loseWithItsHost(lost, 5000, true);
    storeGoesAway(5000);

    assertThat(overHttp(ticker.tick(true), false)).isInstanceOf(Answer.Tentative.class);
    assertThat(overHttp(lost, false)).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void oneThatReachedTheJournalAfterAllKeepsItsOutcome() {
    Request keyed = ticker.tick(true);
    SimLinks.Cut stall = storeGoesAway(5000);
    assertThat(overHttp(keyed, false)).isInstanceOf(Answer.Tentative.class);
    ticker.cluster.links().remove(stall);
    world.runForMs(5000);
    ticker.owner().crash();
    world.runForMs(10_000);

    assertThat(overHttp(keyed, true)).isInstanceOf(Answer.Confirmed.class);
    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY))).isOne();
  }

  @Test
  void aNeighbourThatIsSilentDoesNotKeepNewKeysOut() {
    SimNode first = ticker.owner();
    first.crash();
    first.start();
    world.runForMs(30_000);
    SimNode owner = ticker.owner();
    SimNode other =
        ticker.near.nodes().stream().filter(it -> it != owner).findFirst().orElseThrow();
    ticker.cut((from, to) -> from == other.process() && to == owner.process());

    assertThat(overHttp(ticker.tick(true), true)).isInstanceOf(Answer.Confirmed.class);
  }

  private void loseItsCommitAndThenThePower(Request update, int offsetMs, int reportAfterMs) {
    SimLinks.Cut partition = ticker.cut((from, to) -> !from.region().equals(to.region()));
    world.runForMs(5000L + offsetMs);
    ticker.cluster.links().loseBehindCuts();
    SimLinks.Cut delay = storeGoesAway(0);
    lostCommits.begin(reportAfterMs);
    world.after(20 * World.MS, () -> ticker.cluster.links().remove(delay));
    world.after(20 * World.MS, lostCommits::end);
    assertThat(overHttp(update, false)).isInstanceOf(Answer.Tentative.class);
    assertThat(lostCommits.count()).isPositive();
    cutPowerAndHeal(partition);
  }

  private void cutPowerAndHeal(SimLinks.Cut partition) {
    SimStore.Copy synced = ticker.near.store().copy();
    ticker.near.nodes().forEach(SimNode::crash);
    world.runForMs(1000);
    ticker.near.store().putBack(synced);
    ticker.near.nodes().forEach(SimNode::start);
    ticker.cluster.links().remove(partition);
    world.runForMs(30_000);
  }

  private void loseWithItsHost(Request update, int stallMs, boolean restarts) {
    ticker.cluster.internet().loseAll(Protocol.MIRROR);
    SimLinks.Cut stall = storeGoesAway(stallMs);
    assertThat(overHttp(update, false)).isInstanceOf(Answer.Tentative.class);
    SimNode owner = ticker.owner();
    owner.crash();
    if (restarts) {
      owner.start();
    }
    ticker.cluster.links().remove(stall);
    world.runForMs(30_000);
  }

  private void loseWithItsRegion(Request update) {
    SimLinks.Cut stall = storeGoesAway(5000);
    assertThat(overHttp(update, false)).isInstanceOf(Answer.Tentative.class);
    ticker.near.nodes().forEach(SimNode::crash);
    ticker.near.nodes().forEach(SimNode::start);
    ticker.cluster.links().remove(stall);
  }

  private SimLinks.Cut storeGoesAway(int forMs) {
    SimLinks.Cut stall = ticker.cutOff(ticker.near.store().process());
    world.runForMs(forMs);
    return stall;
  }

  private Answer overHttp(Request update, boolean awaitVerdict) {
    List<Answer> answers = new ArrayList<>();
    ticker.client.caller().callOnce(update, awaitVerdict, answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), 2000)).isTrue();
    return answers.getFirst();
  }
}
