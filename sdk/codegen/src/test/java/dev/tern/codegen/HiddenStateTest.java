package dev.tern.codegen;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
          class Slab { private static final long[] ALL = new long[99]; int slot; void add() { ALL[slot]++; } }
          class Registry { static final Registry ONE = new Registry(); Map<Integer, Long> all = new HashMap<>(); static Long of(int id) { return ONE.all.get(id); } }
          class Listed { int id; Optional<Long> gold() { return Optional.of(id).map(Registry::of); } }
          @StoredWhole class Cached { int size; transient int[] table; }
          enum Metal { IRON, GOLD }
          class Unit { static final Unit COIN = new Unit(); String name = "coin"; }
          class Price {
            static final Price FREE = new Price(); static final int[] TIERS = {1, 5}; static final List<String> NAMES = List.of("a"); static int made;
            static final System.Logger LOG = System.getLogger("price");
            int tier; Metal metal; Price() { made++; }
            String show() { LOG.getName(); return this == FREE ? NAMES.get(0) : switch (metal) { case IRON -> Unit.COIN.name; case GOLD -> "" + TIERS[tier]; }; }
          }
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
          Pooled loot;                                   | game.Pooled uses the static table Pooled.TABLES
          Slab loot;                                     | static table Slab.ALL
          Listed loot;                                   | static table Registry.ONE
          Dice loot;                                     | inherits from java.util.Random
          Tuned loot;                                    | in game.Tuned, Tern cannot restore the final field loadFactor
          static class Own { transient int[] table; private void writeObject(java.io.ObjectOutputStream out) {} } Own loot; | transient field table
          """)
  void itIsRefused(String members, String reason) {
    assertThat(hero("", members).complaints()).singleElement().asString().contains(reason, "loot");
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
          ''                         | Price loot;
          ''                         | Cached loot;
          @StoredWhole(Pooled.class) | Pooled loot;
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
