package dev.tern.testkit.copies;

import static dev.tern.testkit.copies.TickerCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A region's store stalls, and it reads actors that only the far region has used. */
final class ColdCopyTest {
  private static final int ACTORS = 100;
  private static final int STALL_MS = 25_000;

  private final TickerCluster ticker = new TickerCluster(1, 1);
  private final World world = ticker.world;

  @BeforeEach
  void theirSequencersAreWell() {
    for (int i = 0; i < ACTORS; i++) {
      ticker.call(ticker.farClient, TickerRef.Requests.publish("cold" + i, 7));
    }
    world.runForMs(10_000);
  }

  @Test
  void noReadIsRefusedAsTheStallIsFoundOut() {
    ticker.cutOff(ticker.near.store().process());

    assertThat(readEachActor())
        .hasSize(ACTORS)
        .hasOnlyElementsOfType(Answer.Confirmed.class)
        .extracting(TickerCluster::valueOf)
        .containsOnly(7L);
  }

  /** The store still reads, so the copies load, and have no stand-ins. */
  @Test
  void theyShowTheirSequencersStatesThoughNothingCanBeSynced() {
    syncsStall();

    assertThat(readEachActor()).hasSize(ACTORS).extracting(TickerCluster::valueOf).containsOnly(7L);
  }

  @Test
  void aSuccessorOnASlowStoreDoesNotTakeThatBack() {
    syncsStall();
    assertThat(headlineOf("cold0")).isEqualTo(7);
    ticker.near.nodes().forEach(SimNode::crash);
    ticker.near.store().slowDown(600 - STALL_MS);
    ticker.near.nodes().forEach(SimNode::start);

    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 900; i++, world.runForMs(50)) {
      ticker.client.caller().callOnce(TickerRef.Requests.headline("cold0"), false, answers::add);
    }
    assertThat(answers)
        .filteredOn(Answer.Confirmed.class::isInstance)
        .extracting(TickerCluster::valueOf)
        .containsOnly(7L);
  }

  @Test
  void oneThatWasCutOffTooCatchesUpOnceTheLinkIsBack() {
    syncsStall();
    SimLinks.Cut partition = ticker.cut((from, to) -> !from.region().equals(to.region()));
    world.runForMs(5000);
    assertThat(headlineOf("cold0")).isZero();
    world.runForMs(2000);
    ticker.cluster.links().remove(partition);
    world.runForMs(8000);

    assertThat(headlineOf("cold0")).isEqualTo(7);
  }

  private void syncsStall() {
    ticker.near.store().slowDown(STALL_MS);
    ticker.submit(TickerRef.Requests.publish(KEY, 1));
  }

  /** Each read is a call of its own, as over HTTP. */
  private List<Answer> readEachActor() {
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < ACTORS; i++, world.runForMs(40)) {
      ticker.client.caller().callOnce(TickerRef.Requests.headline("cold" + i), false, answers::add);
    }
    world.runForMs(2000);
    return answers;
  }

  private long headlineOf(String key) {
    return TickerCluster.valueOf(
        ticker.call(ticker.client, TickerRef.Requests.headline(key)).getFirst());
  }
}
