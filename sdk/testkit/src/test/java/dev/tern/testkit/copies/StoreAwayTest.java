package dev.tern.testkit.copies;

import static dev.tern.testkit.copies.TickerCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Topology;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Promises 3 and 5 in a region whose own store is away. Its links to the others are healthy. */
final class StoreAwayTest {
  private static final int ACTORS = 40_000;

  private final TickerCluster ticker = new TickerCluster(1, 3);
  private final World world = ticker.world;

  @Test
  void anActorThatTheRegionHasNotUsedIsServed() {
    ticker.call(ticker.farClient, TickerRef.Requests.publish("other", 7));
    world.runForMs(2000);
    storeGoesAway();

    assertThat(firstAnswerTo(TickerRef.Requests.headline("other")))
        .isNotInstanceOf(Answer.Refused.class);
    assertThat(firstAnswerTo(TickerRef.Requests.publish("other", 8)))
        .isInstanceOf(Answer.Tentative.class);
  }

  /** The copy was idle, so its journal is empty, and the shard's owner knows that. */
  @Test
  void aCopyThatWasEvictedIsServed() {
    ticker.call(ticker.client, ticker.tick(false));
    world.runForMs(33 * 60_000);
    storeGoesAway();

    assertThat(firstAnswerTo(ticker.tick(false))).isInstanceOf(Answer.Tentative.class);
  }

  /** As over HTTP with no Idempotency-Key. The id was drawn for this call, so it is no repeat. */
  @Test
  void anUpdateWithoutAKeyIsServedBeforeANewOwnerHasReadTheKeys() {
    ticker.storeKeys(200_000);
    long loads = ticker.cluster.count(HostStats.Event.ACTOR_LOADED);
    owner().crash();
    ticker.call(ticker.client, TickerRef.Requests.ticks(KEY));
    assertThat(ticker.cluster.count(HostStats.Event.ACTOR_LOADED)).isGreaterThan(loads);
    ticker.cutOff(ticker.near.store().process());
    world.runForMs(3000);
    assertThat(firstAnswerTo(TickerRef.Requests.ticks(KEY))).isInstanceOf(Answer.Confirmed.class);

    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      ticker.client.caller().callOnce(ticker.tick(false), false, answers::add);
      world.runForMs(10);
    }
    world.runForMs(2000);

