package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.TypedMethod;
import dev.tern.core.Catalog;
import dev.tern.testkit.cluster.Wiring;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A value is saved if loading makes it again just as it was, and otherwise it is not. */
final class RemadeByLoadingTest {
  private static final String TYPES =
      """
      enum Rank { A, B }
      record Tags(Set<String> all) { Tags { all = new TreeSet<>(all); } }
      record Ranks(Set<Rank> all) { Ranks { all = EnumSet.copyOf(all); } }
      record Checked(Set<String> all) { Checked { Objects.requireNonNull(all); } }
      record Mixed(Tags tags, Checked checked) {}
      record Price(int cents) { Price { cents *= 100; } public int cents() { return cents / 100; } }
      record Rounded(int n) { Rounded { n *= 3; } public int n() { return n / 2; } }
      """;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Tags       | new Tags(Set.of("z"))         | held.all().add("a")    | Tags[all=[a, z]]
          Set<Tags>  | Set.of(new Tags(Set.of("z"))) | held.size()            | [Tags[all=[z]]]
          Ranks      | new Ranks(Set.of(Rank.B))     | held.all().add(Rank.A) | Ranks[all=[A, B]]
          Price      | new Price(7)                  | held.cents()           | Price[cents=700]
          Set<Price> | Set.of(new Price(7))          | held.size()            | [Price[cents=700]]
          """)
  void whatAConstructorMakesAgainIsSaved(String type, String value, String use, String shown) {
    ActorType<?> shelf = shelf(type, value, use);

    assertThat(call(shelf, "fill")).isInstanceOf(Answer.Confirmed.class);
    assertThat(useAfterLoading(shelf)).isEqualTo(shown);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Checked      | new Checked(new TreeSet<>())
          Set<Checked> | Set.of(new Checked(new TreeSet<>()))
          Mixed        | new Mixed(new Tags(Set.of()), new Checked(new TreeSet<>()))
          Rounded      | new Rounded(7)
          """)
  void whatItDoesNotIsRejected(String type, String value) {
    assertThat(call(shelf(type, value, ""), "fill")).isInstanceOf(Answer.Rejected.class);
  }

  @Test
  @ExpectedToFail("D112")
  void aWrappedEnumSetKeepsItsOrderOrIsRejected() {
    ActorType<?> shelf =
        shelf("Set<Rank>", "Collections.synchronizedSet(EnumSet.of(Rank.B))", "held.add(Rank.A)");

    if (call(shelf, "fill") instanceof Answer.Confirmed) {
      assertThat(useAfterLoading(shelf)).isEqualTo("[A, B]");
    }
  }

  @Test
  @ExpectedToFail("D112")
  void soDoesAMapInOrderOfAccess() {
    ActorType<?> shelf =
        shelf(
            "Map<Rank, Integer>",
            "new LinkedHashMap<>(16, .75f, true); held.put(Rank.A, 1); held.put(Rank.B, 2)",
            "held.get(Rank.A)");

    if (call(shelf, "fill") instanceof Answer.Confirmed) {
      assertThat(useAfterLoading(shelf)).isEqualTo("{B=2, A=1}");
    }
  }

  private ActorType<?> shelf(String type, String value, String use) {
    String members =
        """
        %s held;
        @Update public void fill() { held = %s; }
        @Update public String use() { %s; return held.toString(); }
        """
            .formatted(type, value, use);
    ActorType<?> shelf = CompiledActors.type("Shelf", Instances.SINGLE, TYPES + members);
    scenario.deploy(new Catalog(List.of(shelf)));
    return shelf;
  }

  private Object useAfterLoading(ActorType<?> shelf) {
    scenario.deploy(new Catalog(List.of(shelf)));
    Answer.Confirmed used = (Answer.Confirmed) call(shelf, "use");
    return ((TypedMethod<?>) CompiledActors.request(shelf, "ana", "use", new Output()).method())
        .decode(requireNonNull(used.result()));
  }

  private Answer call(ActorType<?> shelf, String method) {
    return scenario.settled(
        scenario.inWest, CompiledActors.request(shelf, "ana", method, new Output()));
  }
}
