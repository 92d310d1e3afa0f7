package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.directory.Topology;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.Wiring;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The west leaves with 16 MB over a link of 8 Mbit/s, while it calls a bystander in the east. */
final class LeaveOverThinLinkTest {
  private static final ActorType<?> HERO =
      CompiledActors.type(
          "Hero",
          Instances.SINGLE,
          """
          String notes = "";
          @Update void write() { notes += "n".repeat(20_000); }
          @Update String recite() { notes += "n"; return "r".repeat(20_000); }
          @Query void look() {}
          """);

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @Test
  void callsPassTheStatesOfItsActors() {
    assertThat(callsThatFailInALeaveAfter("write")).isZero();
  }

  @Test
  @ExpectedToFail("S10003")
  void andTheResultsThatTheyKeep() {
    assertThat(callsThatFailInALeaveAfter("recite")).isZero();
  }

  private long callsThatFailInALeaveAfter(String update) {
    scenario.deploy(new Catalog(List.of(HERO)));
    for (int turn = 0; turn < 800; turn++) {
      String hero = scenario.west.mintedKey(turn % 40);
      scenario.confirmed(scenario.inWest, request(hero, update).withIdempotencyKey("t" + turn));
    }
    Request look = request(scenario.east.mintedKey("bystander"), "look");
    scenario.cluster.links().narrowTo(1000);
    scenario.confirmed(scenario.inWest, look);

    List<Answer> answers = new ArrayList<>();
    scenario.west.nodes().getFirst().requestLeave("east");
    for (int call = 0; call < 50; call++) {
      scenario.inWest.caller().call(look, answers::add);
      scenario.world.runForMs(200);
    }
    scenario.world.runUntil(() -> scenario.west.is(Topology.Standing.LEFT), 300_000);

    assertThat(answers).hasSize(50);
    return answers.stream().filter(it -> !(it instanceof Answer.Confirmed)).count();
  }

  private static Request request(String key, String method) {
    return CompiledActors.request(HERO, key, method, new Output());
  }
}
