package dev.tern.testkit.copies;

import static dev.tern.testkit.copies.TickerCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.world.SimLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A region has shown a confirmed state that its store lacks, and the epoch ends. */
final class ViewFloorTest {
  @ParameterizedTest
  @CsvSource({"ticker, true", "ticker, false", "cold, true", "cold, false"})
  void theSuccessorShowsItWithoutTheSequencer(String key, boolean cutOff) {
    TickerCluster ticker = new TickerCluster(1, 3);
    SimLinks.Cut stall = showUnsaved(ticker, key);
    if (cutOff) {
      part(ticker);
    } else {
      ticker.cutOff(ticker.farClient.region().store().process());
    }
    ticker.ownerOf(TickerType.INSTANCE, key).crash();
    ticker.cluster.links().remove(stall);

    assertThat(headlinesShownFor(ticker, key, 15_000)).containsOnly(30L);
  }

  @Test
  void soDoesALoneHostAfterItsStoreRestarts() {
    TickerCluster ticker = new TickerCluster(1, 1);
    SimLinks.Cut stall = showUnsaved(ticker, KEY);
    part(ticker);
    ticker.near.store().coldStart();
    ticker.cluster.links().remove(stall);

    assertThat(headlinesShownFor(ticker, KEY, 15_000)).containsOnly(30L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aLongQueueIsNotShownOnTheStoredPrefix(int nodes) {
    TickerCluster ticker = new TickerCluster(1, nodes);
    ticker.cluster.links().loseBehindCuts();
    SimLinks.Cut partition = part(ticker);
    for (int i = 0; i < 300; i++) {
      ticker.submit(ticker.tick(false));
    }
    ticker.world.runForMs(300);
    SimLinks.Cut early = ticker.cutOff(ticker.near.store().process());
    ticker.cluster.links().remove(partition);
    SimLinks.Cut stall = showUnsaved(ticker, KEY);
    SimNode host = ticker.owner();
    host.crash();
    host.start();
    ticker.near.store().slowDown(1500);
    ticker.cluster.links().remove(early);
    ticker.cluster.links().remove(stall);

    assertThat(headlinesShownFor(ticker, KEY, 40_000)).containsOnly(30L);
  }

  @Test
  void aLargeStateIsShownWithoutTheSequencerToo() {
    TickerCluster ticker = new TickerCluster(1, 3);
    SimLinks.Cut stall = showLargeUnsaved(ticker, List.of(KEY));
    part(ticker);
    ticker.ownerOf(CorkboardType.INSTANCE, KEY).crash();
    ticker.cluster.links().remove(stall);
    ticker.world.runForMs(10_000);

    assertThat(textsOf(ticker, KEY)).isNotEmpty().allSatisfy(ViewFloorTest::hasTheNews);
  }

  @Test
  void statesForWhichThereWasNoRoomAreRefusedUntilTheyComeAgain() {
    TickerCluster ticker = new TickerCluster(1, 1);
    List<String> keys = IntStream.range(0, 30).mapToObj(i -> "board-" + i).toList();
    SimLinks.Cut stall = showLargeUnsaved(ticker, keys);
    SimLinks.Cut partition = part(ticker);
    ticker.near.store().coldStart();
    ticker.cluster.links().remove(stall);
    ticker.world.runForMs(10_000);

    assertThat(keys.stream().map(key -> textsOf(ticker, key)))
        .anyMatch(List::isEmpty)
        .allSatisfy(views -> views.forEach(ViewFloorTest::hasTheNews));
    ticker.cluster.links().remove(partition);
    ticker.world.runForMs(15_000);
    for (String key : keys) {
      assertThat(textsOf(ticker, key)).isNotEmpty().allSatisfy(ViewFloorTest::hasTheNews);
    }
  }

  /** Nothing in the region remembers what it has shown, and it reaches no other. */
  @ParameterizedTest
  @ValueSource(strings = {KEY, "cold"})
  void afterAPowerCutInAPartitionTheViewGoesBackAndSaysThatItIsStale(String key) {
    TickerCluster ticker = new TickerCluster(1, 3);
    SimLinks.Cut stall = showUnsaved(ticker, key);
    SimLinks.Cut partition = part(ticker);
    ticker.near.nodes().forEach(SimNode::crash);
    ticker.near.nodes().forEach(SimNode::start);
    ticker.cluster.links().remove(stall);

    assertThat(viewsFor(ticker, TickerRef.Requests.headline(key), 15_000))
        .isNotEmpty()
        .allSatisfy(it -> assertThat(TickerCluster.valueOf(it)).isEqualTo(key.equals(KEY) ? 1 : 0))
        .allSatisfy(it -> assertThat(((Answer.Confirmed) it).staleMs()).isPositive());

    ticker.cluster.links().remove(partition);
    assertThat(headlinesShownFor(ticker, key, 10_000)).endsWith(30L);
  }

  @ParameterizedTest
  @ValueSource(strings = {KEY, "cold"})
  void afterAPowerCutTheViewWaitsForASequencerThatIsLate(String key) {
    TickerCluster ticker = new TickerCluster(1, 3);
    SimLinks.Cut stall = showUnsaved(ticker, key);
    SimLinks.Cut late = ticker.cutOff(ticker.farClient.region().store().process());
    ticker.near.nodes().forEach(SimNode::crash);
    ticker.near.nodes().forEach(SimNode::start);
    ticker.cluster.links().remove(stall);

    assertThat(headlinesShownFor(ticker, key, 15_000)).allMatch(it -> it == 30);
    ticker.cluster.links().remove(late);
    assertThat(headlinesShownFor(ticker, key, 15_000)).containsOnly(30L);
  }

  @Test
  @ExpectedToFail("N9")
  void andForOneWhoseHostHasRestartedToo() {
    TickerCluster ticker = new TickerCluster(1, 3);
    SimLinks.Cut stall = showUnsaved(ticker, KEY);
    ticker.cutOff(ticker.farClient.region().store().process());
    ticker.cluster.nodes().forEach(SimNode::crash);
    ticker.cluster.nodes().forEach(SimNode::start);
    ticker.cluster.links().remove(stall);

    assertThat(headlinesShownFor(ticker, KEY, 15_000)).doesNotContain(1L);
  }

  @Test
  @ExpectedToFail("M2101")
  void statesForWhichThereWasNoRoomAreServedInAPartition() {
    TickerCluster ticker = new TickerCluster(1, 1);
    List<String> keys = IntStream.range(0, 30).mapToObj(i -> "board-" + i).toList();
    SimLinks.Cut stall = showLargeUnsaved(ticker, keys);

    part(ticker);
    ticker.near.store().coldStart();
    ticker.cluster.links().remove(stall);
    ticker.world.runForMs(10_000);

    assertThat(keys).filteredOn(key -> textsOf(ticker, key).isEmpty()).as("refused").isEmpty();
  }

  private static SimLinks.Cut showLargeUnsaved(TickerCluster ticker, List<String> keys) {
    for (String key : keys) {
      ticker.call(ticker.farClient, CorkboardRef.Requests.pin(key, "x".repeat(1_000_000)));
      ticker.call(ticker.client, CorkboardRef.Requests.text(key));
    }
    ticker.world.runForMs(3000);
    SimLinks.Cut stall = ticker.cutOff(ticker.near.store().process());
    keys.forEach(key -> ticker.call(ticker.farClient, CorkboardRef.Requests.pin(key, "news")));
    ticker.world.runForMs(3000);
    keys.forEach(
        key -> assertThat(textsOf(ticker, key)).last().satisfies(ViewFloorTest::hasTheNews));
    return stall;
  }

  private static List<Answer> textsOf(TickerCluster ticker, String key) {
    List<Answer> answers = new ArrayList<>();
    ticker.client.caller().callOnce(CorkboardRef.Requests.text(key), false, answers::add);
    assertThat(ticker.world.runUntil(() -> !answers.isEmpty(), 2500)).isTrue();
    return answers.stream().filter(it -> !(it instanceof Answer.Refused)).toList();
  }

  private static void hasTheNews(Answer view) {
    byte[] result = Objects.requireNonNull(((Answer.Confirmed) view).result());
    assertThat(CorkboardType.TEXT.decode(result)).startsWith("news");
  }

  private static SimLinks.Cut part(TickerCluster ticker) {
    return ticker.cut((from, to) -> !from.region().equals(to.region()));
  }

  private static SimLinks.Cut showUnsaved(TickerCluster ticker, String key) {
    ticker.call(ticker.farClient, TickerRef.Requests.publish(key, 1));
    ticker.world.runForMs(2000);
    SimLinks.Cut stall = ticker.cutOff(ticker.near.store().process());
    ticker.world.runForMs(5000);
    ticker.call(ticker.farClient, TickerRef.Requests.publish(key, 30));
    assertThat(headlinesShownFor(ticker, key, 6000)).endsWith(30L);
    return stall;
  }

  private static List<Long> headlinesShownFor(TickerCluster ticker, String key, long ms) {
    return viewsFor(ticker, TickerRef.Requests.headline(key), ms).stream()
        .map(TickerCluster::valueOf)
        .toList();
  }

  /** Each read is a call of its own, as over HTTP. */
  private static List<Answer> viewsFor(TickerCluster ticker, Request read, long ms) {
    List<Answer> views = new ArrayList<>();
    for (long left = ms; left > 0; left -= 50) {
      ticker.client.caller().callOnce(read, false, views::add);
      ticker.world.runForMs(50);
    }
    return views.stream()
        .filter(it -> it instanceof Answer.Confirmed || it instanceof Answer.Tentative)
        .toList();
  }
}
