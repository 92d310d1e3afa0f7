package dev.tern.testkit.simulation;

import static dev.tern.testkit.simulation.AddedFieldsTest.after;
import static dev.tern.testkit.simulation.AddedFieldsTest.hero;
import static dev.tern.testkit.simulation.AddedFieldsTest.newState;
import static dev.tern.testkit.simulation.AddedFieldsTest.schema;
import static dev.tern.testkit.simulation.AddedFieldsTest.shown;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.Migrations;
import dev.tern.api.spi.codec.Shape;
import dev.tern.core.data.MigrationCount;
import dev.tern.core.data.MigrationStep;
import dev.tern.core.data.StateReader;
import dev.tern.core.schema.Catalog;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Fields that are computed from old ones. Text before {@code ::} annotates the actor's class. */
final class MigrationTest {
  private static final String OLD = "int level = 3;";
  private static final String NEW =
      "long xp; @MigratedFrom(\"level\") static long xp(int level) { return 300 / level; }";
  private static final String DONE = "@Dropped(\"level\") :: long xp = 7;";
  private static final String RESUMED = "@Dropped(\"level\") :: " + NEW;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          int level = 3; | String tier; @MigratedFrom("level") static String tier(long level) { return "t" + level; } | {tier=t3}
          int a = 1, b = 2; | int sum, less; @MigratedFrom({"a", "b"}) static int sum(int a, int b) { return a + b; } @MigratedFrom("a") static int less(int a) { return -a; } | {less=-1, sum=3}
          String tags = "a b"; | final List<String> all = new ArrayList<>(List.of("new")); @MigratedFrom("tags") static List<String> all(String tags) { return List.of(tags.split(" ")); } | {all=[a, b]}
          record R(int cm) {} Map<Integer, List<R>> m = new LinkedHashMap<>(Map.of(1, List.of(new R(2)))); | record R(long mm) { @MigratedFrom("cm") static long mm(int cm) { return 10 * cm; } } Map<Long, List<R>> m; | {m={1=[{mm=20}]}}
          static class P { int x = 4; } P a = new P(), b = a, c = a; | static class P { int x; } P b, c; int x; @MigratedFrom("a") static int x(P a) { return a.x; } | {x=4, b={x=4}, c={x=4}}
          sealed interface I { record A(int n) implements I {} } I i = new I.A(1); | sealed interface I { record A(boolean any) implements I { @MigratedFrom("n") static boolean any(int n) { return n > 0; } } } I i; | {i={$type=A, any=true}}
          """)
  void aFieldIsComputedAsItLoadsAndAnOlderBuildThenRefusesTheState(
      String old, String now, String expected) {
    SchemaHistory history = after(old, now);
    Shape.Struct recorded = history.latest().stateOf("Hero").orElseThrow();
    Output saved = new Output();
    hero(now).rewrite(hero(now).state(), new Input(newState(old)), saved);

    assertThat(shown(hero(now), newState(old), history)).isEqualTo(expected);
    assertThat(shown(hero(now), saved.toBytes(), history)).isEqualTo(expected);
    assertThat(Migrations.dueIn(recorded, newState(old)))
        .isNotEmpty()
        .isEqualTo(Migrations.within(recorded));
    assertThat(Migrations.dueIn(recorded, saved.toBytes())).isEmpty();
    assertThatThrownBy(() -> shown(hero(old), saved.toBytes(), history))
        .hasMessageContaining("has migrated");
    assertThat(history.objection(schema(old))).containsAnyOf("has been migrated", "reads it as");
  }

  @Test
  void anOldFieldThatWasItselfAddedCountsOnlyWhereTheNewOneIsNotStored() {
    SchemaHistory history = after("", OLD, NEW, DONE);

    assertThat(shown(hero(NEW), newState(""), history)).isEqualTo("{xp=100}");
    assertThat(Migrations.dueIn(hero(NEW).state(), newState(""))).containsExactly("Hero.level");
    assertThat(shown(hero(NEW), newState(DONE), history)).isEqualTo("{xp=7}");
  }

  @Test
  void aBuildThatWouldLoseTheOldValuesIsRefused() {
    assertThat(after(OLD, OLD + " long xp;").objection(schema(NEW))).contains("stored already");
    assertThat(after("String level;").objection(schema(NEW))).contains("stored as String");
    assertThat(after(OLD, NEW).objection(schema("long xp;"))).contains("tern migrate");
    assertThat(after(OLD, NEW).latest().migrationsEndedBy(schema(DONE)))
        .isEqualTo(Map.of("Hero", Set.of("Hero.level")));
  }

  @ParameterizedTest
  @EnumSource
  void everyActorIsVisitedOnceNoOlderBuildRunsAndOneThatFailsIsCounted(Instances kind) {
    ActorType<?> old =
        CompiledActors.type("Hero", kind, OLD + "@Update void set(int to) { level = to; }");
    ActorType<?> now =
        CompiledActors.type(
            "Hero", kind, NEW + "@Update void set(int to) {} @Query long points() { return xp; }");
    Scenario scenario = new Scenario(Wiring.DIRECT);
    restart(scenario, old, scenario.cluster.nodes());
    for (int level = 0; level < 6; level++) {
      scenario.settled(
          level % 2 == 0 ? scenario.inWest : scenario.inEast,
          CompiledActors.request(old, "h" + level, "set", new Output().writeInt(level)));
    }
    restart(scenario, now, scenario.west.nodes());
    assertThatThrownBy(() -> migrate(scenario, now, true))
        .hasMessageContaining("east may run an older build");
    restart(scenario, now, scenario.east.nodes());

    assertThat(migrate(scenario, now, true))
        .isEqualTo(new MigrationCount(6, 0, 6, Map.of("Hero.level", 6L), ""));
    MigrationCount count = migrate(scenario, now, false);

    assertThat(count.migrated()).isEqualTo(5);
    assertThat(count.failure()).startsWith("h0: ");
    assertThat(migrate(scenario, now, true).left()).isOne();
    assertThat(
            scenario.confirmed(
                scenario.inWest, CompiledActors.request(now, "h5", "points", new Output())))
        .isEqualTo(60L);
    assertThat(scenario.cluster.count(HostStats.Event.SHARD_CRASHED)).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void anActorThatMissedAMigrationRefusesCallsUntilItIsResumed(Instances kind) {
    String set = "@Update void set(int to) {} @Query long points() { return xp; }";
    String dropped = "@Dropped(\"level\")";
    ActorType<?> old =
        CompiledActors.type("Hero", kind, OLD + "@Update void set(int to) { level = to; }");
    ActorType<?> done = CompiledActors.type(dropped, "Hero", kind, "long xp;" + set);
    ActorType<?> resumed = CompiledActors.type(dropped, "Hero", kind, NEW + set);
    var points = CompiledActors.request(done, "h", "points", new Output());
    Scenario scenario = new Scenario(Wiring.DIRECT);
    restart(scenario, old, scenario.cluster.nodes());
    scenario.settled(
        scenario.inWest, CompiledActors.request(old, "h", "set", new Output().writeInt(5)));
    restart(scenario, CompiledActors.type("Hero", kind, NEW + set), scenario.cluster.nodes());
    restart(scenario, done, scenario.cluster.nodes());

    List<Answer> answers = scenario.call(scenario.inWest, points);
    scenario.world.runUntil(() -> !answers.isEmpty(), 60_000);
    assertThat(answers.getFirst())
        .isInstanceOfSatisfying(
            Answer.Refused.class, it -> assertThat(it.reason()).contains("cannot read the state"));

    restart(scenario, resumed, scenario.cluster.nodes());
    assertThat(migrate(scenario, resumed, false).migrated()).isOne();
    restart(scenario, done, scenario.cluster.nodes());

    assertThat(scenario.confirmed(scenario.inWest, points)).isEqualTo(60L);
    assertThat(scenario.cluster.count(HostStats.Event.SHARD_CRASHED)).isZero();
  }

  @Test
  void aMissedMigrationIsKnownAfterLaterBuildsAndAfterARestore() {
    String later = DONE + " int gems;";
    for (SchemaHistory history :
        List.of(
            after(OLD, NEW, DONE, later),
            after(OLD, NEW, DONE, later, RESUMED + " int gems;", later),
            after(NEW, later).afterRestoring(after(OLD)),
            after(later).afterRestoring(after(OLD, NEW)))) {
      assertThatThrownBy(() -> shown(hero(later), newState(OLD), history))
          .hasMessageContaining("Hero.level has not been migrated");
      assertThat(shown(hero(later), newState(DONE), history)).contains("xp=7");
    }
    assertThat(shown(hero(NEW), newState(OLD), after(OLD, NEW, DONE, NEW))).isEqualTo("{xp=100}");
  }

  @Test
  void aSecondMigrationDoesNotHideThatTheFirstWasMissed() {
    String second =
        "@Dropped(\"level\") :: long rank; @MigratedFrom(\"xp\") static long rank(long xp) { return xp; }";
    String both =
        "@Dropped(\"level\") :: long rank; @MigratedFrom({\"level\", \"xp\"}) static long rank(int level, long xp) { return level > 0 ? 300 / level : xp; }";
    SchemaHistory history = after(OLD, NEW, DONE, second, both);

    assertThatThrownBy(() -> shown(hero(second), newState(OLD), history))
        .hasMessageContaining("Hero.level has not been migrated");
    assertThat(shown(hero(second), newState(DONE), history)).isEqualTo("{rank=7}");
    assertThat(shown(hero(both), newState(OLD), history)).isEqualTo("{rank=100}");
  }

  @Test
  void anOldFieldWithinTheValueThatAFieldWasAddedWithIsCounted() {
    String pet = "static class P { %s } P pet = new P();";
    ActorType<?> now = hero(pet.formatted(NEW));

    assertThat(Migrations.dueIn(now.state(), newState(""))).containsExactly("P.level");
    assertThat(Migrations.dueIn(now.state(), newState(pet.formatted(NEW)))).isEmpty();
  }

  static void restart(Scenario scenario, ActorType<?> type, List<SimNode> nodes) {
    scenario.cluster.deploy(
        new Catalog(Stream.concat(Simulation.PROBES.types().stream(), Stream.of(type)).toList()));
    nodes.forEach(SimNode::crash);
    nodes.forEach(SimNode::start);
    scenario.world.runForMs(15_000);
  }

  private static MigrationCount migrate(Scenario scenario, ActorType<?> type, boolean dryRun) {
    StateReader reader =
        new StateReader((query, then) -> scenario.inWest.caller().query(query, 0, then));
    MigrationCount count = MigrationCount.NONE;
    for (String cursor = ""; cursor != null; ) {
      var step = MigrationStep.take(reader, type, dryRun, cursor);
      assertThat(scenario.world.runUntil(step::isDone, 20_000)).isTrue();
      count = count.plus(step.join().count());
      cursor = step.join().cursor();
    }
    return count;
  }
}
