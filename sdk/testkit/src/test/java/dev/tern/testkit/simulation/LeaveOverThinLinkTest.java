package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.directory.Topology;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The west leaves with 12 to 16 MB over a link of 8 Mbit/s, while calls cross that link. */
final class LeaveOverThinLinkTest {
  private static final ActorType<?> HERO =
      CompiledActors.type(
          "Hero",
          Instances.SINGLE,
          """
          String notes = "";
          @Update void write() { notes += "n".repeat(20_000); }
          @Update void jot() { notes += "n".repeat(3000); }
          @Update String recite() { notes += "n"; return "r".repeat(20_000); }
          @Query void look() {}
          """);

  /** So that each has pages of actors, as in a large region. */
  private static final int FULL_SHARDS = 32;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @Test
  void callsPassTheStatesOfItsActors() {
    assertThat(callsThatFailInALeaveAfter("write")).isZero();
  }

  @Test
  void andTheResultsThatTheyKeep() {
    assertThat(callsThatFailInALeaveAfter("recite")).isZero();
  }

  /** Each page of these outcomes goes ahead of its actor, as a bequest. */
  @Test
  void andResultsThatAreTooManyForOneHandover() {
    scenario.deploy(new Catalog(List.of(HERO)));
    for (int turn = 0; turn < 800; turn++) {
      String hero = scenario.west.mintedKey(turn % 4);
      scenario.confirmed(scenario.inWest, request(hero, "recite").withIdempotencyKey("t" + turn));
    }

    assertCallsPassALeaveOf(16_000_000, List.of(scenario.east.mintedKey("bystander")));
  }

  /** The calls are to the actors themselves, which serve none while their handovers wait. */
  @Test
  void smallActorsAreGivenUpNoFasterThanTheLinkTakesThem() {
    scenario.deploy(new Catalog(List.of(HERO)));
    List<String> heroes =
        IntStream.iterate(0, it -> it + 1)
            .mapToObj(scenario.west::mintedKey)
            .filter(it -> ActorId.of(HERO.id(), it).shard() < FULL_SHARDS)
            .limit(4000)
            .toList();
    for (String hero : heroes) {
      scenario.inWest.caller().call(request(hero, "jot"), _ -> {});
      scenario.world.runForMs(1);
    }

    assertCallsPassALeaveOf(12_000_000, heroes);
  }

  private void assertCallsPassALeaveOf(long bytes, List<String> called) {
    scenario.confirmed(scenario.inWest, request(called.getFirst(), "look"));
    scenario.world.runForMs(2000);
    scenario.cluster.links().narrowTo(1000);
    long carriedBytes = scenario.cluster.links().carriedBytes();
    List<Long> waitsMs = new ArrayList<>();

    scenario.west.nodes().getFirst().requestLeave("east");
    for (int call = 0; call < 500; call++) {
      long sentMs = scenario.world.nanos() / World.MS;
      scenario
          .inWest
          .caller()
          .call(
              request(called.get(call % called.size()), "look"),
              answer -> {
                if (answer instanceof Answer.Confirmed) {
                  waitsMs.add(scenario.world.nanos() / World.MS - sentMs);
                }
              });
      scenario.world.runForMs(20);
    }

    assertThat(scenario.world.runUntil(() -> scenario.west.is(Topology.Standing.LEFT), 300_000))
        .isTrue();
    assertThat(waitsMs).hasSize(500).allMatch(it -> it < 1000);
    assertThat(scenario.cluster.links().carriedBytes() - carriedBytes)
        .isBetween(bytes, bytes * 5 / 4);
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
