package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.world.Links;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** In each case one idempotency key is sent twice within a minute, and must have one outcome. */
final class KeyAppliedTwiceTest {
  private static final Request KEYED = append(2).withIdempotencyKey("k");

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final World world = scenario.world;

  @BeforeEach
  void theEastHasTheSequencerAndTheWestACopy() {
    scenario.settled(scenario.inEast, append(1));
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.look("m"));
  }

  @Test
  void aKeyIsRetriedThroughAnotherRegion() {
    scenario.settled(scenario.inWest, KEYED);
    scenario.settled(scenario.inEast, KEYED);

    assertThat(scenario.latestLog("m")).containsExactly(1L, 2L);
  }

  @Test
  @ExpectedToFail("M9")
  void anHeirAndANamesakeTakeAKeyAndTheNamesakeIsThenCutOffForLong() {
    scenario.west.nodes().getFirst().requestLeave("east");
    awaitLeave(scenario.west);
    SimClient atNamesake = connect(join("west"));
    Links.Cut apart = cutOff("west");

    assertThat(scenario.settled(atNamesake, KEYED)).isInstanceOf(Answer.Tentative.class);
    assertThat(scenario.settled(scenario.inEast, KEYED)).isInstanceOf(Answer.Confirmed.class);
    world.runForMs(35 * 60_000);
    scenario.cluster.links().remove(apart);
    world.runForMs(15_000);

    assertThat(scenario.latestLog("m")).containsExactly(1L, 2L);
  }

  /** The caller only does as it is told: "this region is leaving; call another". */
  @Test
  void anHeirTakesAKeyBeforeItHasHeardOfTheLeave() {
    SimClient atHeir = connect(join("north"));
    scenario.settled(atHeir, MultiProbeRef.Requests.look("m"));
    Links.Cut apart = cutOff("north");
    scenario.west.nodes().getFirst().requestLeave("north");
    world.runForMs(3000);

    assertThat(scenario.settled(scenario.inWest, KEYED)).isInstanceOf(Answer.Refused.class);
    List<Answer> first = scenario.call(atHeir, KEYED);
    world.runForMs(1000);
    scenario.cluster.links().remove(apart);
    awaitLeave(scenario.west);
    assertThat(first.getLast()).isInstanceOf(Answer.Confirmed.class);
    scenario.settled(connect(join("west")), KEYED);

    assertThat(scenario.latestLog("m")).containsExactly(1L, 2L);
  }

  /** The first copy of the update is lost with its host, and the second is applied. */
  @Test
  @ExpectedToFail("M9")
  void aReceiptIssuedAfterALullDoesNotCallAnAppliedKeyLost() {
    scenario.west.nodes().getFirst().requestLeave("east");
    awaitLeave(scenario.west);
    SimRegion namesake = join("west");
    SimClient atNamesake = connect(namesake);
    world.runForMs(60 * 60_000);
    scenario.settled(atNamesake, append(3));

    Links.Cut apart = cutOff("west");
    SimNode node = namesake.nodes().getFirst();
    SimProcess run = node.process();
    scenario.cluster.links().add((from, to) -> from == run && to == namesake.store().process());
    List<Answer> answers = scenario.call(atNamesake, KEYED);
    assertThat(answers).hasExactlyElementsOfTypes(Answer.Tentative.class);
    node.crash();
    node.start();
    assertThat(scenario.settled(scenario.inEast, KEYED)).isInstanceOf(Answer.Confirmed.class);
    world.runForMs(35 * 60_000);
    scenario.cluster.links().remove(apart);
    world.runForMs(30_000);

    assertThat(scenario.latestLog("m")).containsExactly(1L, 3L, 2L);
    assertThat(answers.getLast()).isNotInstanceOf(Answer.Rejected.class);
  }

  private void awaitLeave(SimRegion region) {
    assertThat(world.runUntil(() -> region.is(Standing.LEFT), 60_000)).isTrue();
    region.nodes().forEach(SimNode::crash);
    region.store().process().kill();
    world.runForMs(3000);
  }

  private Links.Cut cutOff(String region) {
    Links.Cut apart = (from, to) -> from.region().equals(region) != to.region().equals(region);
    scenario.cluster.links().add(apart);
    return apart;
  }

  private SimRegion join(String name) {
    SimRegion region = scenario.cluster.start(new RegionShape(name, 1, 1, 1, 1 << 20));
    world.runForMs(10_000);
    return region;
  }

  private SimClient connect(SimRegion region) {
    SimClient client = region.connect(CallerSettings.defaults());
    world.runForMs(1000);
    return client;
  }

  private static Request append(long tag) {
    return MultiProbeRef.Requests.append("m", tag, 0);
  }
}
