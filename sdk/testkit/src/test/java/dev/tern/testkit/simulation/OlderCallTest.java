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
import dev.tern.core.schema.Catalog;
import dev.tern.core.schema.Schema;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.core.schema.TypeQualifiers;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No build may take a parameter for which an older call has no value. */
final class OlderCallTest {
  private static final String FUTURE = "java.util.concurrent.CompletableFuture<Long>";
  private static final String OLDER =
      """
      record Sword(long edge) {}
      Sword sword = new Sword(0);
      @Update void wield(Sword given) { sword = given; }
      @Query Sword sword() { return sword; }
      @Task static %s handBack(TaskContext context) {
        KnightRef ana = KnightRef.of(context, "ana");
        return ana.sword().thenCompose(ana::wield).thenApply(_ -> 0L);
      }
      """
          .formatted(FUTURE);
  private static final String STORED_SWORD =
      """
      record Sword(long edge, long runes) {}
      Sword sword = new Sword(0, 0);
      @Update void carve() { sword = new Sword(sword.edge(), 1); }
      @Query Sword sword() { return sword; }
      @Query String show() { return sword.edge() + " " + sword.runes(); }
      """;
  private static final String GROWN =
      STORED_SWORD + "@Update void wield(Sword given) { sword = given; }";
  private static final String AS_ADVISED =
      STORED_SWORD
          + """
          record Blade(long edge) {}
          @Update void wield(Blade given) { sword = new Sword(given.edge(), sword.runes()); }
          @Update void wieldWhole(Sword given) { sword = given; }
          """;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private @Nullable ActorType<?> knight;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          record Sword(long edge%s) {}         | , long runes              | Sword
          record Sword(long edge%s) {}         | , Optional<Boolean> runes | Sword
          record Sword(long edge%s) {}         | , @org.jspecify.annotations.Nullable String runes | Sword
          static class Sword { long edge; %s } | boolean runes = true;     | Sword
          record Sword(long edge%s) {}         | , List<Long> runes        | Optional<Map<String, List<Sword>>>
          record Sword(long edge%s) {}         | , long runes              | Map<Sword, Long>
          record Sword(long edge%s) {} record Rack(Rack next, Set<Sword> all) {} | , long runes | Rack
          """)
  void aNewFieldAnywhereInAParameterIsRefused(String types, String added, String parameter) {
    for (String method :
        List.of(
            "@Update void take(%s given) {}".formatted(parameter),
            "@Task static %s take(TaskContext context, %s given) { return null; }"
                .formatted(FUTURE, parameter))) {
      String source = types + " Sword sword; " + method;

      assertThat(after(source.formatted("")).objection(schema(source.formatted(added))))
          .contains(
              "Knight.take(given)", "gains the field Sword.runes", "a copy of Sword as it was");
    }
  }

  @Test
  void butNotInWhatIsOnlyStoredReturnedOrAskedWith() {
    String source =
        "record Sword(long edge%s) {} Sword sword; @Query Sword like(Sword it) { return it; }";

    assertThat(after(source.formatted("")).objection(schema(source.formatted(", long runes"))))
        .isEmpty();
  }

  @Test
  void itIsRefusedAfterAnUpgradeOfTernToo() {
    assertThat(recordedByTheLastRelease(OLDER).objection(schema(GROWN))).contains("Sword.runes");
  }

  /** The last release recorded no tasks, so to it all these builds were the same. */
  @Test
  void soItIsInATaskThatWasAddedSince() {
    String task =
        "record Order(long size%s) {} @Task static %s fill(TaskContext context, Order it) { return null; }";
    SchemaHistory history =
        recordedByTheLastRelease(OLDER)
            .with(schema(OLDER))
            .with(schema(OLDER + task.formatted("", FUTURE)));

    assertThat(history.objection(schema(OLDER + task.formatted(", long tip", FUTURE))))
        .contains("Order.tip")
        .doesNotContain("deployed before");
  }

  @Test
  void onlyTheBackupOfAReleaseThatAllowedItCanBeRestoredAcrossIt() {
    assertThat(after(GROWN).objectionToRestoring(recordedByTheLastRelease(OLDER))).isEmpty();
    assertThat(after(GROWN).objectionToRestoring(after(OLDER))).contains("Sword.runes");
  }

  @ParameterizedTest
  @EnumSource
  void theAdviceIsAdmittedAndServesOlderCallsWithoutErasing(Instances kind) {
    assertThat(after(OLDER).objection(schema(AS_ADVISED))).isEmpty();
    deployAndCarve(kind, AS_ADVISED);

    assertThat(call(withOlderSword("ana", "wield"))).isInstanceOf(Answer.Confirmed.class);

    assertThat(shown()).isEqualTo("5 1");
  }

  /** It was sent the runes, and must not pass them to a parameter that has no place for them. */
  @Test
  void soIsAnOlderCallerThatPassesBackTheSwordWhichItRead() {
    deployAndCarve(Instances.SINGLE, AS_ADVISED);
    scenario.cluster.deployUnchecked(new Catalog(List.of(type(OLDER))));
    scenario.east.nodes().forEach(SimNode::crash);
    scenario.east.nodes().forEach(SimNode::start);
    scenario.world.runForMs(15_000);

    Request handBack = CompiledActors.request(type(OLDER), "bo", "handBack", new Output());

    assertThat(scenario.settled(scenario.inEast, handBack)).isInstanceOf(Answer.Confirmed.class);
    assertThat(shown()).isEqualTo("0 1");
  }

  @ParameterizedTest
  @EnumSource
  void aReminderFromBeforeTheRecordGrewGetsItsFallbackOrIsADeadLetter(Instances kind) {
    String reminding =
        """
        long returned;
        @Update void takeBack() { returned++; }
        @Update void later(UpdateContext context, Sword it) {
          Letter wield = KnightRef.self().wield(it);
          context.remind("alone", Duration.ofSeconds(60), wield);
          context.remind("backed", Duration.ofSeconds(60), wield.orElse(KnightRef.self().takeBack()));
        }
        """;
    deployAndCarve(kind, OLDER + reminding + "@Update void carve() {}");
    assertThat(call(withOlderSword("ana", "later"))).isInstanceOf(Answer.Confirmed.class);
    deployAndCarve(
        kind, GROWN.replace("sword.runes(); }", "sword.runes() + \" \" + returned; }") + reminding);

    scenario.world.runForMs(120_000);

    assertThat(shown()).isEqualTo("0 1 1");
    assertThat(scenario.cluster.nodes().stream().mapToLong(SimNode::deadLetters).sum()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"SINGLE, wield", "MULTI, wield", "SINGLE, fetch"})
  void aCallThatLacksTheComponentIsInvalid(Instances kind, String method) {
    deployAndCarve(
        kind,
        GROWN
            + """
            @Task static %s fetch(TaskContext context, Sword it) {
              return KnightRef.of(context, "ana").wield(it).thenApply(_ -> 0L);
            }
            """
                .formatted(FUTURE));

    assertThat(call(withOlderSword("ana", method)))
        .isInstanceOfSatisfying(
            Answer.Invalid.class, it -> assertThat(it.reason()).contains("lack Sword.runes"));
    assertThat(shown()).isEqualTo("0 1");
  }

  @Test
  void aTentativeUpdateThatLacksItIsRejectedByItsSequencer() {
    deployAndCarve(Instances.MULTI, GROWN);
    scenario.cluster.deployUnchecked(
        new Catalog(List.of(CompiledActors.type("Knight", Instances.MULTI, OLDER))));
    scenario.east.nodes().forEach(SimNode::crash);
    scenario.east.nodes().forEach(SimNode::start);
    scenario.world.runForMs(15_000);

    List<Answer> answers = scenario.call(scenario.inEast, withOlderSword("ana", "wield"));
    scenario.world.runForMs(5000);

    assertThat(answers.getFirst()).isInstanceOf(Answer.Tentative.class);
    assertThat(answers.getLast())
        .isInstanceOfSatisfying(
            Answer.Rejected.class, it -> assertThat(it.reason()).contains("lack Sword.runes"));
    assertThat(shown()).isEqualTo("0 1");
  }

  @ParameterizedTest
  @CsvSource({
    "SINGLE, Optional<String>, Optional.of(\"ice\")",
    "MULTI, Optional<String>, Optional.of(\"ice\")",
    "SINGLE, @org.jspecify.annotations.Nullable String, \"ice\""
  })
  void aReminderThatLacksAnOptionalFieldErasesNothing(Instances kind, String type, String ice) {
    String shared =
        """
        Sword sword;
        @Update void wield(Sword given) { sword = given; }
        @Query String show() { return sword.toString(); }
        @Update void later(UpdateContext context, Sword it) {
          context.remind("wield", Duration.ofSeconds(60), KnightRef.self().wield(it));
        }
        """;
    deployAndCarve(kind, shared + "record Sword(long edge) {} @Update void carve() {}");
    assertThat(call(withOlderSword("ana", "later"))).isInstanceOf(Answer.Confirmed.class);
    deployAndCarve(
        kind,
        shared
            + "record Sword(long edge, %s rune) {} @Update void carve() { sword = new Sword(6, %s); }"
                .formatted(type, ice));

    scenario.world.runForMs(120_000);

    assertThat(shown()).contains("edge=6", "ice");
    assertThat(scenario.cluster.nodes().stream().mapToLong(SimNode::deadLetters).sum()).isOne();
  }

  @Test
  @ExpectedToFail("K11")
  void oneThatWouldEraseNothingIsRun() {
    String shared =
        """
        long edge;
        @Update void wield(Sword given) { edge = given.edge(); }
        @Update void carve() {}
        @Query String show() { return "edge=" + edge; }
        @Update void later(UpdateContext context, Sword it) {
          context.remind("wield", Duration.ofSeconds(60), KnightRef.self().wield(it));
        }
        """;
    deployAndCarve(Instances.SINGLE, shared + "record Sword(long edge) {}");
    assertThat(call(withOlderSword("ana", "later"))).isInstanceOf(Answer.Confirmed.class);
    deployAndCarve(Instances.SINGLE, shared + "record Sword(long edge, long runes) {}");

    scenario.world.runForMs(120_000);

    assertThat(shown()).isEqualTo("edge=5");
  }

  private static SchemaHistory after(String source) {
    return SchemaHistory.NONE.with(schema(source));
  }

  private static SchemaHistory recordedByTheLastRelease(String source) {
    return SchemaHistory.NONE.with(schema(source).withOnly(TypeQualifiers.INITIAL_VALUES));
  }

  private static Schema schema(String source) {
    return Schema.of(List.of(type(source)));
  }

  private static ActorType<?> type(String source) {
    return CompiledActors.type("Knight", Instances.SINGLE, source);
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
