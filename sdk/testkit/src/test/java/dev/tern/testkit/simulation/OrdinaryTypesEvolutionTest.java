package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.NewerArgument;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.Codecs;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Names;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.Sizes;
import dev.tern.core.schema.Schema;
import dev.tern.core.schema.SchemaHistory;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What the schema check says of changes to sealed, generic and adapted types, and that it is true.
 */
final class OrdinaryTypesEvolutionTest {
  private static final String USES =
      """
      List<Item> bag = new ArrayList<>(List.of(new Axe(3)));
      @Update void take(Item it) { bag.add(it); }
      @Query String show() { return bag.toString(); }
      """;
  private static final String AXE =
      "sealed interface Item {} record Axe(int edge) implements Item {}";
  private static final String BOW = "record Bow() implements Item {}";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          List<Integer> x = List.of(1, 2);                             | Long[] x;                          | [[1, 2]]
          String[] x = {"a"};                                          | List<String> x;                    | [[a]]
          byte[] x = {5};                                              | BitSet x;                          | [{0, 2}]
          SortedMap<Month, Integer> x; { x = new TreeMap<>(Map.of(Month.MAY, 1)); } | EnumMap<Month, Long> x; | [{MAY=1}]
          record Box(int it) {} Box x = new Box(1);                    | record Box<T>(long it, T more) {} Box<Year> x; | [Box[it=1, more=null]]
          record Box<T>(T it) {} Box<Integer> x = new Box<>(1);        | record Box<T>(T it) {} Box<Long> x; | [Box[it=1]]
          static class A<T> { T it; } static class B extends A<Year> { { it = Year.of(9); } } B y = new B(); | static class B { Year it; } B y; transient Object x; @OnLoad void a() { x = y == null ? null : y.it; } | [9]
          """)
  void aChangeThatIsAdmittedKeepsTheValue(String before, String after, String shown) {
    String show = "@Query String show() { return Arrays.deepToString(new Object[] {x}); }";

    assertThat(shownAfterUpgrade(type(before), type(after + show))).isEqualTo(shown);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          LocalDate x;                         | LocalDateTime x;                       | stored as LocalDate
          java.math.BigInteger x;              | java.math.BigDecimal x;                | stored as BigInteger
          Map<Month, Long> x;                  | EnumMap<Month, Long> x;                | stored as Map<Month
          record Box<T>(T it) {} Box<Long> x;  | record Box<T>(T it) {} Box<String> x;  | Hero.x.it is stored as
          record A() {} A x;                   | sealed interface I {} record A() implements I {} I x; | stored as A
          sealed interface I {} record A() implements I {} I x; | sealed interface I {} enum A implements I {} I x; | Hero.x.A is stored as
          """)
  void oneThatWouldLoseItIsRefused(String before, String after, String objection) {
    assertThat(objection(before, after)).contains(objection);
  }

  @Test
  void aVariantMayBeAddedEvenToAParameterOrRenamed() {
    String renamed =
        (AXE + USES).replace("Axe", "Hatchet").replace("record", "@RenamedFrom(\"Axe\") record");

    assertThat(shownAfterUpgrade(type(AXE + USES), type(BOW + renamed)))
        .isEqualTo("[Hatchet[edge=3]]");
  }

  @Test
  void aVariantGoesOnlyIfItIsDropped() {
    assertThat(objection(AXE + BOW + USES, AXE + USES))
        .contains("the variant Bow", "@Dropped(\"Bow\")");
    assertThat(objection(AXE + BOW + USES, "@Dropped(\"Bow\") " + AXE + USES)).isEmpty();
  }

  @Test
  void aVariantInAParameterCannotGainAField() {
    assertThat(objection(AXE + BOW + USES, AXE + BOW.replace("()", "(int range)") + USES))
        .contains("gains the field Bow.range");
  }

  @Test
  void aCallWithANewerVariantWaitsForItsBuild() {
    Output bow = new Output();
    Sizes.write(1, bow);
    Field.of("Item", "Bow", new Shape.Struct("Bow", List::of)).writeHeader(bow);
    Sizes.write(0, bow);

    type(AXE + BOW + USES).checkArguments(Names.hash("take"), new Input(bow.toBytes()), null);
    assertThatThrownBy(
            () ->
                type(AXE + USES).checkArguments(Names.hash("take"), new Input(bow.toBytes()), null))
        .isInstanceOf(NewerArgument.class);
  }

  private static <A, B> String shownAfterUpgrade(ActorType<A> old, ActorType<B> now) {
    SchemaHistory history = SchemaHistory.NONE.with(Schema.of(List.of(old)));
    assertThat(history.objection(Schema.of(List.of(now)))).isEmpty();
    Output state = new Output();
    old.writeState(old.create(), state);
    Input stored = new Input(state.toBytes());
    stored.setAddedValues(
        history
            .with(Schema.of(List.of(now)))
            .withValuesOf(List.of(now))
            .addedFields()
            .valuesFor(now));
    Output result = new Output();
    now.invoke(now.readState(stored), Names.hash("show"), new Input(new byte[0]), null, result);
    return Codecs.STRING.read(new Input(result.toBytes()), 0);
  }

  private static String objection(String before, String after) {
    return SchemaHistory.NONE
        .with(Schema.of(List.of(type(before))))
        .objection(Schema.of(List.of(type(after))));
  }

  private static ActorType<?> type(String members) {
    return CompiledActors.type("Hero", Instances.SINGLE, members);
  }
}
