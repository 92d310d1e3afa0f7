package dev.tern.testkit.copies;

import static dev.tern.testkit.copies.TickerCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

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
