package dev.tern.testkit.copies;

import static dev.tern.testkit.copies.TickerCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.core.ActorId;
import dev.tern.core.sequencer.UpdateBatch;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy gathers a long backlog in a partition, and its host dies. */
final class ViewSnapshotTest {
  private static final ActorId ID = ActorId.of(TickerType.INSTANCE.id(), KEY);

  private final TickerCluster ticker = new TickerCluster(1, 3);
  private final World world = ticker.world;
  private final List<List<Answer>> calls = new ArrayList<>();
  private final SimLinks.Cut partition =
      ticker.cut((from, to) -> !from.region().equals(to.region()));

  @Test
  void theSuccessorRunsOnlyWhatFollowedTheStoredView() {
    queue(10_000);
    failOver();

    assertThat(viewedTicks()).isEqualTo(10_000);
    assertThat(ticker.cluster.count(HostStats.Event.VIEW_RESTORED)).isPositive();
    assertThat(ticker.cluster.count(HostStats.Event.SPILLED_BATCH_REBASED)).isZero();
  }

  @Test
  void everyUpdateIsConfirmedOnceThoughNoSuccessorReadItBeforeTheHeal() {
    queue(10_000);
    failOver();
    queue(6000);
    failOver();
    ticker.cluster.links().remove(partition);
    world.runForMs(30_000);

    assertThat(calls)
        .allSatisfy(
            it ->
                assertThat(it)
                    .hasExactlyElementsOfTypes(Answer.Tentative.class, Answer.Confirmed.class));
    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY))).isEqualTo(16_000);
    assertThat(ticker.latest(TickerRef.Requests.late(KEY))).isZero();
    assertThat(isStored()).isFalse();
  }

  @Test
  void aViewFromBeforeAVerdictIsNotShownAfterIt() {
    queue(10_000);
    assertThat(isStored()).isTrue();
    ticker.cluster.links().remove(partition);
    assertThat(world.runUntil(() -> calls.getFirst().size() == 2, 20_000)).isTrue();
    ticker.cut(partition);
    assertThat(isStored()).isFalse();
    queue(10);
    failOver();

    Answer view = ticker.call(ticker.client, TickerRef.Requests.ticks(KEY)).getFirst();
    assertThat(((Answer.Tentative) view).version()).isGreaterThan(1);
    assertThat(TickerCluster.valueOf(view)).isEqualTo(10_010);
  }

  /** The journal is spilled, so its view is stored all through the drain. */
  @ParameterizedTest
  @ValueSource(ints = {1, 12_000})
  void aFailoverInADrainStartsFromAViewThatHasEveryVerdictGiven(int verdicts) {
    queue(60_000);
    ticker.cluster.links().remove(partition);
    assertThat(world.runUntil(() -> calls.get(verdicts - 1).size() == 2, 20_000)).isTrue();
    ticker.cut(partition);
    failOver();

    assertThat(ticker.cluster.count(HostStats.Event.VIEW_RESTORED)).isPositive();
    assertThat(viewedTicks()).isEqualTo(60_000);
    ticker.cluster.links().remove(partition);
    world.runForMs(60_000);
    assertThat(calls).allMatch(it -> it.size() == 2 && it.getLast() instanceof Answer.Confirmed);
    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY))).isEqualTo(60_000);
    assertThat(isStored()).isFalse();
  }

  @Test
  void noVerdictOrViewInADrainIsAheadOfTheStoredView() {
    queue(60_000);
    ticker.cluster.links().remove(partition);
    ticker.near.store().slowDown(30);
    Set<Long> storedVersions = new HashSet<>();
    List<Answer> view = ticker.submit(TickerRef.Requests.ticks(KEY));
    long toldVersion = 0;
    for (int next = 0; isStored(); world.runForMs(2)) {
      for (; calls.get(next).getLast() instanceof Answer.Confirmed it; next++) {
        toldVersion = Math.max(toldVersion, it.version());
      }
      if (!view.isEmpty()) {
        toldVersion = Math.max(toldVersion, ((Answer.Tentative) view.getFirst()).version());
        view = ticker.submit(TickerRef.Requests.ticks(KEY));
      }
      storedVersions.add(storedVersion());
      assertThat(storedVersion()).isGreaterThanOrEqualTo(toldVersion);
    }

    assertThat(storedVersions).hasSizeGreaterThan(1);
  }

  /** A stored view begins like an empty batch, which the version beneath it follows. */
  private long storedVersion() {
    Input in =
        new Input(ticker.near.store().peek(ID.shard(), StoreKeys.viewSnapshot(ID)).orElseThrow());
    in.skip(new UpdateBatch.Builder(0).sizeBytes());
    return in.readVarLong();
  }

  private void queue(int count) {
    for (int i = 1; i <= count; i++) {
      calls.add(ticker.submit(TickerRef.Requests.tick(KEY, calls.size(), new byte[1000])));
      if (i % 100 == 0) {
        world.runForMs(50);
      }
    }
    world.runForMs(100);
  }

  private void failOver() {
    SimNode host = ticker.owner();
    host.crash();
    host.start();
    world.runForMs(20_000);
  }

  private long viewedTicks() {
    return TickerCluster.valueOf(
        ticker.call(ticker.client, TickerRef.Requests.ticks(KEY)).getFirst());
  }

  private boolean isStored() {
    return ticker.near.store().peek(ID.shard(), StoreKeys.viewSnapshot(ID)).isPresent();
  }
}
