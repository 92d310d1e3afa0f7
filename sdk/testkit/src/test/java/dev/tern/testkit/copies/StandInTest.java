package dev.tern.testkit.copies;

import static dev.tern.testkit.copies.TickerCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.caller.UpdateStream;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimStore;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A copy has been evicted, and then its region's store goes away. */
final class StandInTest {
  private final TickerCluster ticker = new TickerCluster(1, 3);
  private final World world = ticker.world;

  @BeforeEach
  void theCopyIsOnlyInTheStore() {
    ticker.call(ticker.client, TickerRef.Requests.publish(KEY, 7));
    world.runForMs(33 * 60_000);
  }

  @Test
  void aCallIsServedThoughItIsTheFirstToFindTheStoreAway() {
    ticker.cutOff(ticker.near.store().process());

    assertThat(TickerCluster.valueOf(read(TickerRef.Requests.headline(KEY)))).isEqualTo(7);
  }

  @Test
  void updatesAreShownAtOnceAndConfirmedInOrderWhenTheStoreIsBack() {
    SimLinks.Cut stall = storeGoesAway();
    List<List<Answer>> calls = new ArrayList<>();
    for (int i = 1; i <= 200; i++) {
      calls.add(ticker.call(ticker.client, ticker.tick(i % 3 == 0)));
      assertThat(TickerCluster.valueOf(read(TickerRef.Requests.ticks(KEY)))).isEqualTo(i);
    }
    ticker.cluster.links().remove(stall);
    for (int i = 0; i < 100; i++) {
      assertThat(TickerCluster.valueOf(read(TickerRef.Requests.ticks(KEY)))).isEqualTo(200);
      world.runForMs(50);
    }

    assertThat(calls)
        .allSatisfy(
            it ->
                assertThat(it)
                    .hasExactlyElementsOfTypes(Answer.Tentative.class, Answer.Confirmed.class));
    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY))).isEqualTo(200);
    assertThat(ticker.latest(TickerRef.Requests.late(KEY))).isZero();
  }

  @Test
  void aKeyThatIsRepeatedIsShownAndAppliedOnce() {
    SimLinks.Cut stall = storeGoesAway();
    Request keyed = ticker.tick(true);
    ticker.call(ticker.client, keyed);
    ticker.call(ticker.client, keyed);
    assertThat(TickerCluster.valueOf(read(TickerRef.Requests.ticks(KEY)))).isOne();
    ticker.cluster.links().remove(stall);
    world.runForMs(5000);

    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY))).isOne();
  }

  /** Only the stored copy knows that the client's later update was accepted. */
  @Test
  void aKeyThatWasOvertakenIsNotShownBehindTheLaterUpdate() {
    Request earlier = ticker.tick(true);
    UpdateStream socket = ticker.client.caller().newStream();
    socket.reserve(earlier);
    ticker.client.caller().call(ticker.tick(true), socket, _ -> {});
    world.runForMs(3000);
    ticker.near.nodes().forEach(SimNode::crash);
    ticker.near.nodes().forEach(SimNode::start);
    world.runForMs(15_000);
    SimLinks.Cut stall = storeGoesAway();

    ticker.client.caller().call(earlier, socket, _ -> {});
    world.runForMs(2000);
    assertThat(TickerCluster.valueOf(read(TickerRef.Requests.late(KEY)))).isZero();
    assertThat(ticker.call(ticker.client, ticker.tick(true)).getFirst())
        .as("an update of another client")
        .isInstanceOf(Answer.Tentative.class);

    ticker.cluster.links().remove(stall);
    world.runForMs(5000);
    List<Answer> answers = new ArrayList<>();
    ticker.client.caller().call(earlier, socket, answers::add);
    world.runForMs(2000);
    assertThat(answers).last().isInstanceOf(Answer.Rejected.class);
  }

  @Test
  void norIsItIfAnEarlierReleaseWroteTheMark() {
    Request earlier = ticker.tick(true);
    UpdateStream socket = ticker.client.caller().newStream();
    socket.reserve(earlier);
    ticker.client.caller().call(ticker.tick(true), socket, _ -> {});
    world.runForMs(3000);
    upgradeFromDiskFormatFour();
    // The first owner after the upgrade writes, so the next finds the present format.
    ticker.call(ticker.client, ticker.tick(true));
    world.runForMs(3000);
    restartRegion();
    storeGoesAway();

    ticker.client.caller().call(earlier, socket, _ -> {});
    world.runForMs(2000);
    assertThat(TickerCluster.valueOf(read(TickerRef.Requests.late(KEY)))).isZero();
  }

  @Test
  void onceSuchMarksHaveExpiredANewOwnerServesClientsAgain() {
    upgradeFromDiskFormatFour();
    world.runForMs(21 * 60_000);
    ticker.call(ticker.client, TickerRef.Requests.headline(KEY));
    world.runForMs(2000);
    restartRegion();
    storeGoesAway();

    assertThat(ticker.call(ticker.near.connect(CallerSettings.defaults()), ticker.tick(true)))
        .hasExactlyElementsOfTypes(Answer.Tentative.class);
  }

  /** Its mark has a note still, but nothing that the shard has taken from it is as new. */
  @Test
  void aClientThatHasLatelyUpdatedTheActorIsServedUnlessItWasOvertaken() {
    Request earlier = ticker.tick(true);
    UpdateStream socket = ticker.client.caller().newStream();
    socket.reserve(earlier);
    ticker.client.caller().call(ticker.tick(true), socket, _ -> {});
    ticker.call(ticker.client, ticker.tick(true));
    world.runForMs(5000);
    ticker.near.nodes().forEach(SimNode::evictIdle);
    storeGoesAway();

    assertThat(ticker.call(ticker.client, ticker.tick(true)).getFirst())
        .isInstanceOf(Answer.Tentative.class);
    ticker.client.caller().call(earlier, socket, _ -> {});
    world.runForMs(2000);
    assertThat(TickerCluster.valueOf(read(TickerRef.Requests.late(KEY)))).isZero();
  }

  /** The new owner knows that the client has a mark, and not how high it is. */
  @Test
  @ExpectedToFail("M74")
  void soItIsAfterTheShardHasMoved() {
    ticker.call(ticker.client, ticker.tick(true));
    world.runForMs(3000);
    ticker.near.nodes().forEach(SimNode::crash);
    ticker.near.nodes().forEach(SimNode::start);
    world.runForMs(15_000);
    storeGoesAway();

    assertThat(ticker.call(ticker.client, ticker.tick(true)).getFirst())
        .isInstanceOf(Answer.Tentative.class);
  }

  @Test
  void newsFromAbroadIsShownAndNotTakenBackByTheStoredCopy() {
    SimLinks.Cut stall = storeGoesAway();
    Request confirmed = TickerRef.Requests.headline(KEY).withView(View.CONFIRMED);
    read(confirmed);
    ticker.call(ticker.farClient, TickerRef.Requests.publish(KEY, 8));
    world.runForMs(1500);
    assertThat(TickerCluster.valueOf(read(confirmed))).isEqualTo(8);

    ticker.cut((from, to) -> !from.region().equals(to.region()));
    world.runForMs(3000);
    assertThat(((Answer.Confirmed) read(confirmed)).staleMs()).isBetween(3000L, 4000L);
    ticker.cluster.links().remove(stall);
    world.runForMs(5000);
    assertThat(TickerCluster.valueOf(read(confirmed))).isEqualTo(8);
  }

  /** A connection delivers what a cut has held up. */
  @Test
  void aStateThatWasLongOnItsWayIsNotCalledCurrent() {
    storeGoesAway();
    Request confirmed = TickerRef.Requests.headline(KEY).withView(View.CONFIRMED);
    read(confirmed);
    for (long headline = 8; headline < 16; headline++) {
      SimLinks.Cut cut =
          ticker.cut((from, to) -> from.region().equals("far") && to.region().equals("near"));
      world.runForMs(2000);
      ticker.call(ticker.farClient, TickerRef.Requests.publish(KEY, headline));
      world.runForMs(4000);
      ticker.cluster.links().remove(cut);

      for (int i = 0; i < 200; i++, world.runForMs(20)) {
        Answer.Confirmed view = (Answer.Confirmed) read(confirmed);
        if (view.staleMs() == 0) {
          assertThat(TickerCluster.valueOf(view)).isEqualTo(headline);
        }
      }
      assertThat(((Answer.Confirmed) read(confirmed)).staleMs()).isZero();
    }
  }

  @Test
  void anUpdateThatDiesWithItsHostIsRejected() {
    SimLinks.Cut stall = storeGoesAway();
    List<Answer> answers = ticker.call(ticker.client, ticker.tick(false));
    ticker.near.nodes().forEach(SimNode::crash);
    ticker.near.nodes().forEach(SimNode::start);
    ticker.cluster.links().remove(stall);
    world.runForMs(10_000);

    assertThat(answers).hasExactlyElementsOfTypes(Answer.Tentative.class, Answer.Rejected.class);
  }

  /** The empty actor would take back what the region has shown. */
  @Test
  void itIsRefusedIfItsSequencerIsOutOfReachToo() {
    ticker.cut((from, to) -> !from.region().equals(to.region()));
    storeGoesAway();

    assertThat(read(TickerRef.Requests.headline(KEY))).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void soItIsAfterAFailover() {
    restartRegion();
    ticker.cut((from, to) -> !from.region().equals(to.region()));
    storeGoesAway();

    assertThat(read(TickerRef.Requests.headline(KEY))).isInstanceOf(Answer.Refused.class);
  }

  /** As on a disk of an earlier format. This shard dies before it has written its list. */
  @Test
  void andIfItsShardHadNoListOfCopies() {
    ticker.call(ticker.farClient, TickerRef.Requests.publish("early", 7));
    ticker.near.nodes().forEach(SimNode::crash);
    ticker.near.nodes().forEach(SimNode::start);
    assertThat(ticker.cluster.awaitReady(10_000)).isTrue();
    assertThat(TickerCluster.valueOf(read(TickerRef.Requests.headline("early")))).isEqualTo(7);
    restartRegion();
    ticker.cut((from, to) -> !from.region().equals(to.region()));
    storeGoesAway();

    assertThat(read(TickerRef.Requests.headline("early"))).isInstanceOf(Answer.Refused.class);
  }

  @Test
  void anActorThatNobodyHasUsedIsServed() {
    SimLinks.Cut stall = storeGoesAway();
    List<Answer> answers = ticker.call(ticker.client, TickerRef.Requests.publish("new", 1));
    assertThat(TickerCluster.valueOf(read(TickerRef.Requests.headline("new")))).isOne();
    ticker.cluster.links().remove(stall);
    world.runForMs(5000);

    assertThat(answers).hasExactlyElementsOfTypes(Answer.Tentative.class, Answer.Confirmed.class);
    assertThat(ticker.latest(TickerRef.Requests.headline("new"))).isOne();
  }

  @Test
  void soIsOneThatIsTheFirstToFindANewOwnersStoreAway() {
    restartRegion();
    ticker.cutOff(ticker.near.store().process());

    assertThat(((Answer.Confirmed) read(TickerRef.Requests.headline("new"))).staleMs())
        .isPositive();
  }

  /** The shard has no list of its copies, and has had no time to read them. */
  @Test
  @ExpectedToFail("M11")
  void andOneWhoseShardHasJustMoved() {
    ticker.near.nodes().forEach(SimNode::crash);
    ticker.near.nodes().forEach(SimNode::start);
    assertThat(ticker.cluster.awaitReady(10_000)).isTrue();
    world.runForMs(1000);
    storeGoesAway();

    assertThat(read(TickerRef.Requests.headline("new"))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void oneThatOnlyAnotherRegionHasUsedIsServedInACutAndCatchesUpAfterIt() {
    ticker.call(ticker.farClient, TickerRef.Requests.publish("other", 5));
    SimLinks.Cut partition = ticker.cut((from, to) -> !from.region().equals(to.region()));
    storeGoesAway();
    ticker.call(ticker.client, TickerRef.Requests.tick("other", 1, new byte[0]));
    assertThat(TickerCluster.valueOf(read(TickerRef.Requests.headline("other")))).isZero();
    ticker.cluster.links().remove(partition);
    world.runForMs(5000);

    assertThat(TickerCluster.valueOf(read(TickerRef.Requests.headline("other")))).isEqualTo(5);
    assertThat(TickerCluster.valueOf(read(TickerRef.Requests.ticks("other")))).isOne();
  }

  /** That format has no notes of marks, and what a shard stores of itself ends sooner. */
  private void upgradeFromDiskFormatFour() {
    ticker.near.nodes().forEach(SimNode::crash);
    ActorId actor = ActorId.of(TickerType.INSTANCE.id(), KEY);
    SimStore store = ticker.near.store();
    byte[] expired = new StoredOutcome(0, 0, new Answer.Confirmed(0, null)).toBytes();
    for (byte[] key : store.keys(actor.shard(), StoreKeys.memories(actor))) {
      if (!StoreKeys.callOfMemory(key).named()) {
        store.poke(actor.shard(), key, expired);
      }
    }
    byte[] metaKey = {'w'};
    byte[] meta = store.peek(actor.shard(), metaKey).orElseThrow();
    store.poke(actor.shard(), metaKey, partOfFormatFour(meta));
    ticker.near.nodes().forEach(SimNode::start);
    world.runForMs(15_000);
  }

  /** Seven numbers, the lulls, the restore's window, the backups, and what is written off. */
  private static byte[] partOfFormatFour(byte[] meta) {
    Input in = new Input(meta);
    skipNumbers(in, 7);
    skipNumbers(in, 2 * in.readCount() + 2);
    in.readList(Input::readLong);
    skipNumbers(in, 1);
    return Arrays.copyOf(meta, in.position());
  }

  private static void skipNumbers(Input in, int count) {
    for (int i = 0; i < count; i++) {
      in.readVarLong();
    }
  }

  private void restartRegion() {
    ticker.near.nodes().forEach(SimNode::crash);
    ticker.near.nodes().forEach(SimNode::start);
    world.runForMs(20_000);
  }

  /** As over HTTP, where no client remembers what it has seen. */
  private Answer read(Request query) {
    List<Answer> answers = new ArrayList<>();
    ticker.client.caller().callOnce(query, false, answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), 2000)).isTrue();
    return answers.getFirst();
  }

  private SimLinks.Cut storeGoesAway() {
    SimLinks.Cut stall = ticker.cutOff(ticker.near.store().process());
    world.runForMs(5000);
    return stall;
  }
}
