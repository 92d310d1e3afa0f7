package dev.tern.testkit.copies;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A region reads, for the first time, actors that the far region has updated. */
final class FirstReadTest {
  private static final int ACTORS = 40;

  private final TickerCluster ticker = new TickerCluster(1, 1);
  private final World world = ticker.world;
  private final SimRegion far = ticker.cluster.regions().getLast();

  @BeforeEach
  void theFarRegionHasUpdatedThem() {
    publishEach(ticker.farClient, "far");
  }

  @ParameterizedTest
  @CsvSource({"700, CONFIRMED", "700, TENTATIVE", "25000, CONFIRMED", "25000, TENTATIVE"})
  void noneIsShownEmptyWhileItsSequencersStoreIsSlow(int syncMs, View view) {
    far.store().slowDown(syncMs);
    assertNoneIsEmpty(readEach("far", view));

    far.store().slowDown(-syncMs);
    world.runForMs(30_000);
    assertThat(readEach("far", view)).extracting(TickerCluster::valueOf).containsOnly(7L);
  }

  @Test
  void norWhileTheReadersOwnStoreIsAwayToo() {
    far.store().slowDown(25_000);
    ticker.cutOff(ticker.near.store().process());

    assertNoneIsEmpty(readEach("far", View.TENTATIVE));
  }

  @Test
  void norWhileAThirdRegionIsCutOff() {
    start("third", 1);
    ticker.cut((from, to) -> from.region().equals("third") != to.region().equals("third"));
    far.store().slowDown(25_000);
    world.runForMs(3000);

    assertNoneIsEmpty(readEach("far", View.TENTATIVE));
  }

  @Test
  void norWhileItsSequencersHostIsReplaced() {
    SimRegion wide = start("wide", 3);
    SimClient client = wide.connect(CallerSettings.defaults());
    world.runForMs(2000);
    publishEach(client, "wide");
    wide.nodes().getFirst().process().pause(10_000);

    assertNoneIsEmpty(readEach("wide", View.TENTATIVE));
  }

  @Test
  void anUpdateIsTakenMeanwhileAndShownAsTentative() {
    far.store().slowDown(25_000);
    ticker.submit(TickerRef.Requests.headline("far0"));

    assertThat(ticker.call(ticker.client, TickerRef.Requests.publish("far0", 8)))
        .hasExactlyElementsOfTypes(Answer.Tentative.class);
    Answer view = ticker.call(ticker.client, TickerRef.Requests.headline("far0")).getFirst();
    assertThat(view).isInstanceOf(Answer.Tentative.class);
    assertThat(TickerCluster.valueOf(view)).isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5000})
  void aRegionThatIsCutOffServesThemEmptyAndStale(int cutForMs) {
    ticker.cut((from, to) -> !from.region().equals(to.region()));
    world.runForMs(cutForMs);

    assertThat(readEach("far", View.TENTATIVE))
        .allSatisfy(it -> assertThat(((Answer.Confirmed) it).staleMs()).isPositive());
  }

  @ParameterizedTest
  @ValueSource(ints = {700, 25_000})
  void anActorThatNoRegionHasIsServedThoughTheStoreIsSlow(int syncMs) {
    ticker.near.store().slowDown(syncMs);

    assertThat(readEach("new", View.TENTATIVE)).hasOnlyElementsOfType(Answer.Confirmed.class);
  }

  /** Of two regions, that also leaves the directory with no majority. */
  @ParameterizedTest
  @ValueSource(ints = {5000, 120_000})
  void orThoughAnotherRegionsStoreIsAway(int awayForMs) {
    restartFar();
    ticker.cutOff(far.store().process());
    world.runForMs(awayForMs);

    assertThat(readEach("new", View.TENTATIVE)).hasOnlyElementsOfType(Answer.Confirmed.class);
    assertNoneIsEmpty(readEach("far", View.TENTATIVE));
  }

  @Test
  void butNotOnTheWordOfAReplicaOfTheDirectoryThatHasMissedClaims() {
    start("third", 1);
    var lagging = ticker.near.store().process();
    var otherStores = ticker.cluster.regions().stream().map(it -> it.store().process()).toList();
    ticker.cut(
        (from, to) ->
            otherStores.containsAll(List.of(from, to)) && (from == lagging) != (to == lagging));
    publishEach(ticker.farClient, "late");
    restartFar();
    ticker.cutOff(far.store().process());
    world.runForMs(5000);

    assertNoneIsEmpty(readEach("late", View.TENTATIVE));
  }

  private void restartFar() {
    far.nodes().getFirst().crash();
    far.nodes().getFirst().start();
    world.runForMs(10_000);
  }

  private static void assertNoneIsEmpty(List<Answer> answers) {
    assertThat(answers)
        .filteredOn(it -> !(it instanceof Answer.Refused))
        .allSatisfy(it -> assertThat(TickerCluster.valueOf(it)).isEqualTo(7));
  }

  private SimRegion start(String name, int nodes) {
    SimRegion region = ticker.cluster.start(new RegionShape(name, nodes, 1, 1, 1 << 30));
    world.runForMs(15_000);
    return region;
  }

  private void publishEach(SimClient client, String prefix) {
    for (int i = 0; i < ACTORS; i++) {
      ticker.call(client, TickerRef.Requests.publish(prefix + i, 7));
    }
    world.runForMs(10_000);
  }

  private List<Answer> readEach(String prefix, View view) {
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < ACTORS; i++, world.runForMs(40)) {
      Request read = TickerRef.Requests.headline(prefix + i).withView(view);
      ticker.client.caller().callOnce(read, false, answers::add);
    }
    world.runForMs(2000);
    assertThat(answers).hasSize(ACTORS);
    return answers;
  }
}
