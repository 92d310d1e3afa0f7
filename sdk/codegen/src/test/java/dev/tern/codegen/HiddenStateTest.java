package dev.tern.codegen;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.BeforeAll;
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
          interface Shelf { long[] at(int slot); static Shelf open() { return new PooledShelf(); } default long first() { return Pooled.TABLES.get(0)[0]; } }
          interface Rack { long[] at(int slot); }
          class PooledShelf implements Shelf { public long[] at(int slot) { return Pooled.TABLES.get(slot); } }
          class Shelved { int slot; long[] table() { return Shelf.open().at(slot); } }
          class Defaulted implements Shelf { int slot; public long[] at(int slot) { return null; } }
          class Unnamed { int slot; static Rack rack() { return new Rack() { public long[] at(int slot) { return Pooled.TABLES.get(slot); } }; } long[] table() { return rack().at(slot); } }
          enum Racks implements Rack { ONE { public long[] at(int slot) { return Pooled.TABLES.get(slot); } } }
          class Racked { int slot; long[] table() { Rack rack = Racks.ONE; return rack.at(slot); } }
          class Supplied { static final java.util.function.IntFunction<long[]> AT = Pooled.TABLES::get; int slot; long[] table() { return AT.apply(slot); } }
          class Cast { static final Object ALL = new HashMap<>(); int id; Object gold() { return ((Map<?, ?>) ALL).get(id); } }
          enum Vault { ONE; final Map<Integer, Long> all = new HashMap<>(); }
          class Vaulted { int id; Long gold() { return Vault.ONE.all.get(id); } }
          record Book(Map<Integer, Long> all) { static final Book ONE = new Book(new HashMap<>()); }
          class Booked { int id; Long gold() { return Book.ONE.all().get(id); } }
          class Mirror { int slot; Object table() throws Exception { return Pooled.class.getDeclaredField("TABLES").get(null); } }
          class Loaded { int slot; long[] table() { return ServiceLoader.load(Rack.class).iterator().next().at(slot); } }
          class Gone { static long at(int slot) { return 0; } }
          class Orphan { int slot; long gold() { return Gone.at(slot); } }
          enum Rarity { RARE(List.of("a")); final List<String> tags; Rarity(List<String> tags) { this.tags = tags; } }
          class Visited {
            static final Object LOCK = new Object(); static final Comparator<String> ORDER = Comparator.naturalOrder();
            List<String> names = new ArrayList<>();
            long[] accept(Rack visitor) { synchronized (LOCK) { names.addAll(Rarity.RARE.tags); names.sort(ORDER); } return visitor.at(getClass().getName().length()); }
            Runnable later() { return new Runnable() { public void run() { names.clear(); } }; }
          }
          class Plain { static transient int made; int size; }
          """);

  @BeforeAll
  static void theLibraryLacksOneOfItsOwn() throws IOException {
    Files.delete(LIBRARY.classes().resolve("game/Gone.class"));
  }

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
          Shelved loot;                                  | static table Pooled.TABLES
          Defaulted loot;                                | static table Pooled.TABLES
          Unnamed loot;                                  | static table Pooled.TABLES
          Racked loot;                                   | static table Pooled.TABLES
          Supplied loot;                                 | static table Supplied.AT
          Cast loot;                                     | static table Cast.ALL
          Vaulted loot;                                  | static table Vault.ONE
          Booked loot;                                   | static table Book.ONE
          Mirror loot;                                   | uses reflection, by Field.get
          Loaded loot;                                   | uses reflection, by ServiceLoader.load
          Orphan loot;                                   | game.Gone, which is not on the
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
          ''                         | Visited loot;
          @StoredWhole(Mirror.class) | Mirror loot;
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
