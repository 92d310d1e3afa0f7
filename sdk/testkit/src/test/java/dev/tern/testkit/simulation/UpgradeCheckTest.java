package dev.tern.testkit.simulation;

import static dev.tern.testkit.simulation.AddedFieldsTest.after;
import static dev.tern.testkit.simulation.AddedFieldsTest.hero;
import static dev.tern.testkit.simulation.AddedFieldsTest.newState;
import static dev.tern.testkit.simulation.AddedFieldsTest.schema;
import static dev.tern.testkit.simulation.AddedFieldsTest.shown;
import static dev.tern.testkit.simulation.AddedFieldsTest.then;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.schema.Schema;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.core.schema.TypeQualifiers;
import dev.tern.core.schema.UpgradeCheck;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The first build on what an earlier release recorded. */
final class UpgradeCheckTest {
  private static final String FIRST = "static class Pet {} Pet pet;";
  private static final String GROWN = "static class Pet { int age = 3; } Pet pet;";

  @ParameterizedTest
  @EnumSource(names = {"NONE", "CLASSES", "INITIAL_VALUES"})
  void itMayChangeNoTypeIfAStateCanLackAField(TypeQualifiers marks) {
    SchemaHistory old = recordedWith(marks, FIRST, GROWN);

    assertThat(UpgradeCheck.objectionToTypes(old, schema("record Pet(int age) {} Pet pet;"), false))
        .isNotEmpty();
    assertThat(UpgradeCheck.objectionToTypes(old, schema(GROWN.replace("3", "7")), false))
        .contains("host.types_unchanged");
    assertThat(UpgradeCheck.objectionToTypes(old, schema(GROWN + " int gems;"), true))
        .contains("changes what is stored");
    assertThat(UpgradeCheck.objectionToTypes(old, schema(GROWN), true)).isEmpty();
  }

  @Test
  void noWordIsNeededForTheNextBuildOrIfTheSchemaNeverChanged() {
    SchemaHistory upgraded = recordedWith(TypeQualifiers.NONE, FIRST, GROWN).with(schema(GROWN));
    SchemaHistory unchanged = recordedWith(TypeQualifiers.NONE, FIRST);

    assertThat(UpgradeCheck.objectionToTypes(upgraded, schema(GROWN + " int gems;"), false))
        .isEmpty();
    assertThat(UpgradeCheck.objectionToTypes(unchanged, schema(GROWN), false)).isEmpty();
  }

  @Test
  void aListDoesNotBecomeADequeAfterOneUnmarkedSchema() {
    SchemaHistory old = recordedWith(TypeQualifiers.NONE, "List<String> turns;");

    assertThat(UpgradeCheck.objectionToTypes(old, schema("Deque<String> turns;"), false))
        .isNotEmpty();
    assertThat(UpgradeCheck.objectionToTypes(old, schema("Deque<String> turns;"), true)).isEmpty();
    assertThat(
            UpgradeCheck.objectionToTypes(old, schema("List<String> turns; Deque<Long> d;"), false))
        .isEmpty();
  }

  @Test
  void aBackupIsHeldToTheSameUnlessTheClusterWasUpgradedFromIt() {
    SchemaHistory backup = recordedWith(TypeQualifiers.NONE, FIRST, GROWN);
    SchemaHistory upgraded = then(backup, GROWN, GROWN + " int gems;");

    assertThat(
            UpgradeCheck.objectionToRestoring(
                backup, after("record Pet(int age) {} Pet pet;"), false))
        .contains("--types-unchanged");
    assertThat(UpgradeCheck.objectionToRestoring(backup, after(GROWN + " int gems;"), true))
        .contains("changes what is stored");
    assertThat(UpgradeCheck.objectionToRestoring(backup, after(GROWN), true)).isEmpty();
    assertThat(UpgradeCheck.objectionToRestoring(backup, upgraded, false)).isEmpty();
  }

  @Test
  void aFieldThatWasAddedUnrecordedKeepsTheInitialValueThatItHadAtTheUpgrade() {
    String first = "int edge;";
    String second = "int edge, wear = 100;";
    String third = "int edge, wear = 7;";
    SchemaHistory old = formatFour(first, second);
    SchemaHistory restored = after(second).afterRestoring(old).withValuesOf(List.of(hero(second)));

    assertThat(List.of(then(old, second, third), then(restored, third)))
        .extracting(it -> shown(hero(third), newState(first), it))
        .containsOnly("{edge=0, wear=100}");
  }

  @Test
  void soDoesOneInAClusterThatALaterReleaseTookOverWithoutRecordingIt() {
    String second = "int edge, wear = 100;";
    String third = "int edge, wear = 7;";

    SchemaHistory history = then(formatSix("int edge;", second), second, third);

    assertThat(shown(hero(third), newState("int edge;"), history)).isEqualTo("{edge=0, wear=100}");
  }

