package dev.tern.testkit.copies;

import static dev.tern.testkit.copies.TickerCluster.KEY;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.link.ShardEnvelope;
import dev.tern.core.link.ShardMessage.Push;
import dev.tern.core.port.Address;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.world.SimProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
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

  /** The host takes the call under its lease, and holds it until that is over. */
  @Test
  void norIsOneForACallThatHadToWait() {
    String key =
        IntStream.range(0, 100_000)
            .mapToObj(i -> "new-" + i)
            .filter(it -> shardOf(it) == shardOf(KEY))
            .findFirst()
            .orElseThrow();
    ticker.world.runForMs(400);
    List<Answer> view = new ArrayList<>();
    ticker.client.caller().callOnce(TickerRef.Requests.ticks(key), false, view::add);
    tickAtTheSuccessor();
    assertThat(view).isEmpty();
    ticker.world.runForMs(2000);

    assertThat(view).hasExactlyElementsOfTypes(Answer.Refused.class);
  }

  @Test
  void aPushForTheSuccessorThatReachesTheOldHostIsNotTaken() {
    Address oldHost = requireNonNull(ticker.client.routes().owner(shardOf(KEY)));
    List<ShardEnvelope> pushes = new ArrayList<>();
    ticker
        .cluster
        .internet()
        .onSend(
            (_, message) -> {
              if (message instanceof ShardEnvelope it
                  && it.body() instanceof Push push
                  && it.to() != it.from()
                  && push.position() > 0) {
                pushes.add(it);
              }
            });
    ticker.world.runForMs(400);
    tickAtTheSuccessor();
    assertThat(ticker.world.runUntil(() -> !pushes.isEmpty(), 5000)).isTrue();
    ticker
        .cluster
        .internet()
        .bind(ticker.client.process(), new Address("near", "straggler", 1, 0))
        .peer(oldHost)
        .send(pushes.getFirst());
    ticker.world.runForMs(2000);

    assertThat(ticker.cluster.count(HostStats.Event.SHARD_CRASHED)).isZero();
  }

  private static int shardOf(String key) {
    return ActorId.of(TickerType.INSTANCE.id(), key).shard();
  }

  private void tickAtTheSuccessor() {
    assertThat(ticker.call(other, ticker.tick(false)))
        .hasExactlyElementsOfTypes(Answer.Tentative.class);
    assertThat(TickerCluster.valueOf(ticker.call(other, TickerRef.Requests.ticks(KEY)).getFirst()))
        .isEqualTo(1);
  }
}
