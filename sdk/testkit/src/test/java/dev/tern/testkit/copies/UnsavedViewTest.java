package dev.tern.testkit.copies;

import static dev.tern.testkit.copies.TickerCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A host dies while its store is away, and its successor finds the store slow. The sequencer is
 * well.
 */
final class UnsavedViewTest {
  private final TickerCluster ticker = new TickerCluster(1, 3);
  private final World world = ticker.world;

  @BeforeEach
  void onlyTheFarRegionHasUsedAnotherActor() {
    ticker.call(ticker.farClient, TickerRef.Requests.publish("cold", 1));
    world.runForMs(2000);
  }

  @ParameterizedTest
  @ValueSource(ints = {600, 800, 1000, 2000})
  void aViewThatWasShownUnsavedDoesNotGoBack(int commitMs) {
    assertThat(headlinesShownAfterAFailover(KEY, commitMs)).containsOnly(30L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 300, 600, 800, 1000, 2000})
  void norDoesOneThatAStandInShowed(int commitMs) {
    assertThat(headlinesShownAfterAFailover("cold", commitMs)).containsOnly(30L);
  }

  /** The copy is stored, and would stop following at the next push. */
  @ParameterizedTest
  @CsvSource({"false, 1", "false, 600", "false, 1000", "true, 1", "true, 600", "true, 1000"})
  void evenOfACopyThatWasLongUnused(boolean stoppedFollowing, int commitMs) {
    world.runForMs(70 * 60_000);
    if (stoppedFollowing) {
      ticker.call(ticker.farClient, TickerRef.Requests.publish(KEY, 1));
      world.runForMs(40 * 60_000);
    }

    assertThat(headlinesShownAfterAFailover(KEY, commitMs)).containsOnly(30L);
  }

  @Test
  void whatAStandInShowedIsSavedByItsSuccessorUnasked() {
    SimLinks.Cut stall = showUnsaved("cold");
    ownerOf("cold").crash();
    ticker.cluster.links().remove(stall);
    world.runForMs(15_000);
    ticker.cut((from, to) -> !from.region().equals(to.region()));
    world.runForMs(5000);

    assertThat(headlinesShownFor("cold", 3000)).containsOnly(30L);
  }

  @Test
  void aClientThatWasToldItsVersionTentativelyIsRefusedAnOlderView() {
    SimLinks.Cut stall = showUnsaved(KEY);
    assertThat(ticker.call(ticker.client, ticker.tick(false)))
        .hasExactlyElementsOfTypes(Answer.Tentative.class);
    ticker.cut((from, to) -> !from.region().equals(to.region()));
    // The neighbours would give the successor that version.
    ticker.near.nodes().forEach(SimNode::crash);
    ticker.near.nodes().forEach(SimNode::start);
    ticker.cluster.links().remove(stall);
    world.runForMs(15_000);

    assertThat(
            ticker.call(ticker.client, TickerRef.Requests.headline(KEY).withView(View.CONFIRMED)))
        .hasExactlyElementsOfTypes(Answer.Refused.class);
  }

  @Test
  void theSequencerKnowsWhatItHasShownThoughItRestarts() {
    SimLinks.Cut stall = showUnsaved("cold");
    ownerOf("cold").crash();
    ticker.farClient.region().nodes().forEach(SimNode::crash);
    ticker.farClient.region().nodes().forEach(SimNode::start);
    world.runForMs(15_000);
    ticker.near.store().slowDown(1000);
    ticker.cluster.links().remove(stall);

    assertThat(headlinesShownFor("cold", 25_000)).containsOnly(30L);
  }

  @Test
  void afterAPlannedMoveAReadIsAnsweredThoughShardAndSequencerAreLate() {
    assertThat(readAfterALateMove(SimNode::stop)).hasExactlyElementsOfTypes(Answer.Confirmed.class);
  }

  @Test
  void evenIfTheLastHostHadTakenOverFromACrashAndServed() {
    SimLinks.Cut stall = crashWhileAPushIsOwed();
    assertThat(headlinesShownFor(KEY, 3000)).isNotEmpty();
    world.runForMs(40_000);
    ticker.cluster.links().remove(stall);
    world.runForMs(15_000);

    assertThat(readAfterALateMove(SimNode::stop)).hasExactlyElementsOfTypes(Answer.Confirmed.class);
  }

  @Test
  void butOneThatHasNotServedPassesItsDoubtOn() {
    ticker.cluster.links().remove(crashWhileAPushIsOwed());
    world.runForMs(15_000);

    assertThat(readAfterALateMove(SimNode::stop)).hasExactlyElementsOfTypes(Answer.Refused.class);
  }

