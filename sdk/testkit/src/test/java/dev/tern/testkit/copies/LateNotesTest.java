package dev.tern.testkit.copies;

import static dev.tern.testkit.copies.TickerCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A keyed HTTP update is lost with its whole region, and only another region has a note of it. */
final class LateNotesTest {
  private final TickerCluster ticker = new TickerCluster(1, 3);
  private final World world = ticker.world;
  private String key = KEY;
  private long lastNumber;
  private Request lost = tick(true);

  @Test
  void theSuccessorWaitsForARegionThatIsFarAway() {
    assertRejectedWithAFarKeeper();
  }

  private void assertRejectedWithAFarKeeper() {
    ticker.cluster.links().delayByMs(150);
    loseWithItsRegion();
    world.runForMs(30_000);
    overHttp(tick(false), true);

    assertThat(overHttp(lost, true)).isInstanceOf(Answer.Rejected.class);
  }

  @Test
  void andAsksOneThatWasCutOffOnceItIsBack() {
    loseWithItsRegion();
    SimLinks.Cut partition = part();
    world.runForMs(30_000);
    assertThat(overHttp(tick(true), false)).isInstanceOf(Answer.Tentative.class);
    ticker.cluster.links().remove(partition);
    world.runForMs(5000);

    assertThat(overHttp(lost, true)).isInstanceOf(Answer.Rejected.class);
  }

  @Test
  void aRepeatInsideThatPartitionKeepsItsPlace() {
    assertInPlaceAfterAPartition();
  }

  private void assertInPlaceAfterAPartition() {
    loseWithItsRegion();
    SimLinks.Cut partition = part();
    world.runForMs(30_000);
    overHttp(tick(true), false);
    overHttp(lost, false);
    ticker.cluster.links().remove(partition);
    world.runForMs(5000);

    assertThat(ticker.latest(TickerRef.Requests.late(key))).isZero();
  }

  /** No note can mend its place afterwards, since the near region confirms it at once. */
  @Test
  void aSuccessorThatHasTheSequencerItselfWaitsForThatRegionToo() {
    useAnActorOfTheNearRegion();
    assertRejectedWithAFarKeeper();
  }

  @Test
  @ExpectedToFail("N10")
  void aRepeatKeepsItsPlaceIfItsSequencerIsInsideThePartitionToo() {
    useAnActorOfTheNearRegion();
    assertInPlaceAfterAPartition();
  }

  @Test
  void aFirstAttemptThatWasJournaledIsConfirmedThoughItsNoteIsLeftOver() {
    ticker.cluster.links().loseBehindCuts();
    SimLinks.Cut stall = ticker.cutOff(ticker.near.store().process());
    world.runForMs(5000);
    assertThat(overHttp(lost, false)).isInstanceOf(Answer.Tentative.class);
    world.runForMs(500);
    SimLinks.Cut partition = part();
    ticker.cluster.links().remove(stall);
    world.runForMs(10_000);
    ticker.near.nodes().forEach(SimNode::crash);
    ticker.near.nodes().forEach(SimNode::start);
    world.runForMs(30_000);
    overHttp(lost, false);
    ticker.cluster.links().remove(partition);
    world.runForMs(5000);

    assertThat(overHttp(lost, true)).isInstanceOf(Answer.Confirmed.class);
    assertThat(ticker.latest(TickerRef.Requests.ticks(key))).isOne();
  }

  private void useAnActorOfTheNearRegion() {
    key = "near";
    lost = tick(true);
    ticker.call(ticker.client, TickerRef.Requests.publish(key, 1));
    world.runForMs(2000);
    SimLinks.Cut partition = part();
    assertThat(overHttp(TickerRef.Requests.publish(key, 2), true))
        .isInstanceOf(Answer.Confirmed.class);
    ticker.cluster.links().remove(partition);
    world.runForMs(2000);
  }

  private Request tick(boolean keyed) {
    Request tick = TickerRef.Requests.tick(key, ++lastNumber, new byte[0]);
    return keyed ? tick.withIdempotencyKey("tick-" + lastNumber) : tick;
  }

  private void loseWithItsRegion() {
    SimLinks.Cut stall = ticker.cutOff(ticker.near.store().process());
    world.runForMs(5000);
    assertThat(overHttp(lost, false)).isInstanceOf(Answer.Tentative.class);
    world.runForMs(500);
    ticker.near.nodes().forEach(SimNode::crash);
    ticker.near.nodes().forEach(SimNode::start);
    ticker.cluster.links().remove(stall);
  }

  private SimLinks.Cut part() {
    return ticker.cut((from, to) -> !from.region().equals(to.region()));
  }

  private Answer overHttp(Request update, boolean awaitVerdict) {
    List<Answer> answers = new ArrayList<>();
    ticker.client.caller().callOnce(update, awaitVerdict, answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), 2000)).isTrue();
    return answers.getFirst();
  }
}
