package dev.tern.testkit.copies;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A call may wait for several things in turn, and must still be served before it times out. */
final class WaitsTest {
  private static final String COLD = "cold";

  private final TickerCluster ticker = new TickerCluster(1, 1);
  private final World world = ticker.world;
  private final List<Answer> answers = new ArrayList<>();
  private SimLinks.Cut farStoreAway;

  @BeforeEach
  void theSequencerOfAColdCopyIsWithinReachAndDoesNotAnswer() {
    ticker.call(ticker.farClient, TickerRef.Requests.publish(COLD, 7));
    world.runForMs(10_000);
    farStoreAway = ticker.cutOff(ticker.farClient.region().store().process());
  }

  @Test
  void aWaitForAVerdictCanBeEndedEarly() {
    ticker.cut((from, to) -> !from.region().equals(to.region()));
    List<Answer> older = new ArrayList<>();
    List<Answer> newer = new ArrayList<>();
    ticker.client.caller().callOnce(ticker.tick(false), true, older::add);
    world.runForMs(200);
    ticker.client.caller().stopAwaitingVerdicts(Long.MAX_VALUE);
    ticker.client.caller().callOnce(ticker.tick(false), true, newer::add);
    world.runForMs(200);
    ticker.client.caller().stopAwaitingVerdicts(Long.MIN_VALUE);

    assertThat(older).hasExactlyElementsOfTypes(Answer.Tentative.class);
    assertThat(newer).isEmpty();
  }

  @Test
  void forTheCopyToLoadAndThenForItsSequencer() {
    sendAndPause(TickerRef.Requests.publish(COLD, 8));

    assertThat(answers).hasExactlyElementsOfTypes(Answer.Tentative.class);
  }

  @Test
  void aFirstReadThatWaitsSoIsToldWhyItIsRefused() {
    sendAndPause(TickerRef.Requests.headline(COLD));

    assertThat(answers).singleElement().asString().contains("Refused", "from its sequencer");
  }

  private void sendAndPause(Request request) {
    long calls = ticker.cluster.count(HostStats.Event.CALL);
    send(request);
    assertThat(world.runUntil(() -> ticker.cluster.count(HostStats.Event.CALL) > calls, 100))
        .isTrue();
    // The call has its deadline, and the store's answer is on its way.
    ticker.near.nodes().getFirst().process().pause(600);
    world.runForMs(2600);
  }

  @Test
  void forTheSequencerAndThenForTheJournal() {
    send(TickerRef.Requests.publish(COLD, 8));
    world.runForMs(400);
    send(TickerRef.Requests.headline(COLD));
    world.runForMs(480);
    ticker.cutOff(ticker.near.store().process());
    world.runForMs(2000);

    assertThat(answers).hasExactlyElementsOfTypes(Answer.Tentative.class, Answer.Tentative.class);
  }

  /** An outage in the shard's past puts the first push in doubt, so the later call asks again. */
  @Test
  void forTheFirstPushToBeSavedAndThenForALaterCallsWait() {
    ticker.cluster.links().remove(farStoreAway);
    SimLinks.Cut outage = ticker.cut((from, to) -> !from.region().equals(to.region()));
    world.runForMs(3000);
    ticker.cluster.links().remove(outage);
    world.runForMs(5000);
    ticker.near.store().slowDown(5000);
    ticker.client.caller().callOnce(ticker.tick(false), false, _ -> {});
    world.runForMs(1200);

    send(TickerRef.Requests.headline(COLD));
    world.runForMs(850);
    send(TickerRef.Requests.headline(COLD));
    world.runForMs(2000);

    assertThat(answers).hasOnlyElementsOfType(Answer.Confirmed.class).hasSize(2);
    answers.forEach(it -> assertThat(TickerCluster.valueOf(it)).isEqualTo(7));
  }

  private void send(Request request) {
    ticker.client.caller().callOnce(request, false, answers::add);
  }
}
