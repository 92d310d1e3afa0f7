package dev.tern.codegen;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A class whose state lies outside its plain fields is refused, with the name of what holds it. */
class HiddenStateTest {
  private static final Compilation LIBRARY =
      Compilation.of(
          """
          class Counts { int size; transient int[] table; }
          class MoreCounts extends Counts { int most; }
          class Wrapper { Counts inner; }
          class Bitmap { long address; static native int get(long address); }
          class Handle implements AutoCloseable { int descriptor; public void close() {} }
          class Dice extends Random { private static final long serialVersionUID = 1; }
          class Tuned { final float loadFactor = 1; }
          class Pooled { static final List<long[]> TABLES = new ArrayList<>(); int slot; long[] table() { return TABLES.get(slot); } }
          class Plain { static transient int made; int size; }
          """);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Counts loot;                                   | game.Counts has the transient field table
          MoreCounts loot;                               | game.Counts has the transient field table
          Wrapper loot;                                  | game.Counts has the transient field table
          Map<String, List<Counts>> loot;                | @StoredWhole(Counts.class)
          record Bag(Counts loot) {} Bag bag;            | transient field table
          static class Own extends Counts {} Own loot;   | transient field table
          @Update void add(Counts loot) {}               | transient field table
          @Query Counts loot() { return null; }          | transient field table
          Bitmap loot;                                   | native method get
          Handle loot;                                   | must be closed
          Dice loot;                                     | inherits from java.util.Random
          Tuned loot;                                    | in game.Tuned, Tern cannot restore the final field loadFactor
          static class Own { transient int[] table; private void writeObject(java.io.ObjectOutputStream out) {} } Own loot; | transient field table
          """)
  void itIsRefused(String members, String reason) {
    assertThat(hero("", members).complaints()).singleElement().asString().contains(reason, "loot");
  }

  @Test
  @ExpectedToFail("D200")
  void soIsOneWhoseStateLiesInAStaticTable() {
    assertThat(hero("", "Pooled loot;").complaints()).isNotEmpty();
  }

  @Test
  void soIsAnActorThatExtendsOne() {
    assertThat(LIBRARY.then("@Actor(Instances.SINGLE) class Hero extends Counts {}").complaints())
        .singleElement()
        .asString()
        .contains("cannot save Hero whole", "transient field table");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''                         | Plain loot;
          ''                         | transient Counts cache;
          ''                         | static class Own { transient int sum; } Own loot;
          @StoredWhole(Counts.class) | Wrapper loot;
          """)
  void whatComesBackWholeIsTaken(String annotation, String members) {
    assertThat(hero(annotation, members).complaints()).isEmpty();
  }

  private static Compilation hero(String annotation, String members) {
    return LIBRARY.then(
        "%s @Actor(Instances.SINGLE) class Hero { %s }".formatted(annotation, members));
  }
}
