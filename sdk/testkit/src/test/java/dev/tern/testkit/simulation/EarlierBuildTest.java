package dev.tern.testkit.simulation;

import static dev.tern.testkit.simulation.AddedFieldsTest.after;
import static dev.tern.testkit.simulation.AddedFieldsTest.hero;
import static dev.tern.testkit.simulation.AddedFieldsTest.newState;
import static dev.tern.testkit.simulation.AddedFieldsTest.schema;
import static dev.tern.testkit.simulation.AddedFieldsTest.shown;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.NewerArgument;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.Codec;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No build makes up a value because of one that came before or after it. */
final class EarlierBuildTest {
  private static final String MOVING = "long gold = 100, coins;";
  private static final String DROPPING = "@Dropped(\"gold\") :: long coins = 100;";

  @Test
  void aDroppedFieldDoesNotComeBackWithItsInitialValue() {
    assertThatThrownBy(() -> shown(hero(MOVING), newState(DROPPING), after(MOVING)))
        .hasMessageContaining("Hero.gold, or dropped it");
    assertThat(after(MOVING, DROPPING).objection(schema(MOVING))).contains("which was dropped");
  }

  @Test
  void norIsItMadeUpInAnArgumentOrAResult() {
    Output sent = new Output();
    codecOf(DROPPING).write(hero(DROPPING).create(), sent, 0);

    assertThatThrownBy(() -> codecOf(MOVING).read(new Input(sent.toBytes()), 0))
        .isInstanceOf(NewerArgument.class);
  }

  @Test
  void aBuildThatNeverHadTheFieldTakesItsMarkForNothing() {
    Input in =
        new Input(newState("@Dropped(\"age\") record Pet(int legs) {} Pet pet = new Pet(4);"));
    Object actor = hero("record Pet(int legs) {} Pet pet;").readState(in);

    assertThat(in.unknownFields() != null && in.unknownFields().hasNewerWithin(actor)).isFalse();
  }

  @Test
  void butOneThatWasCarriedAlongIsRead() {
    byte[] state = savedAgain(hero(DROPPING), newState("long gold = 7, coins;"));

    assertThat(shown(hero(MOVING), state, after(MOVING, DROPPING))).contains("gold=7");
  }

  @Test
  void aStateIsRefusedIfAnAdapterWouldLoseANewField() {
    String build =
        "@Adapters(Hero.A.class) :: static final class S {} record F(long edge%s) {} S sword = new S();"
            + " static class A implements ValueAdapter<S, F> { public F toStored(S s) { return new F(3%s); }"
            + " public S fromStored(F f) { return new S(); } }";
    String first = String.join("", build.split("%s"));
    String later = build.replaceFirst("%s", ", long runes").replace("%s", ", 5");

    assertThatThrownBy(() -> shown(hero(first), newState(later), after(first)))
        .hasMessageContaining("adapter would lose");
  }

  @Test
  void thereIsNoWayBackPastAFieldThatMayShareAnObject() {
    String first = "static class Pet { long level; } List<Pet> pets;";

    assertThat(after(first, first + " Pet favourite;").objection(schema(first)))
        .contains("Hero.favourite");
    assertThat(after(first, first + " List<String> titles;").objection(schema(first))).isEmpty();
  }

  @Test
  void aClusterCannotSkipAMigration() {
    String first = "int level;";
    String migrating =
        "String tier; @MigratedFrom(\"level\") static String tier(int level) { return \"t\" + level; }";
    String last = "@Dropped(migrated = \"level\") :: String tier;";

    assertThat(after(first).objection(schema(last))).contains("has not begun here");
    assertThat(after(last).objectionToRestoring(after(first))).contains("has not begun here");
    assertThat(after(first, migrating).objection(schema(last))).isEmpty();
  }

  @Test
  void aResumedMigrationIsGivenNoValueThatWasNeverComputed() {
    String first = "int level = 70;";
    String second =
        "String tier = \"t1\"; @MigratedFrom(\"level\") static String tier(int level) { return \"t\" + level; }";
    String third = "@Dropped(migrated = \"level\") :: String tier = \"t1\";";
    String fourth =
        "@Dropped(migrated = \"level\") :: String rank; @MigratedFrom(\"tier\") static String rank(String tier) { return tier; }";
    String both =
        "@Dropped(migrated = \"level\") :: String rank; @MigratedFrom({\"level\", \"tier\"}) static String rank(int level, String tier) { return tier != null ? tier : \"t\" + level; }";

    assertThat(shown(hero(both), newState(first), after(first, second, third, fourth, both)))
        .isEqualTo("{rank=t70}");
  }

  /** A stated limit: the releases that took over from disk format 4 recorded no such value. */
  @Test
  void aFieldThatWasAddedUnrecordedHasTheInitialValueOfTheRunningBuild() {
    String second = "int edge, wear = 100;";
    String third = "int edge, wear = 7;";

    assertThat(shown(hero(third), newState("int edge;"), after(second, third)))
        .isEqualTo("{edge=0, wear=7}");
  }

  @Test
  @ExpectedToFail("U2008")
  void norIsThereAWayBackPastAFieldThatSharesACollection() {
    String first = "List<String> names = new ArrayList<>();";
    String later = first + " List<String> shown; @Update void show() { shown = names; }";

    assertThat(after(first, later).objection(schema(first))).isNotEmpty();
  }

  @SuppressWarnings("unchecked") // It is given only its own type's objects.
  private static Codec<Object> codecOf(String build) {
    return (Codec<Object>) Objects.requireNonNull(hero(build).state().codec());
  }

  private static <A> byte[] savedAgain(ActorType<A> type, byte[] state) {
    Input in = new Input(state);
    A actor = type.readState(in);
    Output out = new Output();
    out.setUnknownFields(in.unknownFields());
    type.writeState(actor, out);
    return out.toBytes();
  }
}
