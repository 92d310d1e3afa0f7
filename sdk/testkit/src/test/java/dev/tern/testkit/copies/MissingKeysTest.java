package dev.tern.testkit.copies;

import static dev.tern.testkit.copies.TickerCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.CallDates;
import dev.tern.core.call.CallMessage;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.cluster.DateLeaps;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A copy's prefix has an update whose key the copy was not sent, or no longer holds. */
final class MissingKeysTest {
  private static final int MORE_THAN_A_PUSH_TAKES = 70_000;

  @ParameterizedTest
  @ValueSource(ints = {1203, 1500, 3000})
  void aLateRepeatThatBearsItsDateIsNotShownTwice(int ageS) {
    TickerCluster ticker = new TickerCluster(1, 1);
    Request dated = ticker.tick(true);
    long lastDateMs = ticker.client.dateMs() + DateLeaps.KEY_LASTS_MS;
    send(ticker, ticker.farClient, dated);
    ticker.world.runForMs(1000L * ageS);
    assertThat(ticks(ticker)).isOne();
    part(ticker);

    Answer answer = send(ticker, ticker.client, dated.withBornMs(lastDateMs));

    assertThat(answer).matches(it -> ageS < 1260 ? notRun(it) : it.equals(CallDates.TOO_OLD));
    assertThat(ticks(ticker)).isOne();
  }

  /** The near store is too slow to journal the repeat, so only the keys can end the doubt. */
  @Test
  void aViewThatHasTheRepeatMovesOnOnceTheyHaveCome() {
    TickerCluster ticker = new TickerCluster(1, 3);
    SimLinks.Cut partition = part(ticker);
    Request first = ticker.tick(true);
    confirmManyAbroad(ticker, first);
    ticker.cutOff(ticker.near.store().process());
    assertThat(send(ticker, ticker.client, first)).isInstanceOf(Answer.Tentative.class);
    ticker.cluster.links().narrowTo(500);
    ticker.cluster.links().remove(partition);

    List<Long> shown = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      shown.add(ticks(ticker));
      ticker.world.runForMs(100);
    }

