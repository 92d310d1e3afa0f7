package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.codec.Codecs;
import dev.tern.core.ActorId;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.junit.SimulatedTern;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Updates that mint the keys of matches. */
final class MintingUpdateTest {
  private static final String LOBBY =
      """
      List<String> keys = new ArrayList<>();
      boolean begun;
      @Update String pair(UpdateContext context) {
        keys.add(context.mintKey());
        keys.add(context.mintKey());
        context.send(LobbyRef.to(keys.getLast()).begin());
        return keys.getLast();
      }
      @Update void pairOften(UpdateContext context) {
        for (int i = 0; i < 5; i++) {
          context.send(LobbyRef.self().pair());
          context.remind("r" + i, Duration.ZERO, LobbyRef.self().pair());
        }
      }
      @Update void begin() { begun = true; }
      @Query boolean begun() { return begun; }
      @Query List<String> keys() { return keys; }
      """;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @Test
  void aRegionThatIsCutOffStartsMatchesUnderKeysOfTheirOwn() {
    ActorType<?> lobby = deploy(Instances.SINGLE);
    scenario.settled(scenario.inEast, request(lobby, "l", "begin"));
    scenario.partition();

    String key = (String) scenario.confirmed(scenario.inEast, request(lobby, "l", "pair"));
    scenario.settled(scenario.inEast, request(lobby, "l", "pairOften"));

    assertThat(scenario.confirmed(scenario.inEast, request(lobby, key, "begun"))).isEqualTo(true);
    assertThat((List<?>) scenario.confirmed(scenario.inEast, request(lobby, "l", "keys")))
        .hasSize(22)
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyMintsWhatItsOwnerWill(boolean isMinted) {
    ActorType<?> lobby = deploy(Instances.MULTI);
    String name = isMinted ? scenario.inWest.caller().mintKey() : "l";
    scenario.settled(scenario.inWest, request(lobby, name, "begin"));

    List<Answer> answers = scenario.call(scenario.inEast, request(lobby, name, "pair"));
    scenario.world.runForMs(3000);

    byte[] result = Objects.requireNonNull(((Answer.Confirmed) answers.getLast()).result());
    assertThat(((Answer.Tentative) answers.getFirst()).result()).isEqualTo(result);
    assertThat(ActorId.of(0, Codecs.STRING.read(new Input(result), 0)).birthRegion())
        .isEqualTo(ActorId.of(0, name).birthRegion());
  }

  @Test
  void theKitTakesItForDeterministic() {
    ActorType<?> lobby = CompiledActors.type("Lobby", Instances.SINGLE, LOBBY);
    List<Answer> answers = new ArrayList<>();
    try (SimulatedTern tern = new SimulatedTern(List.of("a"), 1, 1, List.of(lobby))) {
      tern.in("a").call(request(lobby, "l", "pair"), answers::add);
      tern.advance(Duration.ofSeconds(2));
    }
    assertThat(answers).hasExactlyElementsOfTypes(Answer.Confirmed.class);
  }

  private ActorType<?> deploy(Instances kind) {
    ActorType<?> lobby = CompiledActors.type("Lobby", kind, LOBBY);
    scenario.deploy(new Catalog(List.of(lobby)));
    return lobby;
  }

  private static Request request(ActorType<?> type, String key, String method) {
    return CompiledActors.request(type, key, method, new Output());
  }
}