  @Test
  void whatAHostSaidAsItLeftDoesNotSpeakForItsSuccessor() {
    SimNode first = ownerOf(KEY);
    first.stop();
    world.runForMs(15_000);
    first.start();
    world.runForMs(30_000);

    assertThat(readAfterALateMove(SimNode::crash)).hasExactlyElementsOfTypes(Answer.Refused.class);
  }

  /** The read waits for the copy to load, and then for a sequencer whose own store has stalled. */
  @Test
  @ExpectedToFail("M80")
  void theWaitThatPreventsThatDoesNotMakeAReadTimeOut() {
    SimLinks.Cut stall = showUnsaved(KEY);
    ticker.cutOff(ticker.farClient.region().store().process());
    ownerOf(KEY).crash();
    world.runForMs(1000);
    ticker.cluster.links().remove(stall);
    world.runForMs(15_000);
    stall = ticker.cutOff(ticker.near.store().process());
    List<Answer> answers = new ArrayList<>();
    ticker.client.caller().callOnce(TickerRef.Requests.headline(KEY), false, answers::add);
    world.runForMs(600);
    ticker.cluster.links().remove(stall);
    world.runForMs(2000);

    assertThat(answers).hasExactlyElementsOfTypes(Answer.Confirmed.class);
  }

  /** Returns the cut that keeps the sequencer from its store. */
  private SimLinks.Cut crashWhileAPushIsOwed() {
    ticker.call(ticker.farClient, TickerRef.Requests.publish(KEY, 20));
    ownerOf(KEY).crash();
    ticker.farClient.region().nodes().getFirst().process().pause(3000);
    SimLinks.Cut stall = ticker.cutOff(ticker.farClient.region().store().process());
    world.runForMs(15_000);
    return stall;
  }

  /**
   * After a cold start the shard waits for the far region, whose sequencer is active and has lost
   * its store.
   */
  private List<Answer> readAfterALateMove(Consumer<SimNode> end) {
    SimNode last = ownerOf(KEY);
    // If that host took the push as it stops, none would be owed.
    ticker.cut((from, to) -> to == last.process() && !from.region().equals(to.region()));
    ticker.call(ticker.farClient, TickerRef.Requests.publish(KEY, 30));
    byte[] note = storedNote();
    end.accept(last);
    ticker.cutOff(ticker.farClient.region().store().process());
    ticker.farClient.region().nodes().getFirst().process().pause(900);
    assertThat(world.runUntil(() -> ownerOf(KEY) != last, 1000)).isTrue();
    BooleanSupplier ended = () -> !last.process().alive() || !Arrays.equals(note, storedNote());
    assertThat(world.runUntil(ended, 1000)).isTrue();
    ticker.near.store().coldStart();
    List<Answer> answers = new ArrayList<>();
    ticker.client.caller().callOnce(TickerRef.Requests.headline(KEY), false, answers::add);
    world.runForMs(2000);
    return answers;
  }

  private byte[] storedNote() {
    int shard = ActorId.of(TickerType.INSTANCE.id(), KEY).shard();
    return ticker.near.store().peek(shard, StoreKeys.unsavedViews()).orElse(new byte[0]);
  }

  private SimLinks.Cut showUnsaved(String key) {
    SimLinks.Cut stall = ticker.cutOff(ticker.near.store().process());
    world.runForMs(5000);
    ticker.call(ticker.farClient, TickerRef.Requests.publish(key, 30));
    world.runForMs(8000);
    assertThat(headlinesShownFor(key, 1000)).containsOnly(30L);
    return stall;
  }

  private List<Long> headlinesShownAfterAFailover(String key, int commitMs) {
    SimLinks.Cut stall = showUnsaved(key);
    ownerOf(key).crash();
    ticker.near.store().slowDown(commitMs);
    ticker.cluster.links().remove(stall);
    return headlinesShownFor(key, 25_000);
  }

  /** Each read is a call of its own, as over HTTP. */
  private List<Long> headlinesShownFor(String key, long ms) {
    List<Answer> views = new ArrayList<>();
    for (long endMs = world.millis() + ms; world.millis() < endMs; world.runForMs(50)) {
      ticker.client.caller().callOnce(TickerRef.Requests.headline(key), false, views::add);
    }
    return views.stream()
        .filter(Answer.Confirmed.class::isInstance)
        .map(TickerCluster::valueOf)
        .toList();
  }

  private SimNode ownerOf(String key) {
    String name = ticker.ownerOf(ActorId.of(TickerType.INSTANCE.id(), key));
    return ticker.near.nodes().stream()
        .filter(it -> it.name().equals(name))
        .findAny()
        .orElseThrow();
  }
}