    long all = MORE_THAN_A_PUSH_TAKES;
    assertThat(shown).isSorted().containsOnly(1L, all);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 5000})
  void aCopyThatIsLoadedAnewMeanwhileServesItsOldView(int crashAfterMs) {
    assertOldViewOutlivesACrash(0, crashAfterMs);
  }

  @Test
  @ExpectedToFail("X11704")
  void andSoDoesOneWhoseStoreWasSlow() {
    assertOldViewOutlivesACrash(1500, 3000);
  }

  /** The link fails again between the state and its keys. */
  private static void assertOldViewOutlivesACrash(int syncMs, int crashAfterMs) {
    TickerCluster ticker = new TickerCluster(1, 1);
    SimLinks.Cut partition = part(ticker);
    Request first = ticker.tick(true);
    confirmManyAbroad(ticker, first);
    if (syncMs > 0) {
      ticker.near.store().slowDown(syncMs);
      send(ticker, ticker.client, ticker.tick(true));
      ticker.world.runForMs(5000);
    }
    ticker.cluster.links().remove(partition);
    while (ticker.cluster.count(HostStats.Event.KEY_GAP) == 0) {
      ticker.client.caller().callOnce(ticker.tick(true), false, _ -> {});
      ticker.world.runForMs(10);
    }
    partition = part(ticker);
    ticker.world.runForMs(10);
    long shown = ticks(ticker);
    ticker.world.runForMs(crashAfterMs);
    ticker.near.nodes().forEach(SimNode::crash);
    ticker.near.nodes().forEach(SimNode::start);
    ticker.world.runForMs(15_000);

    assertThat(send(ticker, ticker.client, TickerRef.Requests.ticks(KEY)))
        .isInstanceOf(Answer.Tentative.class);
    assertThat(ticks(ticker)).isEqualTo(shown).isLessThan(MORE_THAN_A_PUSH_TAKES);
    assertThat(send(ticker, ticker.client, ticker.tick(false)))
        .isInstanceOf(Answer.Tentative.class);
    assertThat(send(ticker, ticker.client, first)).isInstanceOf(Answer.Tentative.class);

    ticker.cluster.links().remove(partition);
    ticker.world.runForMs(10_000);
    assertThat(ticks(ticker)).isEqualTo(MORE_THAN_A_PUSH_TAKES + shown + 1);
  }

  private static void confirmManyAbroad(TickerCluster ticker, Request first) {
    ticker.world.runForMs(3000);
    send(ticker, ticker.farClient, first);
    for (int i = 1; i < MORE_THAN_A_PUSH_TAKES; i++) {
      ticker.farClient.caller().callOnce(ticker.tick(true), false, _ -> {});
      ticker.world.runForMs(i % 200 == 0 ? 10 : 0);
    }
    ticker.world.runForMs(4000);
  }

  @Test
  void afterALongPartitionTheCopyFetchesThemAll() {
    TickerCluster ticker = new TickerCluster(1, 1);
    SimLinks.Cut partition = part(ticker);
    Request first = ticker.tick(true);
    confirmManyAbroad(ticker, first);
    ticker.cluster.links().remove(partition);
    ticker.world.runForMs(5000);
    assertThat(ticker.cluster.count(HostStats.Event.KEY_GAP)).isPositive();
    part(ticker);

    assertThat(send(ticker, ticker.client, first)).matches(MissingKeysTest::notRun);
    assertThat(send(ticker, ticker.client, ticker.tick(true))).isInstanceOf(Answer.Tentative.class);

    assertThat(ticks(ticker)).isEqualTo(MORE_THAN_A_PUSH_TAKES + 1);
  }

  @Test
  void aKeyThatHadNoRoomIsRefusedInACutAndOtherwiseFetched() {
    TickerCluster ticker = new TickerCluster(1, 1);
    SimClient small =
        ticker
            .cluster
            .start(new RegionShape("small", 1, 1, 1, 1 << 19))
            .connect(CallerSettings.defaults());
    ticker.world.runForMs(15_000);
    send(ticker, small, TickerRef.Requests.ticks(KEY));
    Request first = ticker.tick(true);
    send(ticker, ticker.farClient, first);
    ticker.storeKeys(3000);
    SimLinks.Cut partition = part(ticker);

    assertThat(send(ticker, small, first)).isInstanceOf(Answer.Refused.class);
    assertThat(send(ticker, small, ticker.tick(true))).isInstanceOf(Answer.Tentative.class);

    ticker.cluster.links().remove(partition);
    ticker.world.runForMs(5000);
    assertThat(send(ticker, small, first)).matches(MissingKeysTest::notRun);
    assertThat(TickerCluster.valueOf(send(ticker, small, TickerRef.Requests.ticks(KEY))))
        .isEqualTo(3002);
  }

  /** The neighbours pass the state on, and its keys die with the host. */
  @Test
  void aSuccessorThatGoesOnFromAnUnsavedStateRefusesKeysUntilItHasHeard() {
    TickerCluster ticker = new TickerCluster(1, 3);
    SimLinks.Cut stall = ticker.cutOff(ticker.near.store().process());
    ticker.world.runForMs(5000);
    Request keyed = ticker.tick(true);
    send(ticker, ticker.farClient, keyed);
    ticker.world.runForMs(3000);
    assertThat(ticks(ticker)).isOne();
    SimLinks.Cut partition = part(ticker);
    ticker.owner().crash();
    ticker.cluster.links().remove(stall);
    ticker.world.runForMs(15_000);

    assertThat(send(ticker, ticker.client, keyed)).isInstanceOf(Answer.Refused.class);
    assertThat(send(ticker, ticker.client, ticker.tick(false)))
        .isInstanceOf(Answer.Tentative.class);
    assertThat(ticks(ticker)).isEqualTo(2);

    ticker.cluster.links().remove(partition);
    ticker.world.runForMs(5000);
    assertThat(send(ticker, ticker.client, keyed)).matches(MissingKeysTest::notRun);
  }

  @Test
  void aFirstAttemptThatFollowsItsRetryToANewOwnerIsARepeat() {
    TickerCluster ticker = new TickerCluster(1, 1);
    World world = ticker.world;
    ticker.storeKeys(20_000);
    Request tick = ticker.tick(false);
    // Its outcome is among the last that a new owner reads.
    CallId id = CallId.namedOrRandom(null, new Random(1)).withClient(-1);
    CallMessage.Call firstAttempt = attemptAt(tick, id, ticker.client.dateMs());
    ticker.client.caller().callOnce(tick, id, true, _ -> {});
    world.runForMs(2000);
    part(ticker);
    ticker.near.nodes().forEach(SimNode::crash);
    ticker.near.store().slowDown(100);
    ticker.near.nodes().forEach(SimNode::start);

    for (int i = 0; i < 500; i++) {
      ticker.client.deliver(firstAttempt);
      world.runForMs(20);
    }

    assertThat(ticks(ticker)).isEqualTo(20_001);
  }

  private static CallMessage.Call attemptAt(Request update, CallId id, long bornMs) {
    return new CallMessage.Call(
        0,
        ActorId.of(TickerType.INSTANCE.id(), KEY),
        update.method().id(),
        id,
        0,
        View.TENTATIVE,
        Request.ANY_VERSION,
        false,
        update.arguments(),
        null,
        0,
        null,
        false,
        0,
        "",
        bornMs,
        0,
        null);
  }

  private static boolean notRun(Answer answer) {
    return answer instanceof Answer.Tentative it && it.result() == null;
  }

  private static Answer send(TickerCluster ticker, SimClient client, Request request) {
    List<Answer> answers = new ArrayList<>();
    client.caller().callOnce(request, false, answers::add);
    assertThat(ticker.world.runUntil(() -> !answers.isEmpty(), 3000)).isTrue();
    return answers.getFirst();
  }

  private static long ticks(TickerCluster ticker) {
    return TickerCluster.valueOf(send(ticker, ticker.client, TickerRef.Requests.ticks(KEY)));
  }

  private static SimLinks.Cut part(TickerCluster ticker) {
    return ticker.cut((from, to) -> !from.region().equals(to.region()));
  }
}
