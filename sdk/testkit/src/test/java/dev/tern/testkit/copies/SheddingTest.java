package dev.tern.testkit.copies;

import static dev.tern.testkit.copies.TickerCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.shard.HostStats;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keeping a stream's order must not turn what an overloaded host sheds into rejections. */
final class SheddingTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatIsShedEndsRefusedOrConfirmed(boolean keyed) {
    TickerCluster it = new TickerCluster(1, 1);
    it.near.nodes().getFirst().process().starve(10_000, 100_000);

    List<List<Answer>> calls = new ArrayList<>();
    for (int ms = 0; ms < 10_000; ms += 2) {
      for (int i = 0; i < 10; i++) {
        calls.add(it.submit(it.tick(keyed)));
      }
      it.world.runForMs(2);
    }
    it.world.runForMs(10_000);

    assertThat(it.cluster.count(HostStats.Event.CALL_SHED)).isPositive();
    assertThat(calls)
        .extracting(List::getLast)
        .filteredOn(Answer.Rejected.class::isInstance)
        .isEmpty();
    assertThat(it.latest(TickerRef.Requests.late(KEY))).isZero();
  }

  @Test
  void theNeighboursOfAHotActorAreServedWhileItIsShed() {
    TickerCluster it = new TickerCluster(1, 1);
    for (int i = 0; i < 10; i++) {
      it.submit(TickerRef.Requests.ticks("neighbour-" + i));
    }
    it.world.runForMs(3000);
    it.near.nodes().getFirst().process().starve(10_000, 100_000);

    List<List<Answer>> neighbours = new ArrayList<>();
    for (int ms = 0; ms < 10_000; ms += 2) {
      for (int i = 0; i < 10; i++) {
        it.submit(it.tick(false));
      }
      if (ms % 20 == 0) {
        neighbours.add(it.submit(TickerRef.Requests.ticks("neighbour-" + ms / 20 % 10)));
      }
      it.world.runForMs(2);
    }
    it.world.runForMs(10_000);

    assertThat(it.cluster.count(HostStats.Event.CALL_SHED)).isPositive();
    assertThat(neighbours)
        .extracting(List::getFirst)
        .filteredOn(answer -> answer instanceof Answer.Refused || answer instanceof Answer.InDoubt)
        .isEmpty();
  }
}
