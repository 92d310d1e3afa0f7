package dev.tern.testkit.copies;

import static dev.tern.testkit.copies.TickerCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.NumberedKey;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A caller sends one key through both regions. No view has its update twice, or lacks it. */
final class KeyOfAnotherRegionTest {
  private static final long MINUTE_MS = 60_000;

  private final TickerCluster ticker = new TickerCluster(1, 1);
  private final World world = ticker.world;
  private final SimRegion far = ticker.farClient.region();
  private final Request keyed = ticker.tick(true);

  @Test
  void theRepeatGetsTheFirstVerdict() {
    Answer first = send(ticker.farClient, keyed).getLast();
    SimLinks.Cut partition = part();

    List<Answer> answers = send(ticker.client, keyed);
    send(ticker.client, ticker.tick(true));
    assertThat(ticks(ticker.client, KEY)).isEqualTo(2);

    ticker.cluster.links().remove(partition);
    world.runForMs(5000);
    assertThat(answers).hasExactlyElementsOfTypes(Answer.Tentative.class, Answer.Confirmed.class);
    assertThat(((Answer.Confirmed) answers.getLast()).version())
        .isEqualTo(((Answer.Confirmed) first).version());
    assertThat(ticks(ticker.client, KEY)).isEqualTo(2);
  }

  @Test
  void soItIsInTheSequencersOwnRegion() {
    send(ticker.client, keyed);
    far.store().slowDown(5000);

    ticker.call(ticker.farClient, keyed);

    assertThat(ticks(ticker.farClient, KEY)).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40})
  void andAfterRestartsInAPartition(int minutes) {
    send(ticker.farClient, keyed);
    part();
    restart(ticker.near);
    send(ticker.client, keyed);
    assertThat(ticks(ticker.client, KEY)).isOne();

    world.runForMs(minutes * MINUTE_MS);
    restart(ticker.near);
    assertThat(ticks(ticker.client, KEY)).isOne();
  }

  /** The state that has the key comes while the repeat still waits behind a backlog. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andAsAPartitionHeals(boolean sequencerRestarts) {
    SimLinks.Cut partition = part();
    for (int i = 0; i < 8; i++) {
      ticker.call(ticker.client, TickerRef.Requests.tick(KEY, 0, new byte[300_000]));
    }
    send(ticker.client, keyed);
    send(ticker.farClient, keyed);
    if (sequencerRestarts) {
      restart(far);
    }
    ticker.cluster.links().remove(partition);

    assertThat(ticksShownFor(5000, KEY)).containsOnly(9L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 60, 100, 200})
  void andWhenBothAreSentAtOnce(int gapMs) {
    ticker.farClient.caller().call(keyed, _ -> {});
    world.runForMs(gapMs);
    ticker.call(ticker.client, keyed);

    assertThat(ticksShownFor(1000, KEY)).containsOnly(1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andAtACopyThatIsFirstUsedByTheRepeat(boolean storeAway) {
    Request first = TickerRef.Requests.tick("cold", 1, new byte[0]).withIdempotencyKey("k");
    send(ticker.farClient, first);
    world.runForMs(10 * MINUTE_MS);
    if (storeAway) {
      ticker.cutOff(ticker.near.store().process());
      world.runForMs(5000);
    }

    assertThat(ticker.call(ticker.client, first)).first().isInstanceOf(Answer.Tentative.class);
    part();

    assertThat(ticksShownFor(1000, "cold")).containsOnly(1L);
  }

  /** The keys have moved to the heir with their sequencer. */
  @Test
  void andInARegionThatHasLeftAndJoinedAgain() {
    send(ticker.client, keyed);
    far.nodes().getFirst().requestLeave("near");
    assertThat(world.runUntil(() -> far.is(Standing.LEFT), MINUTE_MS)).isTrue();
    far.destroy();
    world.runForMs(3000);
    SimRegion namesake = ticker.cluster.start(new RegionShape("far", 1, 1, 1, 1 << 30));
    SimClient client = namesake.connect(CallerSettings.defaults());
    world.runForMs(15_000);
    assertThat(ticks(client, KEY)).isOne();
    part();

    assertThat(send(client, keyed)).hasExactlyElementsOfTypes(Answer.Tentative.class);

    assertThat(ticks(client, KEY)).isOne();
  }

  @Test
  void aKeyThatHasBeenForgottenIsShownAsANewUpdate() {
    send(ticker.farClient, keyed);
    assertThat(storedPages(ticker.near)).isOne();
    assertThat(storedPages(far)).as("where the key came from").isZero();
    for (int minute = 0; minute < 45; minute++) {
      world.runForMs(MINUTE_MS);
      ticks(ticker.client, KEY);
    }
    assertThat(storedPages(ticker.near)).isZero();
    part();

    send(ticker.client, keyed);

    assertThat(ticks(ticker.client, KEY)).isEqualTo(2);
  }

  @Test
  void otherUpdatesCostTheCopiesNothing() {
    String numbered = new NumberedKey(ticker.farClient.routes().region(), 7, 1, 1).text();
    send(ticker.farClient, ticker.tick(false));
    send(ticker.farClient, ticker.tick(false).withIdempotencyKey(numbered));
    ticker.farClient.caller().callOnce(ticker.tick(false), true, _ -> {});
    world.runForMs(2000);
    restart(far);

    assertThat(ticks(ticker.client, KEY)).isEqualTo(3);
    assertThat(storedPages(ticker.near)).isZero();
  }

  private List<Long> ticksShownFor(long ms, String actor) {
    List<Answer> views = new ArrayList<>();
    for (long left = ms; left > 0; left -= 5) {
      ticker.client.caller().callOnce(TickerRef.Requests.ticks(actor), false, views::add);
      world.runForMs(5);
    }
    return views.stream().map(TickerCluster::valueOf).toList();
  }

  private static int storedPages(SimRegion region) {
    int shard = ActorId.of(TickerType.INSTANCE.id(), KEY).shard();
    return region.store().keys(shard, new byte[] {StoreKeys.confirmedKeys(0)[0]}).size();
  }

  private List<Answer> send(SimClient client, Request update) {
    List<Answer> answers = ticker.call(client, update);
    world.runForMs(2000);
    return answers;
  }

  private long ticks(SimClient client, String actor) {
    return TickerCluster.valueOf(ticker.call(client, TickerRef.Requests.ticks(actor)).getFirst());
  }

  private void restart(SimRegion region) {
    region.nodes().forEach(SimNode::crash);
    region.nodes().forEach(SimNode::start);
    world.runForMs(15_000);
  }

  private SimLinks.Cut part() {
    return ticker.cut((from, to) -> !from.region().equals(to.region()));
  }
}
