package dev.tern.testkit.copies;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.testkit.world.FaultRates;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A copy's first call has waited nearly all its time for the shard, so it is answered at once. */
final class LateFirstCallTest {
  private static final int ACTORS = 12_000;
  private static final FaultRates MOST_STORE_REQUESTS_FAIL = new FaultRates(0, 0, 0, 0, 0.7, 0, 0);

  private final TickerCluster ticker = new TickerCluster(1, 3);
  private final World world = ticker.world;

  @Test
  void theCopyIsLoadedAllTheSame() {
    assertThat(unconfirmedUpdatesOf("old")).isEmpty();
    ticker.cluster.links().setMishaps(MOST_STORE_REQUESTS_FAIL);
    ticker.near.nodes().getLast().crash();
    for (int i = 0; i < ACTORS; i++, world.runForMs(1)) {
      ticker.submit(TickerRef.Requests.publish("old" + i, 8));
      ticker.client.caller().callOnce(TickerRef.Requests.headline("new" + i), false, _ -> {});
    }
    ticker.cluster.links().setMishaps(FaultRates.NONE);
    world.runForMs(10_000);

    assertThat(unconfirmedUpdatesOf("new")).isEmpty();
  }

  private List<List<Answer>> unconfirmedUpdatesOf(String prefix) {
    List<List<Answer>> answers = new ArrayList<>();
    for (int i = 0; i < ACTORS; i++, world.runForMs(1)) {
      answers.add(ticker.submit(TickerRef.Requests.publish(prefix + i, 7)));
    }
    world.runForMs(10_000);
    answers.removeIf(it -> it.getLast() instanceof Answer.Confirmed);
    return answers;
  }
}
