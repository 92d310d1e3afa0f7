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
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Copies with no prefix at all, on a host that has only just started or joined. */
final class FirstContactTest {
  private static final Request LOOK = MultiProbeRef.Requests.look("m");

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final World world = scenario.world;

  @BeforeEach
  void theEastHasTheSequencer() {
    scenario.settled(scenario.inEast, append(1));
  }

  @Test
  void aNamesakeDoesNotShowTheEmptyActorWhileItsSequencerIsSlow() {
    SimClient client = rejoinAfterAnUpdate();

    assertNeverEmptyDuring(client, eastsStoreAway());
  }

  @Test
  void aNamesakeDoesNotTakeARegionThatItHasYetToHearFromForCutOff() {
    SimNode east = scenario.east.nodes().getFirst();
    SimClient client = rejoinAfterAnUpdate();
    SimNode west = scenario.cluster.regions().getLast().nodes().getFirst();
    SimLinks.Cut unheard = (from, to) -> from == east.process() && to == west.process();
    world.runForMs(10_000);
    west.crash();
    scenario.cluster.links().add(unheard);
    west.start();
    assertThat(world.runUntil(west::ready, 10_000)).isTrue();
    scenario.cluster.links().remove(unheard);

    assertNeverEmptyDuring(client, unheard);
  }

  @Test
  void aHostThatRestartsInAPartitionServesAnActorThatItHasNeverSeen() {
    SimNode west = scenario.west.nodes().getFirst();
    scenario.partition();
    west.crash();
    west.start();
    assertThat(world.runUntil(west::ready, 10_000)).isTrue();
    world.runForMs(3500);

    assertServesTentatively(scenario.inWest);
  }

  @Test
  void aNamesakeThatIsCutOffAtOnceServesAnActorThatItHasNeverSeen() {
    SimClient client = rejoinAfterAnUpdate();
    scenario.partition();
    world.runForMs(3000);

    assertServesTentatively(client);
  }

  @Test
  void aNamesakeServesInTheEndIfItsSequencersStoreStaysAway() {
    SimClient client = rejoinAfterAnUpdate();
    scenario.cluster.links().add(eastsStoreAway());
    world.runForMs(10_000);

    assertServesTentatively(client);
  }

  /** Reads ten times a second, with the cut in place for the first two seconds. */
  private void assertNeverEmptyDuring(SimClient client, SimLinks.Cut cut) {
    List<Answer> answers = new ArrayList<>();
    scenario.cluster.links().add(cut);
    for (int ms = 0; ms < 6000; ms += 100) {
      if (ms == 2000) {
        scenario.cluster.links().remove(cut);
      }
      client.caller().call(LOOK, answers::add);
      world.runForMs(100);
    }
    world.runForMs(2000);

    assertThat(answers).hasSize(60);
    assertThat(answers.getLast()).isInstanceOf(Answer.Confirmed.class);
    assertThat(answers)
        .filteredOn(it -> !(it instanceof Answer.Refused))
        .allSatisfy(it -> assertThat(((Answer.Confirmed) it).version()).isEqualTo(2));
  }

  private void assertServesTentatively(SimClient client) {
    assertThat(scenario.call(client, append(3))).hasExactlyElementsOfTypes(Answer.Tentative.class);
    assertThat(scenario.call(client, LOOK)).hasExactlyElementsOfTypes(Answer.Tentative.class);
  }

  private SimLinks.Cut eastsStoreAway() {
    return (_, to) -> to == scenario.east.store().process();
  }

  private SimClient rejoinAfterAnUpdate() {
    assertThat(scenario.settled(scenario.inWest, append(2))).isInstanceOf(Answer.Confirmed.class);
    scenario.west.nodes().getFirst().requestLeave("east");
    assertThat(world.runUntil(() -> scenario.west.is(Standing.LEFT), 60_000)).isTrue();
    scenario.west.nodes().forEach(SimNode::crash);
    scenario.west.store().process().kill();
    world.runForMs(3000);
    SimRegion again = scenario.cluster.start(new RegionShape("west", 1, 1, 1, 1 << 20));
    SimClient client = again.connect(CallerSettings.defaults());
    assertThat(world.runUntil(again.nodes().getFirst()::ready, 30_000)).isTrue();
    return client;
  }

  private static Request append(long tag) {
    return MultiProbeRef.Requests.append("m", tag, 0);
  }
}
