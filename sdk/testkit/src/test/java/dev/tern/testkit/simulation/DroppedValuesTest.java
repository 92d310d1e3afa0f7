package dev.tern.testkit.simulation;

import static dev.tern.testkit.simulation.AddedFieldsTest.after;
import static dev.tern.testkit.simulation.AddedFieldsTest.newState;
import static dev.tern.testkit.simulation.AddedFieldsTest.schema;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.schema.DroppedValues;
import dev.tern.core.schema.SchemaHistory;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What counts as a value that a drop would lose. */
final class DroppedValuesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          long gold = 1;                                     | @Dropped("gold") :: | Hero.gold
          String a = "x"; int[] b = {0, 1}; Long c = 2L;     | @Dropped({"a", "b", "c"}) :: | Hero.a Hero.b Hero.c
          List<Long> a = List.of(0L); Instant b = Instant.EPOCH; | @Dropped({"a", "b"}) :: | Hero.a Hero.b
          record P(int x, int y) {} Map<String, List<P>> m = Map.of("k", List.of(new P(1, 0), new P(0, 2))); | @Dropped("y") record P(int x) {} Map<String, List<P>> m; | P.y
          enum R { A, B, C } Set<R> r = Set.of(R.A, R.B);    | @Dropped({"B", "C"}) enum R { A } Set<R> r; | R.B
          sealed interface S {} record A() implements S {} record B() implements S {} S s = new B(); | @Dropped("B") sealed interface S {} record A() implements S {} S s; | S.B
          """)
  void aValueIsFoundAtAnyDepth(String stored, String dropping, String names) {
    assertThat(held(stored, after(stored), dropping)).containsExactly(names.split(" "));
  }

  @Test
  void zeroNullAndEmptyAreNone() {
    String stored =
        "record P(int x) {} long a; String b = \"\"; List<P> c = List.of(); P d = new P(0); Instant e;"
            + " int[] f = {0}; Optional<P> g = Optional.empty(); java.math.BigDecimal h = java.math.BigDecimal.ZERO; long kept = 1;";
    String dropping =
        "@Dropped({\"a\", \"b\", \"c\", \"d\", \"e\", \"f\", \"g\", \"h\"}) :: long kept;";

    assertThat(after(stored).dropsToCount(schema(dropping)).get("Hero")).hasSize(8);
    assertThat(held(stored, after(stored), dropping)).isEmpty();
  }

  @Test
  void anActorFromBeforeAFieldHoldsWhatThatWasAddedWith() {
    SchemaHistory history = after("int gold = 1;", "long gold, gems = 5, opals;");

    assertThat(held("int gold = 1;", history, "@Dropped({\"gold\", \"gems\", \"opals\"}) ::"))
        .containsExactly("Hero.gems", "Hero.gold");
  }

  @Test
  void aClusterThatHasSkippedAMigrationFindsItsOldField() {
    String first = "int level = 7;";

    assertThat(held(first, after(first), "@Dropped(\"level\") :: String tier;"))
        .containsExactly("Hero.level");
  }

  @Test
  void nothingIsCountedThatIsDiscardedOrWasDroppedBefore() {
    String first = "long gold = 1;";
    String discarding = "@Dropped(discarded = \"gold\") ::";

    assertThat(after(first).dropsToCount(schema(discarding))).isEmpty();
    assertThat(after(first).dropsToCount(schema("@Dropped(Dropped.EVERYTHING) ::"))).isEmpty();
    assertThat(
            after(first, discarding, "@Dropped(\"gold\") ::")
                .dropsToCount(schema("@Dropped(\"gold\") :: int gems;")))
        .isEmpty();
  }

  private static Set<String> held(String stored, SchemaHistory history, String dropping) {
    assertThat(history.objection(schema(dropping))).isEmpty();
    return new DroppedValues("Hero", history.latest(), history.addedFields(), schema(dropping))
        .heldIn(newState(stored));
  }
}
