package dev.tern.codegen;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which queries may share the object of a large state. */
class QueryProofTest {
  private static final String STATE =
      """
      static final int MOST = 10;
      enum Rank { LOW, HIGH; long get(List<String> all) { return all.size(); } }
      record Pet(int age, Rank rank) { boolean old() { return age > 9; } }
      static final class Bag { long coins; long spend() { return coins--; } void clear() {} }
      static class Rules { static long get(List<String> all) { all.clear(); return 0; } }
      final List<String> names = new ArrayList<>();
      final Map<String, Pet> pets = new LinkedHashMap<>();
      long[] runes = new long[4];
      Bag bag = new Bag();
      transient List<String> cache;
      private long total() { long sum = 0; for (long each : runes) sum += each; return sum; }
      private List<String> all() { return names; }
      """;

  @Test
  void plainReadingIsProved() {
    assertThat(
            proved(
                false,
                "return names.size() + runes.length + runes[1] + bag.coins;",
                "return Math.min(total(), MOST);",
                "long[] some = new long[2]; System.arraycopy(runes, 0, some, 0, 2); return some[0];",
                "if (!pets.containsKey(\"a\")) throw new Rejected(\"no\"); return pets.get(\"a\").age();",
                "return pets.values().stream().filter(Pet::old).filter(p -> p.rank() == Rank.LOW).count();",
                "var copy = new ArrayList<>(names); copy.sort(null); return copy.indexOf(\"a\");"))
        .as("those that were not proved")
        .isEmpty();
  }

  @Test
  void onlyAQueryThatReadsNoClockIsTimeless() {
    ActorType<?> type =
        Compilation.ofHero(
                STATE
                    + """
                    @Query long plain(Context context) { return total() + context.key().length(); }
                    @Query long byContext(Context context) { return later(context); }
                    @Query long byChance(Context context) { return context.random().nextLong(); }
                    @Query long byNanos() { return System.nanoTime(); }
                    @Query long byDate() { return java.time.Instant.now().toEpochMilli(); }
                    @Query long byCache() { return cache.size(); }
                    private long later(Context context) { return context.now().toEpochMilli(); }""")
            .load()
            .type();

    assertThat(type.methods().stream().filter(it -> type.isTimeless(it.id())))
        .extracting(ActorMethod::name)
        .containsExactly("plain");
  }

  @Test
  void whatCouldChangeTheStateIsNot() {
    assertThat(
            proved(
                true,
                "Collections.sort(names); return 0;",
                "var same = names; same.sort(null); return 0;",
                "List<String> copy = new ArrayList<>(); copy = names; copy.add(\"a\"); return 0;",
                "var lists = new ArrayList<>(List.of(names)); lists.get(0).add(\"a\"); return 0;",
                "names.subList(0, 1).clear(); return 0;",
                "all().reversed().removeLast(); return 0;",
                "List.of(names).forEach(List::clear); return 0;",
                "List.of(\"a\").forEach(names::add); return 0;",
                "long[] same = runes; same[0]++; return 0;",
                "Arrays.fill(runes, 1); return 0;",
                "System.arraycopy(runes, 0, runes, 1, 2); return 0;",
                "long[] to = runes[0] > 0 ? new long[4] : runes; System.arraycopy(runes, 0, to, 1, 2); return 0;",
                "long[] to = new long[4]; to = runes; System.arraycopy(runes, 0, to, 1, 2); return 0;",
                "long[][] all = {runes}; System.arraycopy(runes, 0, all[0], 1, 2); return 0;",
                "Bag same = bag; same.coins = 1; return 0;",
                "return bag.spend();",
                "return Rules.get(names);",
                "return cache.size();",
                "return new Object() { long get() { all().clear(); return 0; } }.get();"))
        .as("those that were proved")
        .isEmpty();
  }

  @Test
  void norIsAnyQueryIfAMethodThatTheJdkCallsChangesIt() {
    ActorType<?> type =
        Compilation.ofHero(
                """
                static final class Bag { long looks; public String toString() { return "" + looks++; } }
                Bag bag = new Bag();
                @Query String show() { return "a " + bag; }""")
            .load()
            .type();

    assertThat(type.onlyReads(type.methods().getFirst().id())).isFalse();
  }

