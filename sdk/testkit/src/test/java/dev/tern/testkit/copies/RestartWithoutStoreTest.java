package dev.tern.testkit.copies;

import static dev.tern.testkit.copies.TickerCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.testkit.cluster.SimNode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** While a region's store is away, a node restarts that is not the host of a copy. */
final class RestartWithoutStoreTest {
  @Test
  void aRegionOfThreeServesThatCopy() {
    assertThat(answerAfterARestartAmong(3)).isInstanceOf(Answer.Tentative.class);
  }

  @Test
  @ExpectedToFail("M171")
  void soDoesOneOfTwo() {
    assertThat(answerAfterARestartAmong(2)).isInstanceOf(Answer.Tentative.class);
  }

  private static Answer answerAfterARestartAmong(int nodes) {
    TickerCluster ticker = new TickerCluster(1, nodes);
    String host = ticker.ownerOf(ActorId.of(TickerType.INSTANCE.id(), KEY));
    SimNode other =
        ticker.near.nodes().stream()
            .filter(it -> !it.name().equals(host))
            .findFirst()
            .orElseThrow();
    ticker.cutOff(ticker.near.store().process());
    other.crash();
    ticker.world.runForMs(1000);
    other.start();
    ticker.world.runForMs(10_000);
    return ticker.call(ticker.client, ticker.tick(false)).getFirst();
  }
}
