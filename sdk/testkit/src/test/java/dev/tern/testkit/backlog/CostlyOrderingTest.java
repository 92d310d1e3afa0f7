package dev.tern.testkit.backlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.host.HostSettings;
import dev.tern.core.port.Loop;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Updates that cost their copy nothing, and their sequencer, in another region, a great deal. */
final class CostlyOrderingTest {
  private static final String LONG_LIMIT = "long-run-limit";
  private static final SimLinks.Cut PARTITION = (from, to) -> !from.region().equals(to.region());

  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(
          world,
          new Catalog(List.of(OracleType.INSTANCE)),
          new Wiring() {
            @Override
            public HostSettings settings(HostSettings defaults) {
              return defaults.withRunLimitMs(runLimitMs);
            }

            @Override
            public Store store(Store store, Loop loop) {
              Oracle.LOOPS.add(loop);
              return store;
            }
          });
  private long runLimitMs;
  private SimClient away;
  private SimRegion home;
  private int accepted;
  private int decided;

  @BeforeEach
  void theHomeRegionHasTheSequencer(TestInfo test) {
    runLimitMs = test.getTags().contains(LONG_LIMIT) ? 3000 : 400;
    home = cluster.start(new RegionShape("home", 3, 1, 1, 1 << 30));
    away =
        cluster.start(new RegionShape("away", 1, 1, 1, 1 << 30)).connect(CallerSettings.defaults());
    SimClient atHome = home.connect(CallerSettings.defaults());
    assertThat(cluster.awaitReady(20_000)).isTrue();
    for (SimClient client : List.of(atHome, away)) {
      world.runForMs(3000);
      client.caller().call(ponder(0), _ -> {});
    }
    world.runForMs(3000);
    home.nodes().forEach(node -> node.process().starve(3_600_000, Oracle.READING_NANOS));
  }

  @AfterEach
  void forgetTheLoops() {
    Oracle.LOOPS.clear();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBatchThatTakesSecondsCostsItsHostNoShard(boolean keyed) {
    long opened = cluster.count(HostStats.Event.SHARD_OPENED);

    for (int i = 0; i < 400; i++) {
      submit(keyed ? ponder(20).withIdempotencyKey("k" + i) : ponder(20));
    }
    world.runForMs(60_000);

    assertThat(decided).isEqualTo(400);
    assertThat(cluster.count(HostStats.Event.SHARD_OPENED)).isEqualTo(opened);
  }

  /** Only a run limit far above the default lets an update take so long. */
  @Test
  @Tag(LONG_LIMIT)
  void anUpdateThatTakesSecondsIsDecided() {
    long opened = cluster.count(HostStats.Event.SHARD_OPENED);

    submit(ponder(2000));
    world.runForMs(30_000);

    assertThat(decided).isEqualTo(1);
    assertThat(cluster.count(HostStats.Event.SHARD_OPENED)).isEqualTo(opened);
  }

  @Test
  @Tag(LONG_LIMIT)
  @ExpectedToFail("L24")
  void norDoesOneThatTakesSecondsAtACopyMoveAShard() {
    SimClient atHome = home.connect(CallerSettings.defaults());
    world.runForMs(1000);
    long opened = cluster.count(HostStats.Event.SHARD_OPENED);

    atHome.caller().call(ponder(2000), _ -> {});
    world.runForMs(30_000);

    assertThat(cluster.count(HostStats.Event.SHARD_OPENED)).isEqualTo(opened);
  }

  /** Each batch takes the sequencer longer than a copy waits for a verdict. */
  @Test
  void aBacklogStaysSmallThoughVerdictsComeSeldom() {
    offer(90);

    assertThat(decided).isGreaterThan(1000);
    assertThat(accepted - decided).as("three seconds' worth at most").isLessThanOrEqualTo(600);
  }

  @Test
  void aBacklogShrinksThoughItsUpdatesComeInLongRuns() {
    offerInRuns(20);
    int backlog = accepted - decided;
    int decidedBefore = decided;
    offerInRuns(60);

    // A fifth is due. A tenth leaves room for the updates that one push has yet to let in.
    assertThat(accepted - decided).isLessThan(backlog - (decided - decidedBefore) / 10);
  }

  @Test
  void aRegionThatWasBeingSlowedAcceptsEverythingOnceItIsCutOff() {
    offer(10);
    assertThat(accepted).isLessThan(10 * 200);
    cluster.links().add(PARTITION);
    world.runForMs(2500);
    int acceptedBefore = accepted;

    offer(10);

    assertThat(accepted - acceptedBefore).isEqualTo(10 * 200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRegionThatKeptUpRefusesNothingWhenItsSequencerFallsSilent(boolean onlyItsStore) {
    offerCheaply(3);
    cluster.links().add(onlyItsStore ? (_, to) -> to == home.store().process() : PARTITION);

    offerCheaply(6);

    assertThat(accepted).isEqualTo(9 * 200);
  }

  /** Verdicts keep coming, each of them seconds late. */
  @Test
  void aRegionRefusesNothingWhileItsSequencersStoreIsSlow() {
    offerCheaply(3);
    home.store().slowDown(2200);
    offerCheaply(20);
    home.store().slowDown(-2200);
    offerCheaply(5);

    assertThat(accepted).isEqualTo(28 * 200);
  }

  @Test
  void aBacklogStaysBoundedThoughItsSequencersStoreStaysSlow() {
    home.store().slowDown(700);

    offer(90);

    assertThat(accepted - decided).as("seven seconds' worth at most").isLessThanOrEqualTo(1400);
  }

  private void offerInRuns(int seconds) {
    for (int burst = 0; burst < 10 * seconds; burst++) {
      for (int i = 0; i < 250; i++) {
        submit(ponder(2));
      }
      world.runForMs(100);
    }
  }

  private void offerCheaply(int seconds) {
    for (int i = 0; i < seconds * 200; i++) {
      submit(ponder(0));
      world.runForMs(5);
    }
    world.runForMs(50);
  }

  /** Each second, a burst that has four seconds of work in it. */
  private void offer(int seconds) {
    for (int second = 0; second < seconds; second++) {
      for (int i = 0; i < 200; i++) {
        submit(ponder(20));
      }
      world.runForMs(1000);
    }
  }

  private void submit(Request update) {
    away.caller()
        .call(
            update,
            answer -> {
              accepted += answer instanceof Answer.Tentative ? 1 : 0;
              decided += answer instanceof Answer.Confirmed ? 1 : 0;
            });
  }

  private static Request ponder(int ms) {
    return OracleRef.Requests.ponder("delphi", ms);
  }
}