    assertThat(answers.stream().filter(Answer.Tentative.class::isInstance).count()).isEqualTo(100);
  }

  /** Each read is a call of its own, as over HTTP. To say that it is stale would do. */
  @Test
  void aSuccessorDoesNotShowAnOlderPrefixAsCurrent() {
    SimLinks.Cut stall = storeGoesAway();
    ticker.call(ticker.farClient, TickerRef.Requests.publish(KEY, 30));
    world.runForMs(8000);
    assertThat(TickerCluster.valueOf(read())).isEqualTo(30);
    owner().crash();
    ticker.cluster.links().remove(stall);

    assertThat(msOfFreshLookingViewsBelow(30)).as("ms for which it was shown").isZero();
  }

  @Test
  void aSuccessorServesACopyThatMissedNothingWithoutAskingItsSequencer() {
    assertASuccessorAnswersAtOnce();
  }

  private void assertASuccessorAnswersAtOnce() {
    owner().crash();
    world.runForMs(5000);
    long beganMs = world.millis();

    Answer view = ticker.call(ticker.client, TickerRef.Requests.headline(KEY)).getFirst();

    assertThat(world.millis() - beganMs).isLessThan(20);
    assertThat(view)
        .isInstanceOfSatisfying(Answer.Confirmed.class, it -> assertThat(it.staleMs()).isZero());
  }

  /** A third region is cut off, so the sequencer owes it a push, and owes this copy none. */
  @Test
  void norDoesItAskBecauseAnotherRegionsCopyMissedSomething() {
    SimClient third =
        ticker
            .cluster
            .start(new RegionShape("third", 1, 1, 1, 1 << 30))
            .connect(CallerSettings.defaults());
    world.runForMs(10_000);
    ticker.call(third, TickerRef.Requests.headline(KEY));
    world.runForMs(2000);
    ticker.cut((from, to) -> from.region().equals("far") && to.region().equals("third"));
    ticker.call(ticker.farClient, TickerRef.Requests.publish(KEY, 30));
    world.runForMs(2000);
    owner().crash();
    world.runForMs(5000);
    long beganMs = world.millis();

    assertThat(TickerCluster.valueOf(firstAnswerTo(TickerRef.Requests.headline(KEY))))
        .isEqualTo(30);
    assertThat(world.millis() - beganMs).isLessThan(20);
  }

  /** The third region has never had this actor, and is cut off from the copy's region. */
  @Test
  @ExpectedToFail("L62")
  void norBecauseARegionHasYetToAnswerItsShard() {
    ticker.cluster.start(new RegionShape("third", 1, 1, 1, 1 << 30));
    world.runForMs(10_000);
    ticker.cut((from, to) -> from.region().equals("third") != to.region().equals("third"));

    assertASuccessorAnswersAtOnce();
  }

  /** The store is well here. A copy that has been cut off says so only until the link is back. */
  @Test
  void copiesDoNotClaimToBeCurrentBeforeTheyHaveCaughtUp() {
    publishToAll(ticker.farClient, 1);
    publishToAll(ticker.client, 1);
    SimLinks.Cut partition = ticker.cut((from, to) -> !from.region().equals(to.region()));
    world.runForMs(2000);
    publishToAll(ticker.farClient, 2);
    world.runForMs(30_000);
    ticker.cluster.links().remove(partition);

    long healedMs = world.millis();
    long[] lastMs = {0};
    for (; world.millis() < healedMs + 10_000; world.runForMs(100)) {
      for (int i = 0; i < ACTORS; i += 200) {
        ticker
            .client
            .caller()
            .callOnce(
                TickerRef.Requests.headline("t" + i),
                false,
                view ->
                    lastMs[0] = looksFreshBelow(view, 2) ? world.millis() - healedMs : lastMs[0]);
      }
    }

    assertThat(lastMs[0]).as("ms after healing at which an old view last looked current").isZero();
  }

  /** So many updates wait that the tentative view is rebased in the background. */
  @Test
  void aTentativeViewSaysHowStaleItIsUntilItHasCaughtUpAfterACut() {
    SimLinks.Cut partition = ticker.cut((from, to) -> !from.region().equals(to.region()));
    ticker.call(ticker.farClient, TickerRef.Requests.publish(KEY, 30));
    for (int i = 0; i < 1000; i++) {
      ticker.submit(ticker.tick(false));
      world.runForMs(i % 50 == 0 ? 500 : 0);
    }
    ticker.cluster.links().remove(partition);

    for (Answer view = read(); TickerCluster.valueOf(view) < 30; view = read()) {
      assertThat(((Answer.Tentative) view).staleMs()).isBetween(9500L, 20_000L);
    }
    world.runForMs(10_000);
    assertThat(((Answer.Confirmed) read()).staleMs()).isZero();
  }

  @Test
  void aCopyThatCouldNotBeLoadedForAPushDoesNotClaimToBeCurrent() {
    world.runForMs(33 * 60_000);
    SimLinks.Cut stall = storeGoesAway();
    ticker.call(ticker.farClient, TickerRef.Requests.publish(KEY, 30));
    world.runForMs(9000);
    ticker.cluster.links().remove(stall);

    assertThat(msOfFreshLookingViewsBelow(30)).as("ms for which it was shown").isZero();
  }

  @Test
  void aFailoverInsideAPartitionDoesNotStartTheCountOfStalenessAgain() {
    ticker.cut((from, to) -> !from.region().equals(to.region()));
    ticker.call(ticker.farClient, TickerRef.Requests.publish(KEY, 30));
    world.runForMs(10_000);
    SimNode owner = owner();
    owner.crash();
    owner.start();
    world.runForMs(20_000);
    owner().crash();
    world.runForMs(5000);

    assertThat(((Answer.Confirmed) read()).staleMs()).isBetween(35_000L, 42_000L);
  }

  @Test
  void aCopyThatWasCutOffIsNotCurrentForHearingThatItsSequencerHasMoved() {
    ticker.cluster.start(new RegionShape("third", 1, 1, 1, 1 << 30));
    world.runForMs(10_000);
    SimLinks.Cut partition =
        ticker.cut((from, to) -> from.region().equals("far") && to.region().equals("near"));
    ticker.call(ticker.farClient, TickerRef.Requests.publish(KEY, 30));
    world.runForMs(3000);
    ticker.farClient.region().nodes().getFirst().requestLeave("near");
    world.runUntil(() -> ticker.farClient.region().is(Topology.Standing.LEAVING), 5000);
    ticker.near.store().slowDown(400);
    world.runForMs(2000);
    ticker.cluster.links().remove(partition);

    assertThat(msOfFreshLookingViewsBelow(30)).as("ms for which it was shown").isZero();
  }

  private void publishToAll(SimClient client, long headline) {
    for (int i = 0; i < ACTORS; i++) {
      client.caller().call(TickerRef.Requests.publish("t" + i, headline), _ -> {});
      if (i % 100 == 0) {
        world.runForMs(10);
      }
    }
    world.runForMs(3000);
  }

  private static boolean looksFreshBelow(Answer view, long headline) {
    return view instanceof Answer.Confirmed it
        && it.staleMs() == 0
        && TickerCluster.valueOf(it) < headline;
  }

  private long msOfFreshLookingViewsBelow(long headline) {
    long shownMs = 0;
    for (long endMs = world.millis() + 10_000; world.millis() < endMs; world.runForMs(10)) {
      shownMs += looksFreshBelow(read(), headline) ? 10 : 0;
    }
    return shownMs;
  }

  private Answer read() {
    List<Answer> answers = new ArrayList<>();
    ticker.client.caller().callOnce(TickerRef.Requests.headline(KEY), false, answers::add);
    world.runUntil(() -> !answers.isEmpty(), 2000);
    return answers.getFirst();
  }

  private Answer firstAnswerTo(Request request) {
    return ticker.call(ticker.client, request).getFirst();
  }

  private SimLinks.Cut storeGoesAway() {
    SimLinks.Cut stall = ticker.cutOff(ticker.near.store().process());
    world.runForMs(5000);
    return stall;
  }

  private SimNode owner() {
    String name = ticker.ownerOf(ActorId.of(TickerType.INSTANCE.id(), KEY));
    return ticker.near.nodes().stream()
        .filter(it -> it.name().equals(name))
        .findAny()
        .orElseThrow();
  }
}
