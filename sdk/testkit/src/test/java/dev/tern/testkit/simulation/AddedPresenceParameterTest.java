package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Output;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.Wiring;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A presence gains a parameter. Its updates must mark that as added, and its query may not. */
final class AddedPresenceParameterTest {
  private static final String ROOM =
      """
      int present;
      @Query @Presence(joined = "arrive", left = "depart")
      void attend(String player, Optional<String> device) {}
      @Internal @Update void arrive(String player, MARK Optional<String> device) { present++; }
      @Internal @Update void depart(String player, MARK Optional<String> device) { present--; }
      @Query int present() { return present; }
      """;

  @Test
  void aWatcherJoinsIfItWasThereFromTheStart() {
    assertThat(presentAfterAWatch("")).isEqualTo(1);
  }

  @Test
  @ExpectedToFail("K10709")
  void andIfItWasAdded() {
    assertThat(presentAfterAWatch("@Added")).isEqualTo(1);
  }

  private static Object presentAfterAWatch(String mark) {
    ActorType<?> room = CompiledActors.type("Room", Instances.SINGLE, ROOM.replace("MARK", mark));
    Scenario scenario = new Scenario(Wiring.DIRECT);
    scenario.deploy(new Catalog(List.of(room)));
    Output withNoDevice = CompiledActors.texts("ana").writeBoolean(false);

    scenario
        .inWest
        .caller()
        .watch(CompiledActors.request(room, "r", "attend", withNoDevice), _ -> {});
    scenario.world.runForMs(3000);

    return scenario.confirmed(
        scenario.inWest, CompiledActors.request(room, "r", "present", new Output()));
  }
}
