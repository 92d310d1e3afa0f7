package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.TypedMethod;
import dev.tern.core.directory.Topology;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.HostThresholds;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.wayward.PurseRef;
import dev.tern.testkit.wayward.PurseType;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two builds of one actor, side by side. */
final class UpgradeTest {
  private static final String OLDER_SOURCE =
      """
      package older;
      import dev.tern.api.*;
      @Actor(Instances.MULTI) public class Purse {
        private long gold;
        @Update public long earn(long amount) { return gold += amount; }
      }
      """;
  private static final Catalog NEWER = new Catalog(List.of(PurseType.INSTANCE));
  private static final Request EARN = PurseRef.Requests.earn("ana", 1);
  private static final Request FIND_GEM = PurseRef.Requests.findGem("ana");

  private static Catalog older;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  /** Two actors of one name cannot be compiled together. */
  @BeforeAll
  static void compileTheOlderBuild(@TempDir Path folder) throws Exception {
    Path source = Files.writeString(folder.resolve("Purse.java"), OLDER_SOURCE);
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, "-proc:full", "-d", folder.toString(), source.toString()))
        .isZero();
    ClassLoader loader =
        new URLClassLoader(new URL[] {folder.toUri().toURL()}, UpgradeTest.class.getClassLoader());
    older =
        new Catalog(
            List.of(
                (ActorType<?>) loader.loadClass("older.PurseType").getField("INSTANCE").get(null)));
  }

  @Test
  void anOlderBuildKeepsANewFieldAndANewerOneRunsNoOldUpdateAgain() {
    scenario.deploy(NEWER);
    assertThat(verdict(scenario.inWest, FIND_GEM)).isInstanceOf(Answer.Confirmed.class);
    deploy(scenario.west, older);
    for (int i = 0; i < 3; i++) {
      assertThat(verdict(scenario.inWest, EARN)).isInstanceOf(Answer.Confirmed.class);
    }

    assertThat(contents(scenario.inEast)).isEqualTo("3 gold, 1 gems");
    deploy(scenario.west, NEWER);
    assertThat(contents(scenario.inWest)).isEqualTo("3 gold, 1 gems");
  }

  @Test
  void aCallOfAMethodThatTheHostLacksIsRefusedSoThatItCanBeRetried() {
    scenario.deploy(older);

    assertThat(verdict(scenario.inWest, FIND_GEM))
        .isInstanceOfSatisfying(
            Answer.Refused.class,
            it -> assertThat(it.reason()).contains("build of Purse lacks the method"));
  }

  @Test
  void aWatchOfAQueryThatTheHostLacksWaitsForTheUpgrade() {
    scenario.deploy(older);
    List<Answer> seen = new ArrayList<>();
    scenario.inWest.caller().watch(PurseRef.Requests.contents("ana"), seen::add);
    scenario.world.runForMs(3000);

    deploy(scenario.west, NEWER);

    assertThat(seen).isNotEmpty().hasOnlyElementsOfType(Answer.Confirmed.class);
  }

  @Test
  void aTentativeUpdateWaitsForItsSequencerToBeUpgradedAndHoldsUpNoOtherRegion() {
    List<Answer> gem = findGemAheadOfTheSequencer();
    assertThat(verdict(scenario.inWest, EARN)).isInstanceOf(Answer.Confirmed.class);
    assertThat(gem).singleElement().isInstanceOf(Answer.Tentative.class);

    deploy(scenario.west, NEWER);

    assertThat(gem).last().isInstanceOf(Answer.Confirmed.class);
    assertThat(contents(scenario.inEast)).isEqualTo("2 gold, 1 gems");
  }

  /** The sequencer is at work all the while, but only for the west. */
  @Test
  void aRegionWhoseUpdatesWaitForAnUpgradeGoesOnAcceptingMore() {
    scenario.cluster.useThresholds(
        new HostThresholds(4 << 20, 1, 1, 1, HostThresholds.DEFAULTS.stagedPieceBytes()));
    findGemAheadOfTheSequencer();
    List<Answer> answers = new ArrayList<>();

    for (int i = 0; i < 1000; i++) {
      scenario.inWest.caller().call(EARN, _ -> {});
      scenario.inEast.caller().call(EARN, answers::add);
      scenario.world.runForMs(10);
    }
    scenario.world.runForMs(3000);

    assertThat(scenario.cluster.count(HostStats.Event.ORDERED_ASIDE)).isPositive();
    assertThat(answers).filteredOn(Answer.Tentative.class::isInstance).hasSize(1000);
  }

  @Test
  void itIsRejectedInTheEndIfNoUpgradeComes() {
    List<Answer> gem = findGemAheadOfTheSequencer();

    scenario.world.runForMs(11 * 60_000);

    assertThat(gem).last().isInstanceOf(Answer.Rejected.class);
    assertThat(verdict(scenario.inEast, EARN)).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aRegionCanLeaveThoughNoBuildHasOneOfItsActors() {
    scenario.deploy(NEWER);
    verdict(scenario.inWest, EARN);
    scenario.deploy(Simulation.PROBES);

    scenario.west.nodes().getFirst().requestLeave("east");
    scenario.world.runForMs(60_000);

    assertThat(scenario.west.is(Topology.Standing.LEFT)).isTrue();
    deploy(scenario.east, NEWER);
    assertThat(contents(scenario.inEast)).isEqualTo("100 gold, 0 gems");
  }

  private List<Answer> findGemAheadOfTheSequencer() {
    scenario.deploy(older);
    verdict(scenario.inWest, EARN);
    deploy(scenario.east, NEWER);
    List<Answer> answers = scenario.call(scenario.inEast, FIND_GEM);
    scenario.world.runForMs(5000);
    return answers;
  }

  private void deploy(SimRegion region, Catalog build) {
    scenario.cluster.deployUnchecked(build);
    region.nodes().forEach(SimNode::crash);
    region.nodes().forEach(SimNode::start);
    scenario.world.runForMs(15_000);
  }

  private Answer verdict(SimClient client, Request request) {
    List<Answer> answers = scenario.call(client, request);
    scenario.world.runForMs(3000);
    return answers.getLast();
  }

  private Object contents(SimClient client) {
    Request query = PurseRef.Requests.contents("ana").withView(View.CONFIRMED);
    return ((TypedMethod<?>) query.method())
        .decode(requireNonNull(((Answer.Confirmed) verdict(client, query)).result()));
  }
}
