package dev.tern.testkit.copies;

import static dev.tern.testkit.copies.TickerCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** At the end of a leave a region issues no receipts, and answers updates with their verdicts. */
final class LastUpdatesTest {
  private static final int EVERY_MS = 10;

  private final TickerCluster ticker = new TickerCluster(1, 1);
  private final World world = ticker.world;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theyAreServedUntilTheRegionHasLeftAndDoNotKeepItFromLeaving(boolean keyed) {
    List<List<Answer>> calls = new ArrayList<>();
    ticker.near.nodes().getFirst().requestLeave("far");
    while (!ticker.near.is(Standing.LEFT) && calls.size() < 1000) {
      calls.add(ticker.submit(ticker.tick(keyed)));
      world.runForMs(EVERY_MS);
    }
    assertThat(ticker.near.is(Standing.LEFT)).isTrue();
    world.runForMs(3000);

    assertThat(calls.subList(0, calls.size() - 500 / EVERY_MS))
        .isNotEmpty()
        .allSatisfy(it -> assertThat(it.getLast()).isInstanceOf(Answer.Confirmed.class));
    assertThat(calls).noneMatch(it -> it.getLast() instanceof Answer.Tentative);
    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY)))
        .isBetween(
            calls.stream().filter(it -> it.getLast() instanceof Answer.Confirmed).count(),
            calls.stream().filter(it -> !(it.getLast() instanceof Answer.Refused)).count());
    assertThat(ticker.latest(TickerRef.Requests.late(KEY))).isZero();
  }
}
