package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * The bugs of journal/bugs.md. Any change to the protocols sends a seed down another path, so each
 * bug is kept as a script.
 */
final class RegressionTest {
  @Test
  void aRegionCanLeaveWhileItsJournalWaitsOnAClaimThatItNeverUsed() {
    AtomicBoolean hidingClaims = new AtomicBoolean(true);
    Scenario scenario =
        new Scenario(
            new Wiring() {
              @Override
              public Directory directory(Directory directory, Loop loop) {
                return new ForwardingDirectory(directory) {
                  @Override
                  public void claim(ActorId actor, int region, Consumer<Result<Location>> done) {
                    super.claim(
                        actor,
                        region,
                        result ->
                            done.accept(hidingClaims.get() ? new Result.Failed<>("lost") : result));
                  }
                };
              }
            });
    List<Answer> answers = scenario.call(scenario.inWest, MultiProbeRef.Requests.append("m", 1, 0));
    scenario.west.nodes().getFirst().requestLeave("east");
    scenario.world.runForMs(3000);
    hidingClaims.set(false);
    scenario.world.runForMs(15_000);

    assertThat(scenario.west.is(Standing.LEFT)).isTrue();
    assertThat(answers).hasExactlyElementsOfTypes(Answer.Tentative.class, Answer.Confirmed.class);
  }
}
