package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.TypedMethod;
import dev.tern.core.Catalog;
import dev.tern.testkit.cluster.Wiring;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** New code is given the sword of a client that knows only of its edge, and passes it on. */
final class OlderCallTest {
  private static final String WHOLE =
      """
      record Sword(long edge, long runes) {}
      Sword sword = new Sword(0, 0);
      @Update void carve() { sword = new Sword(sword.edge(), 1); }
      @Update void wield(Sword given) { sword = given; }
      @Update void hone(Sword given) { sword = new Sword(given.edge(), sword.runes()); }
      @Update void post(UpdateContext context, Sword given) { context.send(KnightRef.to("ana").wield(given)); }
      @Update void postToHone(UpdateContext context, Sword given) { context.send(KnightRef.to("ana").hone(given)); }
      @Update void postOwn(UpdateContext context) { if (sword.edge() > 0) context.send(KnightRef.to("ana").wield(sword)); }
      @Query String show() { return sword.edge() + " " + sword.runes(); }
      """;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private @Nullable ActorType<?> knight;

  @ParameterizedTest
  @EnumSource
  void aLetterDoesNotEraseTheComponent(Instances kind) {
    deployAndCarve(kind, WHOLE);

    call(withOlderSword("bo", "post"));

    assertThat(shown()).isEqualTo("0 1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          record Sword(long edge, Optional<Boolean> runes) {} Sword sword = new Sword(0, Optional.empty()); | sword = new Sword(0, Optional.of(false)) | Optional[false]
          record Sword(long edge, Long runes) {} Sword sword = new Sword(0, null); | sword = new Sword(0, 0L) | 0
          record Sword(long edge, String runes) {} Sword sword = new Sword(0, null); | sword = new Sword(0, "") | ''
          record Gem(int size) {} record Sword(long edge, Gem runes) {} Sword sword = new Sword(0, null); | sword = new Sword(0, new Gem(0)) | Gem[size=0]
          static class Sword { long edge; boolean runes = true; } Sword sword = new Sword(); | sword.runes = false | false
          """)
  void evenIfItsValueIsFalseZeroOrEmpty(String state, String carving, String runes) {
    deployAndCarve(
        Instances.SINGLE,
        """
        %s
        @Update void carve() { %s; }
        @Update void wield(Sword given) { sword = given; }
        @Update void post(UpdateContext context, Sword given) { context.send(KnightRef.to("ana").wield(given)); }
        @Query String show() { return sword.edge + " " + sword.runes; }
        """
            .formatted(state, carving));

    call(withOlderSword("bo", "post"));

    assertThat(shown()).isEqualTo("0 " + runes);
  }

  @ParameterizedTest
  @CsvSource({"Boolean, false, false", "Long, 0L, 0", "String, '\"\"', ''"})
  void orLiesInAMap(String type, String literal, String runes) {
    deployAndCarve(
        Instances.SINGLE,
        """
        record Sword(long edge, %1$s runes) {}
        final Map<Long, %1$s> runesByEdge = new LinkedHashMap<>();
        @Update void carve() { runesByEdge.put(5L, %2$s); }
        @Update void wield(Sword given) { runesByEdge.put(given.edge(), given.runes()); }
        @Query String show() { return "" + runesByEdge.get(5L); }
        """
            .formatted(type, literal));

    assertThat(call(withOlderSword("ana", "wield"))).isInstanceOf(Answer.Rejected.class);
    assertThat(shown()).isEqualTo(runes);
  }

  @ParameterizedTest
  @EnumSource
  void norDoesOneThatErasesNothingFail(Instances kind) {
    deployAndCarve(kind, WHOLE);

    call(withOlderSword("bo", "postToHone"));

    assertThat(shown()).isEqualTo("5 1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SINGLE | long              | 1L                     | 1
          MULTI  | long              | 1L                     | 1
          SINGLE | boolean           | true                   | true
          SINGLE | Double            | 2.5                    | 2.5
          SINGLE | String            | "ice"                  | ice
          SINGLE | Rank              | Rank.LOW               | LOW
          SINGLE | Gem               | new Gem(3)             | Gem[carats=3]
          SINGLE | List<Gem>         | List.of(new Gem(3))    | [Gem[carats=3]]
          SINGLE | Optional<Duration> | Optional.of(Duration.ofDays(1)) | Optional[PT24H]
          """)
  void norDoesACopyOfItIntoAnotherField(Instances kind, String type, String value, String text) {
    deployAndCarve(
        kind,
        """
        enum Rank { LOW, HIGH }
        record Gem(int carats) {}
        record Sword(long edge, %1$s runes) {}
        long edge;
        %1$s marks;
        @Update void carve() { marks = %2$s; }
        @Update void wield(Sword given) { edge = given.edge(); marks = given.runes(); }
        @Query String show() { return edge + " " + marks; }
        """
            .formatted(type, value));

    assertThat(call(withOlderSword("ana", "wield")))
        .isInstanceOfSatisfying(
            Answer.Rejected.class, it -> assertThat(it.reason()).contains("would erase"));
    assertThat(shown()).isEqualTo("0 " + text);
  }

  @Test
  void anUpdateThatTakesValuesAwayForOtherReasonsIsServed() {
    deployAndCarve(
        Instances.SINGLE,
        """
        record Sword(long edge, long runes) {}
        long gold = 12;
        boolean broken = true;
        final List<Sword> rack = new ArrayList<>();
        @Update void carve() { rack.add(new Sword(5, 0)); }
        @Update void mend(Sword given) { rack.remove(given); broken = false; gold -= given.edge() + given.runes(); }
        @Query String show() { return gold + " " + broken + " " + rack; }
        """);

    assertThat(call(withOlderSword("ana", "mend"))).isInstanceOf(Answer.Confirmed.class);
    assertThat(shown()).isEqualTo("7 false []");
  }

  @ParameterizedTest
  @ValueSource(strings = {"post", "fetch"})
  void norIsANewFieldOfAClassPutBackToItsInitialValue(String method) {
    deployAndCarve(
        Instances.SINGLE,
        """
        static class Sword { long edge; long runes = 3; }
        Sword sword = new Sword();
        @Update void carve() { sword.runes = 7; }
        @Update void wield(Sword given) { sword = given; }
        @Update void post(UpdateContext context, Sword given) { context.send(KnightRef.to("ana").wield(given)); }
        @Task static java.util.concurrent.CompletableFuture<Long> fetch(TaskContext context, Sword given) {
          return KnightRef.of(context, "ana").wield(given).thenApply(_ -> 0L);
        }
        @Query String show() { return sword.edge + " " + sword.runes; }
        """);

    call(withOlderSword("bo", method));

    assertThat(shown()).isEqualTo("0 7");
  }

  /** Once it is stored, the zero is a value like any other. */
  @Test
  @ExpectedToFail("K11")
  void norDoesASwordThatAnotherActorHasKeptForAWhile() {
    deployAndCarve(Instances.SINGLE, WHOLE);
    call(withOlderSword("bo", "wield"));

    call(request("bo", "postOwn"));

    assertThat(shown()).endsWith(" 1");
  }

  /** No node knew of runes when it took the old call, so none could have turned it away. */
  @Test
  @ExpectedToFail("K11")
  void evenIfAnOldNodeStoredIt() {
    knight =
        CompiledActors.type(
            "Knight",
            Instances.SINGLE,
            """
            record Sword(long edge) {}
            Sword sword = new Sword(0);
            @Update void wield(Sword given) { sword = given; }
            """);
    scenario.deploy(new Catalog(List.of(knight)));
    call(withOlderSword("bo", "wield"));
    deployAndCarve(Instances.SINGLE, WHOLE);

    call(request("bo", "postOwn"));

    assertThat(shown()).endsWith(" 1");
  }

  private void deployAndCarve(Instances kind, String source) {
    knight = CompiledActors.type("Knight", kind, source);
    scenario.deploy(new Catalog(List.of(knight)));
    assertThat(call(request("ana", "carve"))).isInstanceOf(Answer.Confirmed.class);
  }

  private Request request(String key, String method) {
    return CompiledActors.request(requireNonNull(knight), key, method, new Output());
  }

  /** A state with a sword's fields is encoded as that sword is. */
  private Request withOlderSword(String key, String method) {
    ActorType<?> blade = CompiledActors.type("Blade", Instances.SINGLE, "long edge = 5;");
    return CompiledActors.request(requireNonNull(knight), key, method, initialState(blade));
  }

  private static <A> Output initialState(ActorType<A> type) {
    Output out = new Output();
    type.writeState(type.create(), out);
    return out;
  }

  private Answer call(Request request) {
    List<Answer> answers = scenario.call(scenario.inWest, request);
    scenario.world.runForMs(3000);
    return answers.getLast();
  }

  private String shown() {
    Request show = request("ana", "show").withView(View.LATEST);
    byte[] result = requireNonNull(((Answer.Confirmed) call(show)).result());
    return (String) ((TypedMethod<?>) show.method()).decode(result);
  }
}
