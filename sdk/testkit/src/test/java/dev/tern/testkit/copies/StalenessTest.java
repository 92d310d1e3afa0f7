package dev.tern.testkit.copies;

import static dev.tern.testkit.copies.TickerCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sequencer's host answers heartbeats, and yet may not be sending what it has confirmed. */
final class StalenessTest {
  private final TickerCluster ticker = new TickerCluster(1, 1);
  private final World world = ticker.world;
  private final SimRegion far = ticker.farClient.region();
  private final SimNode sequencer = far.nodes().getFirst();
  private final NavigableMap<Long, Long> confirmedAtMs = new TreeMap<>();

  @ParameterizedTest
  @ValueSource(ints = {30, 31, 33})
  void newsThatWaitsForAnIdleCopyLeavesThoughTheStoreStalls(int updates) {
    publish(updates);
    ticker.cutOff(far.store().process());
    world.runForMs(1000);

    assertThat(read().version()).isEqualTo(confirmedAtMs.lastKey());
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 31, 33})
  void aCopySaysHowLongItHasLackedWhatAStoppingHostConfirmed(int updates) {
    publish(updates);
    sequencer.stop();

    readTruthfullyForMs(12_000);
  }

  @Test
  void andWhatItsSuccessorCannotLoad() {
    publishUnheard();
    sequencer.crash();
    sequencer.start();
    assertThat(world.runUntil(() -> sequencer.status().region() != 0, 1000)).isTrue();
    SimLinks.Cut stall = ticker.cutOff(far.store().process());
    readTruthfullyForMs(12_000);
    ticker.cluster.links().remove(stall);
    readTruthfullyForMs(12_000);

    assertThat(read().staleMs()).isZero();
  }

  @Test
  void andWhatCannotBeSentAgainWithoutTheStore() {
    publishUnheard();
    SimLinks.Cut stall = ticker.cutOff(far.store().process());
    readTruthfullyForMs(12_000);
    ticker.cluster.links().remove(stall);
    readTruthfullyForMs(6000);

    assertThat(read().staleMs()).isZero();
  }

  @Test
  void aSuccessorSaysHowStaleItsCopyIsThoughTheEarlierHostsClockWasWrong() {
    TickerCluster three = new TickerCluster(1, 3);
    SimNode first = three.owner();
    first.process().stepWallClock(300_000);
    three.world.runForMs(10_000);
    three.call(three.client, three.tick(true));
    three.world.runForMs(3000);
    three.cut((from, to) -> !from.region().equals(to.region()));
    three.call(three.farClient, TickerRef.Requests.publish(KEY, 1));
    first.crash();
    three.world.runForMs(20_000);

    Answer view = three.call(three.client, TickerRef.Requests.headline(KEY)).getFirst();
    assertThat(((Answer.Confirmed) view).staleMs()).isBetween(20_000L, 60_000L);
  }

  @Test
  void aQuietCopyHasASlowStoreWriteNothingOnItsAccount() {
    ActorId actor = ActorId.of(TickerType.INSTANCE.id(), KEY);
    byte[] key = StoreKeys.image(StoreKeys.Role.HOME, actor);
    byte[] before = far.store().peek(actor.shard(), key).orElseThrow();
    far.store().slowDown(2500);
    for (int i = 0; i < 100; i++) {
      if (i % 20 == 0) {
        ticker.farClient.caller().call(TickerRef.Requests.publish("other", i), _ -> {});
      }
      assertThat(read().staleMs()).isLessThan(20_000);
      world.runForMs(300);
    }
    far.store().slowDown(-2500);
    readTruthfullyForMs(10_000);

    assertThat(read().staleMs()).isZero();
    assertThat(far.store().peek(actor.shard(), key).orElseThrow()).isEqualTo(before);
  }

  private void publishUnheard() {
    ticker.cluster.links().loseBehindCuts();
    SimLinks.Cut cut = ticker.cut((from, to) -> !from.region().equals(to.region()));
    publish(1);
    world.runForMs(80);
    ticker.cluster.links().remove(cut);
  }

  private void publish(int updates) {
    ticker.cluster.links().delayByMs(40);
    for (int i = 1; i <= updates; i++) {
      ticker.farClient.caller().call(TickerRef.Requests.publish(KEY, i), this::note);
      world.runForMs(20);
    }
    assertThat(confirmedAtMs).hasSize(updates);
  }

  private void note(Answer answer) {
    if (answer instanceof Answer.Confirmed it) {
      confirmedAtMs.put(it.version(), world.millis());
    }
  }

  private void readTruthfullyForMs(long ms) {
    for (long endMs = world.millis() + ms; world.millis() < endMs; world.runForMs(100)) {
      long askedAtMs = world.millis();
      Answer.Confirmed view = read();
      long lackedMs = askedAtMs - confirmedAtMs.getOrDefault(view.version() + 1, askedAtMs);
      if (view.staleMs() > 0 || lackedMs > 3000) {
        assertThat(view.staleMs()).isGreaterThanOrEqualTo(lackedMs);
      }
    }
  }

  private Answer.Confirmed read() {
    return (Answer.Confirmed)
        ticker.call(ticker.client, TickerRef.Requests.headline(KEY)).getFirst();
  }
}