  @Test
  void norIfOneOfAnInterfaceOfTheJdkDoes() {
    ActorType<?> type =
        Compilation.ofHero(
                """
                interface Rule extends java.util.function.Predicate<String> {}
                static final class Quota implements Rule { long used; public boolean test(String name) { return ++used < 4; } }
                final List<String> names = new ArrayList<>();
                Quota quota = new Quota();
                @Query long look() { return names.stream().filter(quota).count(); }""")
            .load()
            .type();

    assertThat(type.onlyReads(type.methods().getFirst().id())).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          return new long[n];                                          | true
          long[] all = new long[n]; all[0] = 1; return all;            | true
          return n > 1 ? Arrays.copyOf(KEPT, n) : copy();              | true
          return KEPT;                                                 | false
          return n > 1 ? copy() : kept();                              | false
          long[] all = new long[n]; if (n > 1) all = KEPT; return all; | false
          if (n > 1) return KEPT; long[] KEPT = {1}; return KEPT;      | false
          """)
  void aHelpersArrayMayBeFilledOnlyIfItIsNew(String body, boolean proved) {
    ActorType<?> type =
        Compilation.of(
                """
                class Runes {
                  static final long[] KEPT = new long[4];
                  static long[] kept() { return KEPT; }
                  static long[] copy() { return KEPT.clone(); }
                  static long[] some(int n) { %s }
                }
                @Actor(Instances.SINGLE) class Hero {
                  long[] runes = Runes.KEPT;
                  @Query long look() { long[] to = Runes.some(4); System.arraycopy(runes, 0, to, 1, 2); return to[0]; }
                }"""
                    .formatted(body))
            .load()
            .type();

    assertThat(type.onlyReads(type.methods().getFirst().id())).isEqualTo(proved);
  }

  @Test
  void aClassOfTheGameThatBearsANameOfTheJdkIsNotTrusted() {
    ActorType<?> type =
        Compilation.of(
                """
                class Objects { static long count(List<Long> all) { return all.removeLast(); } }
                @Actor(Instances.SINGLE) class Hero {
                  final List<Long> scores = new ArrayList<>();
                  @Query long look() { return Objects.count(scores); }
                }""")
            .load()
            .type();

    assertThat(type.onlyReads(type.methods().getFirst().id())).isFalse();
  }

  @Test
  void norIfItCallsAnImportedMethodThatBearsTheNameOfAComponent() {
    ActorType<?> type =
        Compilation.of(
                """
                import static java.util.Collections.reverse;
                @Actor(Instances.SINGLE) class Hero {
                  record Page(boolean reverse) {}
                  final List<Long> scores = new ArrayList<>();
                  @Query long look(Page page) { reverse(scores); return scores.getFirst(); }
                }""")
            .load()
            .type();

    assertThat(type.onlyReads(type.methods().getFirst().id())).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          final Map<String, Long> books = new LinkedHashMap<>(); | var all = books; return all.get(""); | true
          final SortedMap<String, Long> books = new java.util.TreeMap<>(); | return books.get(""); | true
          Map<String, Long> books = new LinkedHashMap<>();   | return this.ids.get(0);           | true
          static final class Shelf { Shelf next; final SortedSet<Long> all = new TreeSet<>(); } Shelf top; | return top.next.all.size(); | true
          SortedMap<String, Long> books = new TreeMap<>();   | return books.get("");             | false
          List<Long> books = new ArrayList<>();              | return this.books.size();         | false
          List<Long> books = new ArrayList<>();              | return List.of(this).size();      | false
          List<Long> books = new ArrayList<>(); int count() { return books.size(); } | return count(); | false
          static class TreeSet<E> extends java.util.TreeSet<E> { static final long serialVersionUID = 1; } final SortedSet<Long> books = new TreeSet<>(); | return books.size(); | false
          final List<List<Long>> books = new ArrayList<>();  | return books.get(0).size();       | false
          record Shelf(List<Long> books) {} Shelf top;       | return top.books().size();        | false
          static class Shelf { long width; long span() { return width; } } Shelf top; | return top.span(); | false
          Map<String, Long> books = new LinkedHashMap<>();   | return books.get("");             | false
          Map<String, Long> books = new LinkedHashMap<>();   | var ids = books; return ids.get(""); | false
          Map<String, Long> books = new LinkedHashMap<>();   | return Map.of("", 1L).equals(books) ? 1 : 0; | false
          List<Map<String, Long>> books = new ArrayList<>(); | return books.get(0).get("");      | false
          record Shelf(Map<String, Long> books) {} Shelf top; | return top.books().getOrDefault("", 0L); | false
          List<Map<String, Long>> books = new ArrayList<>(); | return new LinkedHashSet<>(books).size(); | false
          List<Map<String, Long>> books = new ArrayList<>(); | return Set.copyOf(books).size();  | false
          record Shelf(Map<String, Long> books) {} Shelf top; final Map<Shelf, Long> rents = new LinkedHashMap<>(); | return rents.get(top); | false
          """)
  void aLookIsProvedOnlyIntoWhatCannotBeOfAClassThatChangesWhenRead(
      String state, String body, boolean proved) {
    ActorType<?> type =
        Compilation.ofHero(
                "final List<Long> ids = new ArrayList<>(); %s @Query long look() { %s }"
                    .formatted(state, body))
            .load()
            .type();

    assertThat(type.onlyReads(type.methods().getFirst().id())).isEqualTo(proved);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          static long[] roll(int n) { return new long[n]; } | return Dice.roll(2).length; | true
          static long[] roll(int n) { return new long[n]; } | var to = Dice.roll(4); System.arraycopy(runes, 0, to, 0, 4); return to[0]; | true
          static long roll(long[] all) { return all[0]++; } | return Dice.roll(runes); | false
          static long roll(int n) { return n; } static long roll(long[] all) { return all[0]++; } | return Dice.roll(runes); | false
          static Dice roll(int n) { return new Dice(); } long get(long[] all) { return all[0]++; } | return Dice.roll(1).get(runes); | false
          static long roll(int n) { return n; } | return Dice.roll((int) bag.spend()); | false
          static long spend() { return 0; } | var Dice = bag; return Dice.spend(); | false
          static long spend() { return 0; } | return bag.lend(); | false
          """)
  void aHelperIsProvedOnlyIfNoStateCanReachIt(String helper, String body, boolean proved) {
    ActorType<?> type =
        Compilation.of(
                """
                class Dice { %s }
                @Actor(Instances.SINGLE) class Hero {
                  static final class Bag {
                    static class Dice { static long spend() { return 1; } }
                    long coins;
                    long spend() { return coins--; }
                    long lend() { return Dice.spend(); }
                  }
                  long[] runes = new long[4];
                  Bag bag = new Bag();
                  @Query long look() { %s }
                }"""
                    .formatted(helper, body))
            .load()
            .type();

    assertThat(type.onlyReads(type.methods().getFirst().id())).isEqualTo(proved);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          return Any.use(gold, name, this.pet, java.time.Instant.EPOCH); | true
          try { return twice(); } finally { Any.use(); }                | true
          return Any.use(names);                                        | false
          return Any.use(this);                                         | false
          return Any.use(Hero.this);                                    | false
          return Any.use(cache);                                        | false
          return Any.use(toString());                                   | false
          return Any.use(spend());                                      | false
          return Any.use((java.util.function.LongSupplier) this::spend); | false
          return Any.use(new Inner());                                  | false
          return Any.use((java.util.function.Supplier<Object>) Hero.Inner::new); | false
          return Any.use(new Object() {});                              | false
          return splurge();                                             | false
          """)
  void aQueryThatTouchesOnlyValuesMayCallAnything(String body, boolean proved) {
    Compilation compilation =
        Compilation.of(
            """
            class Any { static long use(Object... all) { return 0; } }
            interface Spender {
              default long splurge() { return secretly(); }
              private long secretly() { return ((Hero) this).spend(); }
            }
            @Actor(Instances.SINGLE) class Hero implements Spender {
              record Pet(int age) {}
              class Inner {}
              final List<String> names = new ArrayList<>();
              long gold;
              String name = "";
              Pet pet = new Pet(1);
              transient long cache;
              long twice() { return Any.use(2 * gold); }
              long spend() { return (this.gold)--; }
              @Query long look() { %s }
            }"""
                .formatted(body));
    ActorType<?> type = compilation.load().type();

    assertThat(type.onlyReads(type.methods().getFirst().id())).isEqualTo(proved);
    assertThat(compilation.unproved()).hasSize(proved ? 0 : 1);
  }

