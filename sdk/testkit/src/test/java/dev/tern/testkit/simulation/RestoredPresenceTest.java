package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.StateReader;
import dev.tern.core.schema.Catalog;
import dev.tern.core.state.StateRestore;
import dev.tern.testkit.cluster.Wiring;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator gives an actor a state from when others watched it. */
final class RestoredPresenceTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final StateReader reader =
      new StateReader((query, then) -> scenario.inWest.caller().query(query, 0, then));

  private String key = "p";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thoseWhoWatchNowArePresentOnceAndNoLetterIsSentAgain(boolean ofAScan) {
    scenario.deploy(new Catalog(List.of(GazeboType.INSTANCE, InnType.INSTANCE)));
    Runnable ana = visit("ana");
    Runnable bo = visit("bo");
    ActorRow earlier = ofAScan ? scanned() : row();
    ana.run();
    scenario.world.runForMs(13_000);
    Runnable cy = visit("cy");
    long letters = lettersToTheInn();

    var restore = new StateRestore(GazeboType.INSTANCE).request(row(), earlier, row().version());
    assertThat(scenario.settled(scenario.inWest, restore)).isInstanceOf(Answer.Confirmed.class);

    assertThat(visitors()).isEqualTo(List.of("bo", "cy"));
    scenario.world.runForMs(20_000);
    assertThat(visitors()).isEqualTo(List.of("bo", "cy"));
    assertThat(lettersToTheInn()).isEqualTo(letters);
    bo.run();
    cy.run();
    scenario.world.runForMs(13_000);
    assertThat(visitors()).isEqualTo(List.of());
    assertThat(scenario.confirmed(scenario.inWest, InnRef.Requests.goldAbove("inn", 0)))
        .isEqualTo(0L);
  }

  @Test
  void aRoomWhoseVisitorsHaveAllChangedIsNeitherEmptiedNorTooFull() {
    key = "brief";
    scenario.deploy(new Catalog(List.of(GazeboType.INSTANCE, InnType.INSTANCE)));
    List<Runnable> first = List.of(visit("ana"), visit("bo"));
    ActorRow earlier = row();
    for (int i = 0; i < 2; i++) {
      first.get(i).run();
      scenario.world.runForMs(13_000);
      visit("newcomer " + i);
    }

    scenario.settled(
        scenario.inWest,
        new StateRestore(GazeboType.INSTANCE).request(row(), earlier, row().version()));

    assertThat(visitors()).asString().contains("newcomer 0", "newcomer 1");
  }

  private Runnable visit(String name) {
    Runnable stop = scenario.inWest.caller().watch(GazeboRef.Requests.visit(key, name), _ -> {});
    scenario.world.runForMs(2000);
    return stop;
  }

  private Object visitors() {
    return scenario.confirmed(scenario.inWest, GazeboRef.Requests.visitors(key));
  }

  private long lettersToTheInn() {
    return await(reader.get(InnType.INSTANCE, "inn", false)).version();
  }

  private ActorRow row() {
    return await(reader.get(GazeboType.INSTANCE, key, true));
  }

  private ActorRow scanned() {
    StateReader.ScanStep step = await(reader.scan(GazeboType.INSTANCE, "", true, null));
    while (step.rows().isEmpty()) {
      assertThat(step.cursor()).isNotNull();
      step = await(reader.scan(GazeboType.INSTANCE, "", true, step.cursor()));
    }
    return step.rows().getFirst();
  }

  private <T> T await(CompletableFuture<T> future) {
    assertThat(scenario.world.runUntil(future::isDone, 10_000)).isTrue();
    return future.join();
  }
}
