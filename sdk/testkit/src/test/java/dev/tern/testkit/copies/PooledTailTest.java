package dev.tern.testkit.copies;

import static dev.tern.testkit.copies.TickerCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.world.SimLinks;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A host answers a pooled update that only a neighbour holds, and dies. */
final class PooledTailTest {
  private final TickerCluster ticker = new TickerCluster(1, 3);

  @Test
  void itsSuccessorListsItsKey() {
    ticker.submit(TickerRef.Requests.publish(KEY, 1));
    ticker.world.runForMs(2000);
    SimNode owner = ticker.owner();
    SimLinks.Cut away =
        ticker.cut((from, to) -> from == owner.process() && to == ticker.near.store().process());
    Request update = ticker.tick(false).withIdempotencyKey(ticker.client.keyOfPlayer(7, 1).text());
    List<Answer> answers = new ArrayList<>();
    ticker.client.callFresh(update, ticker.client.caller().newStream(), answers::add);
    assertThat(ticker.world.runUntil(() -> !answers.isEmpty(), 1000)).isTrue();
    owner.crash();
    ticker.world.runForMs(60_000);
    ticker.cluster.links().remove(away);
    assertThat(ticker.cluster.count(HostStats.Event.UPDATE_RECOVERED)).isOne();

    assertThat(ticker.call(ticker.client, update).getLast())
        .isInstanceOf(Answer.Confirmed.class)
        .usingRecursiveComparison()
        .isEqualTo(answers.getLast());
    assertThat(ticker.latest(TickerRef.Requests.ticks(KEY))).isOne();
  }
}
