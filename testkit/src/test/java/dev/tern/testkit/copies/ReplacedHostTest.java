package dev.tern.testkit.copies;

import static dev.tern.testkit.copies.TickerCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.world.SimProcess;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A copy's host and one client are cut off from everything else, and the region replaces it. */
final class ReplacedHostTest {
  private final TickerCluster ticker = new TickerCluster(1, 3);
  private final SimClient other = ticker.near.connect(CallerSettings.defaults());

  @BeforeEach
  void cutOffTheHostWithItsClient() {
    ticker.world.runForMs(1000);
    String owner = ticker.ownerOf(ActorId.of(TickerType.INSTANCE.id(), KEY));
    SimProcess host =
        ticker.near.nodes().stream()
            .filter(node -> node.name().equals(owner))
            .findAny()
            .orElseThrow()
            .process();
    Set<SimProcess> island = Set.of(host, ticker.client.process());
    ticker.cut((from, to) -> island.contains(from) != island.contains(to));
  }

  @Test
  void answersThatWaitedForTheJournalAreNotGivenOnceTheSuccessorServes() {
    ticker.world.runForMs(400);
    List<Answer> update = ticker.submit(ticker.tick(true));
    List<Answer> view = ticker.submit(TickerRef.Requests.ticks(KEY));
    tickAtTheSuccessor();
    assertThat(update).isEmpty();
    assertThat(view).isEmpty();

    ticker.world.runForMs(2000);

    assertThat(update).hasExactlyElementsOfTypes(Answer.InDoubt.class);
    assertThat(view).hasExactlyElementsOfTypes(Answer.Refused.class);
  }

  @Test
  void noViewIsShownThatLacksWhatTheSuccessorHasAccepted() {
    ticker.world.runForMs(400);
    tickAtTheSuccessor();

    assertThat(ticker.call(ticker.client, TickerRef.Requests.ticks(KEY)))
        .hasExactlyElementsOfTypes(Answer.Refused.class);
  }

  private void tickAtTheSuccessor() {
    assertThat(ticker.call(other, ticker.tick(false)))
        .hasExactlyElementsOfTypes(Answer.Tentative.class);
    assertThat(TickerCluster.valueOf(ticker.call(other, TickerRef.Requests.ticks(KEY)).getFirst()))
        .isEqualTo(1);
  }
}