  @Test
  void theWarningNamesTheLineThatStandsInTheWay() {
    Compilation compilation =
        Compilation.ofHero(
            """
            final List<String> names = new ArrayList<>();
            @Query String first() { return sorted().getFirst(); }
            @SuppressWarnings("unproved") @Query String last() { return sorted().getLast(); }
            List<String> sorted() {
              Collections.sort(names);
              return names;
            }""");

    assertThat(compilation.unproved())
        .singleElement()
        .asString()
        .contains("query first", "Collections.sort(names)");
  }

  @ParameterizedTest
  @CsvSource({"'', 0", "'public List<String> runes() { runes.clear(); return runes; }', 1"})
  void onlyARecordsOwnMethodCountsAsItsAccessor(String accessor, int warnings) {
    Compilation compilation =
        Compilation.ofHero(
            """
            record Sword(List<String> runes) { %s }
            final List<String> names = new ArrayList<>();
            @Update void runes() { names.clear(); }
            @Query Sword sword() { return new Sword(names); }"""
                .formatted(accessor));

    assertThat(compilation.complaints()).isEmpty();
    assertThat(compilation.unproved()).hasSize(warnings);
  }

  /** The bodies for which the proof comes out so. */
  private static List<String> proved(boolean outcome, String... bodies) {
    String queries =
        IntStream.range(0, bodies.length)
            .mapToObj(i -> "@Query long q%d() { %s }".formatted(i, bodies[i]))
            .collect(Collectors.joining("\n"));
    ActorType<?> type = Compilation.ofHero(STATE + queries).load().type();
    assertThat(type.methods()).hasSize(bodies.length);
    return type.methods().stream()
        .filter(it -> type.onlyReads(it.id()) == outcome)
        .map(ActorMethod::name)
        .map(name -> bodies[Integer.parseInt(name.substring(1))])
        .toList();
  }
}
