package dev.tern.codegen;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** State written by one version of a class, and read by another. */
class EvolutionTest {
  /** A field that starts as one value, and that an update sets to another. */
  record Slot(String type, String name, String initial, String updated) {}

  private static final List<Slot> SLOTS =
      List.of(
          new Slot("long", "gold", "7L", "-1L"),
          new Slot("char", "grade", "'a'", "'z'"),
          new Slot("Double", "luck", "0.5", "null"),
          new Slot("String", "title", "\"new\"", "\"Ærø\""),
          new Slot("int[]", "runes", "null", "new int[] {1, 2, 3}"),
          new Slot("Rank", "rank", "Rank.LOW", "Rank.HIGH"),
          new Slot("Instant", "seen", "Instant.EPOCH", "Instant.MAX"),
          new Slot("Optional<UUID>", "id", "Optional.empty()", "Optional.of(new UUID(1, 2))"),
          new Slot("Set<Short>", "keys", "Set.of()", "Set.of((short) 4)"),
          new Slot("Pet", "pet", "null", "new Pet(3, List.of(new Pet(1, List.of())))"),
          new Slot(
              "Map<String, List<Pet>>",
              "farm",
              "Map.of()",
              "Map.of(\"a\", List.of(new Pet(2, null)))"));

  @Provide
  Arbitrary<List<Slot>> versions() {
    return Arbitraries.of(SLOTS).list().uniqueElements();
  }

  @Property(tries = 12)
  void keptFieldsKeepTheirValuesAndAddedOnesHaveTheirDefaults(
      @ForAll("versions") List<Slot> older, @ForAll("versions") List<Slot> newer) {
    var writer = version(older, older);
    byte[] stored = writer.update(writer.initialState(), "play", new Output());

    var reader = version(newer, newer.stream().filter(older::contains).toList());

    assertThat(reader.query(stored, "wrongFields")).isEqualTo("");
  }

  @Property(tries = 8)
  void anOlderBuildCarriesTheFieldsThatItLacks(@ForAll("versions") List<Slot> known) {
    var newer = version(SLOTS, SLOTS);
    byte[] stored = newer.update(newer.initialState(), "play", new Output());

    byte[] passedOn = version(known, known).update(stored, "play", new Output());

    assertThat(newer.query(passedOn, "wrongFields")).isEqualTo("");
  }

  @Test
  void unknownComponentsStayWithTheirRecordWhereverItIsMoved() {
    var newer =
        Compilation.ofHero(
                """
                record Pet(int age, String name) {}
                List<Pet> pets = List.of(new Pet(1, "Ash"), new Pet(2, "Birch"));
                Set<Pet> kennel = Set.of();
                @Query String show() { return pets + " " + kennel; }
                """)
            .load();
    var older =
        Compilation.ofHero(
                """
                record Pet(int age) {}
                List<Pet> pets;
                Set<Pet> kennel;
                @Update void swap() { kennel = Set.of(pets.removeFirst()); pets.add(new Pet(1)); }
                """)
            .load();

    assertThat(newer.query(older.update(newer.initialState(), "swap", new Output()), "show"))
        .isEqualTo("[Pet[age=2, name=Birch], Pet[age=1, name=null]] [Pet[age=1, name=Ash]]");
  }

  @Test
  void reorderingFieldsChangesNoByte() {
    assertThat(version(SLOTS, SLOTS).initialState())
        .isEqualTo(version(SLOTS.reversed(), SLOTS).initialState());
  }

  @Test
  void theStoredFormatIsFixed() {
    var hero = Compilation.ofHero("List<String> names = List.of(\"a\"); long gold = 5;").load();

    assertThat(HexFormat.of().formatHex(hero.initialState()))
        .isEqualTo("03" + "66d7ff06" + "0000000000000005" + "e571e91109" + "02" + "0261");
  }

  @Test
  void componentsAddedToARecordAreZeroNullOrEmpty() {
    byte[] stored =
        Compilation.ofHero("record Pet(int age, String gone) {} Pet pet = new Pet(3, \"x\");")
            .load()
            .initialState();

    var newer =
        Compilation.ofHero(
            """
            record Pet(long xp, String name, List<Long> tricks, Optional<Long> chip, int age) {}
            Pet pet;
            @Query String show() { return pet.toString(); }
            """);

    assertThat(newer.load().query(stored, "show"))
        .isEqualTo("Pet[xp=0, name=null, tricks=[], chip=Optional.empty, age=3]");
  }