  @Test
  @ExpectedToFail("D113")
  void evenIfTheBuildThatComesWithThisReleaseChangesIt() {
    String third = "int edge, wear = 7;";

    SchemaHistory history = then(formatSix("int edge;", "int edge, wear = 100;"), third);

    assertThat(shown(hero(third), newState("int edge;"), history)).isEqualTo("{edge=0, wear=100}");
  }

  @Test
  void butNoBuildOfSuchAClusterIsRefusedForIt() {
    String large = "byte[] map = new byte[300_000]; { new Random(1).nextBytes(map); }";
    String apart =
        " static class Cat { int age = 1; } static class Dog { int age = 2; } Cat a; Dog b;";
    String merged = " static class Pet { int age = 3; } Pet a; Pet b;";
    SchemaHistory history = then(formatSix(apart, large + apart), large + apart);
    String next = large.replace("Random(1)", "Random(2)") + merged;

    assertThat(history.objection(schema(next))).isEmpty();
    assertThat(then(history, next).objection(schema(next + " int gems;"))).isEmpty();
  }

  @Test
  void oneThatCannotBeRecordedStopsNeitherTheBuildNorTheOthers() {
    String first =
        "int[] a = {1}; int[] b = a; byte[] map = new byte[300_000]; { new Random(1).nextBytes(map); }";
    String second = first + " int wear = 100;";
    String third = first + " int wear = 7;";

    assertThat(shown(hero(third), newState(first), then(formatFour(first, second), second, third)))
        .contains("wear=100");
  }

  @Test
  void oneThatSharesAnObjectKeepsItsValueToo() {
    String first = "List<Integer> all = new ArrayList<>(List.of(1));";
    String second = first + " List<Integer> worn = all;";
    String third = second.replace("of(1)", "of(7)");

    assertThat(shown(hero(third), newState(first), then(formatFour(first, second), second, third)))
        .isEqualTo("{all=[1], worn=[1]}");
  }

  @Test
  void aBuildThatChangesOneThatIsTooLargeToRecordIsRefused() {
    String large = "int edge; byte[] map = new byte[300_000]; { new Random(1).nextBytes(map); }";
    SchemaHistory history = then(formatFour("int edge;", large), large, large + " int gems;");
    String changed = large.replace("Random(1)", "Random(2)") + " int gems;";

    assertThatThrownBy(() -> then(history, changed))
        .hasMessageContaining("changes the initial value of Hero.map");
    assertThat(history.addedFields().lackValuesOf(hero(changed))).isTrue();
  }

  @Test
  void butNotIfNoTwoObjectsEverHadTheSame() {
    String large = "int edge; byte[] map = new byte[300_000]; { new Random().nextBytes(map); }";

    assertThat(then(formatFour("int edge;", large), large, large + " int gems;").deployed())
        .hasSize(4);
  }

  @Test
  void aListThatBecameADequeUnseenCanBeMigratedWithItsNulls() {
    String list = "List<String> turns = Arrays.asList(\"ana\", null);";
    String migrating =
        "int count; @MigratedFrom(\"turns\") static int count(List<String> turns) { return turns.size(); }";
    SchemaHistory history =
        recordedWith(TypeQualifiers.NONE, list).with(schema("Deque<String> turns;"));

    assertThat(history.objection(schema(migrating))).isEmpty();
    assertThat(shown(hero(migrating), newState(list), history)).isEqualTo("{count=2}");
  }

  @Test
  void besideOldTasksItMayDropNoFieldOfAParameter() {
    String first = "record Goods(int count, String label) {} @Update void take(List<Goods> all) {}";
    String dropping = "@Dropped(\"label\") " + first.replace(", String label", "");

    assertThat(UpgradeCheck.objectionOfOldTasks(after(first), schema(dropping)))
        .contains("Goods.label");
    assertThat(UpgradeCheck.objectionOfOldTasks(after(first), schema(first.replace("int", "long"))))
        .isEmpty();
  }

  /** Two builds, with no record of the fields that the second added. */
  private static SchemaHistory formatFour(String first, String second) {
    return withNoRecordOfFields(
        schema(first).withOnly(TypeQualifiers.CLASSES),
        schema(second).withOnly(TypeQualifiers.CLASSES));
  }

  /** The same, once a release has recorded the second's tasks, and so hidden its age. */
  private static SchemaHistory formatSix(String first, String second) {
    return withNoRecordOfFields(schema(first).withOnly(TypeQualifiers.CLASSES), schema(second));
  }

  private static SchemaHistory withNoRecordOfFields(Schema first, Schema last) {
    Output out = new Output();
    last.write(out);
    out.writeList(List.of(first, last), (it, _) -> out.writeLong(it.fingerprint()));
    return SchemaHistory.read(new Input(out.writeByte(0).toBytes()));
  }

  private static SchemaHistory recordedWith(TypeQualifiers marks, String... builds) {
    SchemaHistory history = SchemaHistory.NONE;
    for (String build : builds) {
      history = history.with(schema(build).withOnly(marks));
    }
    return history;
  }
}
