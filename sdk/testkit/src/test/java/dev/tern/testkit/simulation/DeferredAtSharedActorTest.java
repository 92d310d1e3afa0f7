package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.Wiring;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy answers without asking whether a reminder is due, so none may wait for a call. */
final class DeferredAtSharedActorTest {
  private static final String SPREAD = "spreadOver(java.time.Duration.ofDays(30))";

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @Test
  void oneThatIsSpreadIsOnTime() {
    ActorType<?> clan = deploy(Instances.MULTI, SPREAD);
    scenario.settled(scenario.inWest, request(clan, "begin"));

    assertThatTheResetShows(clan);
  }

  @ParameterizedTest
  @ValueSource(strings = {"lazily()", SPREAD})
  void soIsOneThatWasSetBeforeItsTypeBecameMultiInstance(String deferral) {
    scenario.settled(scenario.inWest, request(deploy(Instances.SINGLE, deferral), "begin"));

    assertThatTheResetShows(deploy(Instances.MULTI, deferral));
  }

  private void assertThatTheResetShows(ActorType<?> clan) {
    Request points = request(clan, "points").withView(View.CONFIRMED);
    assertThat(scenario.confirmed(scenario.inEast, points)).isEqualTo(5);
    scenario.world.runForMs(30_000);

    assertThat(scenario.confirmed(scenario.inEast, points)).isEqualTo(0);
  }

  private ActorType<?> deploy(Instances instances, String deferral) {
    ActorType<?> clan =
        CompiledActors.type(
            "Clan",
            instances,
            """
            int points;
            @Update public void begin(UpdateContext context) {
              points = 5;
              context.repeat(
                  "reset",
                  Recurrence.every(java.time.Duration.ofSeconds(30)).%s,
                  ClanRef.self().reset());
            }
            @Update public void reset() { points = 0; }
            @Query public int points() { return points; }
            """
                .formatted(deferral));
    scenario.deploy(new Catalog(List.of(clan)));
    return clan;
  }

  private static Request request(ActorType<?> clan, String method) {
    return CompiledActors.request(clan, "owls", method, new Output());
  }
}
