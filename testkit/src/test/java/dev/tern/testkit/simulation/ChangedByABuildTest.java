package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.TypedMethod;
import dev.tern.core.Catalog;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.testkit.cluster.Wiring;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Builds that are admitted one after another, and change a value that no update has touched. */
final class ChangedByABuildTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private SchemaHistory history = SchemaHistory.NONE;

  /** "Add a field: it has its initial value." "Turn it into a record: Nothing." */
  @Test
  @ExpectedToFail("D7")
  void aFieldThatWasAddedToAClassKeepsItsValueWhenTheClassBecomesARecord() {
    ActorType<?> first = armoury("static class Sword { int edge = 5; }", "", "-1");
    ActorType<?> second =
        armoury("static class Sword { int edge = 5; int wear = 100; }", "", "sword.wear");
    ActorType<?> third = armoury("record Sword(int edge, int wear) {}", "5, 100", "sword.wear()");
    assertThat(admit(first)).isTrue();
    call(first, "forge");
    assertThat(admit(second)).isTrue();
    assertThat(call(second, "wear")).isEqualTo(100);

    if (admit(third)) {
      assertThat(call(third, "wear")).isEqualTo(100);
    }
  }

  /** The names wonFee and epicOre have one id. */
  @Test
  @ExpectedToFail("D8")
  void aNewFieldDoesNotTakeOverTheValueOfADroppedOne() {
    ActorType<?> before =
        CompiledActors.type(
            "Mine",
            Instances.SINGLE,
            "long wonFee; @Update public long act() { return wonFee = 5000; }");
    ActorType<?> after =
        CompiledActors.type(
            "@Dropped(\"wonFee\")",
            "Mine",
            Instances.SINGLE,
            "long epicOre; @Update public long act() { return epicOre; }");
    assertThat(admit(before)).isTrue();
    call(before, "act");

    if (admit(after)) {
      assertThat(call(after, "act")).isEqualTo(0L);
    }
  }

  private static ActorType<?> armoury(String sword, String arguments, String wear) {
    String members =
        """
        Sword sword;
        @Update public int forge() { sword = new Sword(%s); return 1; }
        @Query public int wear() { return %s; }
        """
            .formatted(arguments, wear);
    return CompiledActors.type("Armoury", Instances.SINGLE, sword + members);
  }

  private boolean admit(ActorType<?> type) {
    Catalog build = new Catalog(List.of(type));
    if (!history.objection(build.schema()).isEmpty()) {
      return false;
    }
    history = history.with(build.schema());
    scenario.deploy(build);
    return true;
  }

  private Object call(ActorType<?> type, String method) {
    Request request = CompiledActors.request(type, "ana", method, new Output());
    Answer answer = scenario.settled(scenario.inWest, request);
    return ((TypedMethod<?>) request.method())
        .decode(requireNonNull(((Answer.Confirmed) answer).result()));
  }
}
