package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The west's copy has applied an update of a task, which never released its outcome. */
final class ForgottenDaysTest {
  private static final long DAY_MS = 86_400_000;
  private static final ActorId ACTOR = ActorId.of(MultiProbeType.INSTANCE.id(), "m");

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final World world = scenario.world;
  private final int today = CallId.dayAt(scenario.inWest.process().newLoop().wallMs());

  @Test
  void itsRepeatIsInDoubtOnceThatIsForgotten() {
    abandon(today);

    assertThat(isKept(today)).isFalse();
    assertNotAppliedAgain(scenario.inWest);
  }

  @Test
  void soItIsAtTheRegionsHeir() {
    abandon(today);
    leave();

    assertNotAppliedAgain(scenario.inEast);
  }

  @Test
  void andAtTheRegionThatNextBearsItsName() {
    abandon(today);
    leave();
    SimRegion again = scenario.cluster.start(new RegionShape("west", 1, 1, 1, 1 << 20));
    SimClient client = again.connect(CallerSettings.defaults());
    assertThat(world.runUntil(again.nodes().getFirst()::ready, 30_000)).isTrue();
    world.runForMs(15_000);

    assertNotAppliedAgain(client);
  }

  /** Or a clock that was ahead would have every task of that day held up. */
  @Test
  void aDayThatIsYetToComeIsNotForgotten() {
    abandon(today + 30);

    assertThat(isKept(today + 30)).isTrue();
  }

  /** The ids of a task that began under disk format 4 bear no day. */
  @Test
  @ExpectedToFail("G40")
  void theOutcomeOfAnOldTaskIsForgottenToo() {
    abandon(0);

    assertThat(isKept(0)).as("kept after nine days").isFalse();
  }

  /** With no day, or one that is far off, its outcome would stay for good. */
  @ParameterizedTest
  @ValueSource(ints = {0, 60_000})
  void aClientCannotCallUnderSuchAnId(int day) {
    List<Answer> answers = new ArrayList<>();
    scenario
        .inWest
        .caller()
        .call(MultiProbeRef.Requests.append("m", 1, 0), idOf(day), 0, answers::add);
    world.runForMs(5000);

    assertThat(answers).singleElement().isInstanceOf(Answer.Invalid.class);
    assertThat(isKept(day)).isFalse();
  }

  /** The actor lives in the east, so that no handover takes the days there. */
  private void abandon(int day) {
    scenario.settled(scenario.inEast, MultiProbeRef.Requests.append("m", 0, 0));
    assertThat(send(scenario.inWest, day)).isInstanceOf(Answer.Confirmed.class);
    assertThat(isKept(day)).isTrue();
    scenario.cluster.nodes().forEach(node -> node.process().pause(9 * DAY_MS));
    world.runForMs(9 * DAY_MS + 45 * 60_000);
  }

  private void leave() {
    scenario.west.nodes().getFirst().requestLeave("east");
    assertThat(world.runUntil(() -> scenario.west.is(Standing.LEFT), 60_000)).isTrue();
    scenario.west.nodes().forEach(SimNode::crash);
    scenario.west.store().process().kill();
    world.runForMs(3000);
  }

  private void assertNotAppliedAgain(SimClient client) {
    assertThat(send(client, today)).isInstanceOf(Answer.InDoubt.class);
    assertThat(scenario.latestLog("m")).containsExactly(0L, 1L);
  }

  private Answer send(SimClient client, int day) {
    List<Answer> answers = new ArrayList<>();
    client
        .region()
        .nodes()
        .getFirst()
        .callAsTask(MultiProbeRef.Requests.append("m", 1, 0), idOf(day), 0, answers::add);
    world.runForMs(5000);
    return answers.getLast();
  }

  private boolean isKept(int day) {
    int region = scenario.west.entry().orElseThrow().id();
    byte[] key = StoreKeys.memory(ACTOR, region, idOf(day));
    return scenario.west.store().peek(ACTOR.shard(), key).isPresent();
  }

  private static CallId idOf(int day) {
    return CallId.named("update").asAwaited(day);
  }
}
