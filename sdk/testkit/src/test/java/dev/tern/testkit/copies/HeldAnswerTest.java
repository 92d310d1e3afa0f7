package dev.tern.testkit.copies;

import static dev.tern.testkit.copies.TickerCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A shard's new owner is told that it is owed no push, and a cut holds that word up. */
final class HeldAnswerTest {
  /** Only some connections deliver after a cut what they held. */
  static LongStream seeds() {
    return LongStream.rangeClosed(1, 12);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anAnswerFromBeforeACutDoesNotVouchForWhatWasMissedInIt(long seed) {
    TickerCluster ticker = new TickerCluster(seed, 3);
    World world = ticker.world;
    String owner = ticker.ownerOf(ActorId.of(TickerType.INSTANCE.id(), KEY));
    SimLinks.Cut partition =
        ticker.cut((from, to) -> from.region().equals("far") && to.region().equals("near"));
    ticker.near.nodes().stream()
        .filter(it -> it.name().equals(owner))
        .findAny()
        .orElseThrow()
        .crash();
    world.runForMs(3000);
    ticker.call(ticker.farClient, TickerRef.Requests.publish(KEY, 30));
    world.runForMs(4000 + seed * 37);
    ticker.cluster.links().remove(partition);

    List<Answer> views = new ArrayList<>();
    for (int i = 0; i < 500; i++) {
      ticker.client.caller().callOnce(TickerRef.Requests.headline(KEY), false, views::add);
      world.runForMs(10);
    }

    assertThat(views)
        .filteredOn(view -> view instanceof Answer.Confirmed it && it.staleMs() == 0)
        .extracting(TickerCluster::valueOf)
        .containsOnly(30L);
  }
}
