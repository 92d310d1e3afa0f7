package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.treasury.TreasuryRef;
import dev.tern.testkit.treasury.TreasuryType;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Two regions take turns at asking for one actor, each for a task. No fault is in force. */
final class ContestedMoveTest {
  private static final int TASKS = 20;

  /** A call over HTTP has this long. */
  private static final CallerSettings HTTP = CallerSettings.defaults().withDeadlineMs(1500);

  @Test
  void eachTaskIsServedIfTheLastHasEnded() {
    assertServed(1, 2000);
  }

  /** All are served under some seeds, and which those are changes with the code. */
  @Test
  @ExpectedToFail("P-11")
  void andIfTheyOverlap() {
    for (int seed = 1; seed <= 12; seed++) {
      assertServed(seed, 100);
    }
  }

  private static void assertServed(long seed, int everyMs) {
    Scenario scenario = new Scenario(Wiring.DIRECT, seed);
    scenario.deploy(new Catalog(List.of(TreasuryType.INSTANCE, MultiProbeType.INSTANCE)));
    List<SimClient> clients = List.of(scenario.east.connect(HTTP), scenario.west.connect(HTTP));
    scenario.settled(scenario.inWest, TreasuryRef.Requests.change("crown", 0));
    scenario.settled(scenario.inWest, TreasuryRef.Requests.change("near", 0));
    scenario.settled(scenario.inEast, TreasuryRef.Requests.change("far", 0));
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.append("register", 0, 0));
    scenario.settled(scenario.inEast, MultiProbeRef.Requests.append("register", 0, 0));
    Request task = TreasuryRef.Requests.payInTurn("crown", "near", "register", "far");
    List<Answer> answers = new ArrayList<>();

    for (int i = 0; i < TASKS; i++) {
      Request request = task.withMoveHere().withIdempotencyKey("task" + i);
      clients.get(i % 2).caller().call(request, answers::add);
      scenario.world.runForMs(everyMs);
    }
    scenario.world.runForMs(2000);

    assertThat(answers)
        .hasSize(TASKS)
        .filteredOn(it -> !(it instanceof Answer.Confirmed))
        .isEmpty();
  }
}
