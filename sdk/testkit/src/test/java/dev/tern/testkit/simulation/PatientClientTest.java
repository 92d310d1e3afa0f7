package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** However patient a client is told to be, its own retries apply an update once. */
final class PatientClientTest {
  private static final long MINUTE_MS = 60_000;
  private static final CallerSettings PATIENT =
      CallerSettings.defaults().withRetries(2000, 20, 2 * MINUTE_MS, false);

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final World world = scenario.world;

  @Test
  void anUpdateIsNotRetriedOnceItsOutcomeMayBeForgotten() {
    assertThat(logAfterAnOutage(append(1), 25)).containsExactly(0L, 1L, 2L);
  }

  @Test
  void norIsOneWithAnIdempotencyKey() {
    assertThat(logAfterAnOutage(append(1).withIdempotencyKey("order-17"), 35))
        .containsExactly(0L, 1L, 2L);
  }

  @Test
  void norIsAKeyThatIsRepeatedJustInTime() {
    Request update = append(1).withIdempotencyKey("order-17");
    SimClient client = scenario.west.connect(PATIENT);
    world.runForMs(1000);
    scenario.settled(client, append(0));
    scenario.settled(scenario.inWest, update);
    world.runForMs(15 * MINUTE_MS - 5000);

    SimLinks.Cut mute = (from, _) -> from == client.process();
    scenario.cluster.links().add(mute);
    List<Answer> answers = new ArrayList<>();
    client.caller().call(update, answers::add);
    world.runForMs(11 * MINUTE_MS);
    scenario.settled(scenario.inWest, append(2));
    scenario.cluster.links().remove(mute);
    world.runUntil(() -> !answers.isEmpty(), 10 * MINUTE_MS);

    assertThat(log()).containsExactly(0L, 1L, 2L);
  }

  private List<Long> logAfterAnOutage(Request update, int minutes) {
    SimClient client = scenario.west.connect(PATIENT);
    world.runForMs(1000);
    scenario.settled(client, append(0));

    SimLinks.Cut deaf = (_, to) -> to == client.process();
    SimLinks.Cut mute = (from, _) -> from == client.process();
    scenario.cluster.links().add(deaf);
    List<Answer> answers = new ArrayList<>();
    client.caller().call(update, answers::add);
    world.runForMs(500);
    scenario.cluster.links().add(mute);
    world.runForMs(minutes * MINUTE_MS);
    scenario.settled(scenario.inWest, append(2));
    scenario.cluster.links().remove(deaf);
    scenario.cluster.links().remove(mute);
    world.runUntil(() -> !answers.isEmpty(), 10 * MINUTE_MS);

    assertThat(answers).hasSize(1);
    return log();
  }

  private List<Long> log() {
    Answer look = scenario.settled(scenario.inWest, SingleProbeRef.Requests.look("s"));
    return requireNonNull(HistoryRecorder.sight(look)).log();
  }

  private static Request append(long tag) {
    return SingleProbeRef.Requests.append("s", tag, 0);
  }
}