  @Test
  void constantsMayBeAddedAndReorderedButNotRemoved() {
    byte[] stored = Compilation.ofHero("enum R { A, B } R r = R.B;").load().initialState();
    String show = " R r; @Query String show() { return r.name(); }";

    assertThat(Compilation.ofHero("enum R { B, C, A }" + show).load().query(stored, "show"))
        .isEqualTo("B");
    assertThatThrownBy(() -> Compilation.ofHero("enum R { A }" + show).load().rewrite(stored))
        .isInstanceOf(Malformed.class)
        .hasMessageContaining("R has no constant B");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          long              | double
          int[]             | float[]
          List<String>      | List<UUID>
          List<String>      | Set<String>
          Map<String, UUID> | Map<String, List<String>>
          """)
  void aChangedTypeIsAnErrorThatNamesBoth(String older, String newer) {
    byte[] stored = Compilation.ofHero(older + " loot;").load().initialState();
    var reader = Compilation.ofHero(newer + " loot;").load();

    assertThatThrownBy(() -> reader.rewrite(stored))
        .isInstanceOf(Malformed.class)
        .hasMessageContaining("Hero.loot was written as " + older + " but is now " + newer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          byte                   | long                   | -128                                | loot
          int                    | long                   | Integer.MIN_VALUE                   | loot
          float                  | double                 | -1.5f                               | loot
          Short                  | Integer                | null                                | loot
          short[]                | long[]                 | new short[] {-2, 300}               | Arrays.toString(loot)
          Optional<Set<Integer>> | Optional<Set<Long>>    | Optional.of(Set.of(-7))             | loot
          Map<Integer, String>   | Map<Long, String>      | Map.of(70000, "a")                  | loot
          """)
  void aWidenedNumberKeepsItsValueWhileBothBuildsWriteIt(
      String narrow, String wide, String value, String shown) {
    String show =
        " String zeal = \"z\"; @Query String show() { return %s + zeal; }".formatted(shown);
    var older = Compilation.ofHero(narrow + " loot = " + value + ";" + show).load();
    var newer = Compilation.ofHero(wide + " loot;" + show).load();
    byte[] stored = older.initialState();

    assertThat(newer.query(stored, "show")).isEqualTo(older.query(stored, "show"));
    assertThat(older.rewrite(newer.rewrite(stored))).isEqualTo(stored);
  }

  @ParameterizedTest
  @CsvSource({"int, long, 1L << 31", "byte, short, -129", "float, double, 0.1"})
  void aNumberThatDoesNotFitTheNarrowerBuildIsAnError(String narrow, String wide, String value) {
    byte[] stored = Compilation.ofHero(wide + " loot = " + value + ";").load().initialState();
    var older = Compilation.ofHero(narrow + " loot;").load();

    assertThatThrownBy(() -> older.rewrite(stored))
        .isInstanceOf(Malformed.class)
        .hasMessageContaining("does not fit");
  }

  @Test
  void unknownComponentsSurviveTheConversionOfTheirKeys() {
    var newer =
        Compilation.ofHero(
                """
                record Pet(int age, String name) {}
                Map<Long, Pet> pets = Map.of(1L, new Pet(1, "Ash"));
                @Query String show() { return pets.toString(); }
                """)
            .load();
    var older =
        Compilation.ofHero("record Pet(int age) {} Map<Integer, Pet> pets; @Update void nap() {}")
            .load();

    assertThat(newer.query(older.update(newer.initialState(), "nap", new Output()), "show"))
        .isEqualTo("{1=Pet[age=1, name=Ash]}");
  }

  @Test
  void aRenamingChangesNoByte() {
    var renamed =
        Compilation.ofHero(
            """
            enum R { @RenamedFrom("A") Z }
            record Pet(@RenamedFrom("age") int years, int luck) {}
            @RenamedFrom("pet") Pet beast = new Pet(3, 4);
            R rank = R.Z;
            """);
    var first =
        Compilation.ofHero(
            "enum R { A } record Pet(int age, int luck) {} Pet pet = new Pet(3, 4); R rank = R.A;");

    assertThat(renamed.load().initialState()).isEqualTo(first.load().initialState());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          @Dropped("gold")  | String gold;                                 | has dropped gold
          @Dropped("gold")  | @RenamedFrom("gold") long coins;             | has dropped gold
          @Dropped("pay()") | @Update void pay() {}                        | has dropped pay()
          @Dropped("*")     | long gold;                                   | has dropped gold
          ''                | @Dropped("A") enum R { A } R r;              | has dropped A
          ''                | @RenamedFrom("gold") long coins; long gold;  | under one id
          ''                | enum R { A, @RenamedFrom("A") B } R r;       | under one name
          """)
  void aStoredNameMeansOneThingForGood(String annotation, String members, String complaint) {
    assertThat(
            Compilation.of(annotation + " @Actor(Instances.SINGLE) class Hero {" + members + "}")
                .complaints())
        .anyMatch(it -> it.contains(complaint));
  }

  /** A class of these fields, whose query lists those that are not as expected. */
  private static Compilation.Loaded<?> version(List<Slot> slots, List<Slot> expectedUpdated) {
    Set<Slot> updated = Set.copyOf(expectedUpdated);
    String source =
        """
        enum Rank { LOW, HIGH }
        record Pet(int age, List<Pet> young) {}
        %s
        @Update void play() { %s }
        @Query String wrongFields() { return "" %s; }
        """
            .formatted(
                slots.stream()
                    .map(
                        slot -> "private %s %s = %s;".formatted(slot.type, slot.name, slot.initial))
                    .collect(joining()),
                slots.stream()
                    .map(slot -> slot.name + " = " + slot.updated + ";")
                    .collect(joining()),
                slots.stream()
                    .map(
                        slot ->
                            "+ (Objects.deepEquals(%s, %s) ? \"\" : \"%1$s \")"
                                .formatted(
                                    slot.name,
                                    updated.contains(slot) ? slot.updated : slot.initial))
                    .collect(joining()));
    return Compilation.ofHero(source).load();
  }
}
