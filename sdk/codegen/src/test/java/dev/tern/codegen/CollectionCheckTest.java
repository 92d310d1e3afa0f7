package dev.tern.codegen;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.Codec;
import dev.tern.api.spi.codec.Names;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which actors must be loaded anew before their next call, and which are not even walked. */
class CollectionCheckTest {
  private static final String TYPES =
      """
      record Frozen(List<Long> all) { Frozen { all = List.copyOf(all); } }
      record Lax(List<Long> all) { Lax { if (all == null) all = List.copyOf(List.of()); } }
      record Deep(List<List<Long>> all) { Deep { all = List.copyOf(all); } }
      static class Rack { final List<Long> all = new ArrayList<>(); }
      static class Node { Node next; List<Long> all; }
      static class Spot implements Comparable<Spot> {
        int x;
        public int hashCode() { return x; }
        public boolean equals(Object other) { return other instanceof Spot it && it.x == x; }
        public int compareTo(Spot other) { return x - other.x; }
      }
      static Spot spot(int x) { Spot it = new Spot(); it.x = x; return it; }
      """;

  enum Verdict {
    NOT_WALKED,
    KEPT,
    RELOADED
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          final List<Rack> a = new ArrayList<>();       | a.add(new Rack())                       | NOT_WALKED
          final Set<Rack> a = new LinkedHashSet<>();    | a.add(new Rack())                       | NOT_WALKED
          final Set<Frozen> a = new LinkedHashSet<>();  | a.add(new Frozen(List.of(1L)))          | NOT_WALKED
          Map<Long, List<Long>> a;                      | a = new LinkedHashMap<>(Map.of(1L, new ArrayList<>())) | KEPT
          final Set<Lax> a = new LinkedHashSet<>();     | a.clear()                               | KEPT
          Map<Long, List<Long>> a;                      | a = new LinkedHashMap<>(Map.of(1L, List.of())) | RELOADED
          Optional<Lax> a;                              | a = Optional.of(new Lax(List.of()))     | RELOADED
          Deep a;                                       | a = new Deep(List.of(List.of()))        | RELOADED
          @Nullable Deque<Long> a;                      | a = new LinkedList<>()                  | RELOADED
          final Set<Lax> a = new LinkedHashSet<>();     | a.add(new Lax(new ArrayList<>()))       | KEPT
          final Set<Lax> a = new LinkedHashSet<>();     | a.add(new Lax(List.of()))               | RELOADED
          final Set<Lax> a = new LinkedHashSet<>();     | var l = new Lax(new ArrayList<>()); a.add(l); l.all().add(1L) | RELOADED
          final Map<Spot, Long> a = new LinkedHashMap<>(); | a.put(spot(1), 1L); a.put(null, 2L)  | KEPT
          final Map<Spot, Long> a = new LinkedHashMap<>(); | var s = spot(1); a.put(s, 1L); s.x = 17 | RELOADED
          final Set<Spot> a = new LinkedHashSet<>();    | var s = spot(1); a.add(s); a.add(spot(2)); s.x = 2 | RELOADED
          final SortedSet<Spot> a = new TreeSet<>();    | var s = spot(1); a.add(s); a.add(spot(3)); s.x = 2 | KEPT
          final SortedSet<Spot> a = new TreeSet<>();    | var s = spot(1); a.add(s); a.add(spot(3)); s.x = 3 | RELOADED
          final SortedMap<Spot, Long> a = new TreeMap<>(); | var s = spot(1); a.put(s, 1L); a.put(spot(3), 1L); s.x = 4 | RELOADED
          Optional<List<Set<Spot>>> a;                  | var s = spot(1); a = Optional.of(new ArrayList<>()); a.get().add(new LinkedHashSet<>(Set.of(s))); s.x = 2 | RELOADED
          final Map<Long, Set<Spot>> a = new LinkedHashMap<>(); | var s = spot(1); a.put(1L, new LinkedHashSet<>(Set.of(s))); s.x = 2 | RELOADED
          Node a;                                       | a = new Node(); a.next = a              | RELOADED
          """)
  void afterAnUpdate(String field, String act, Verdict verdict) {
    var hero = Compilation.ofHero("%s %s @Update void act() { %s; }".formatted(TYPES, field, act));

    assertThat(verdictOf(hero.load().type())).isEqualTo(verdict);
  }

  /** A record that is never mutable must not cost its actor a save and a load for each update. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Tags { all = List.copyOf(all); }                                        | NOT_WALKED
          Tags { all = List.copyOf(Objects.requireNonNull(all)); }                | NOT_WALKED
          Tags { all = all == null ? List.of() : List.copyOf(all); }              | NOT_WALKED
          Tags { all = (all == null ? null : List.copyOf(all)); }                 | NOT_WALKED
          Tags { if (all == null) all = List.of(); all = List.copyOf(all); }      | NOT_WALKED
          Tags { if (id < 0) { all = List.of(); } else { all = List.copyOf(all); } } | NOT_WALKED
          Tags { all = all.stream().sorted().toList(); }                          | NOT_WALKED
          Tags { all = Collections.unmodifiableList(new ArrayList<>(all)); }      | NOT_WALKED
          Tags { all = List.copyOf(all); for (long it : all) if (it < 0) throw new Rejected(""); } | NOT_WALKED
          Tags(long id, List<Long> all) { this.id = id; this.all = List.copyOf(all); } | NOT_WALKED
          Tags(long id, List<Long> all) { this.id = id; this.all = all; all = List.copyOf(all); } | RELOADED
          Tags { Objects.requireNonNull(all); }                                   | RELOADED
          Tags { if (id < 0) all = List.copyOf(all); }                            | RELOADED
          Tags { all = id < 0 ? List.copyOf(all) : all; }                         | RELOADED
          Tags { all = id >= 0 ? all : List.copyOf(all); }                        | RELOADED
          Tags { var given = all; all = List.copyOf(all); if (id > 0) all = given; } | RELOADED
          Tags { var given = all; all = List.copyOf(all); if ((all = given).isEmpty()) id++; } | RELOADED
          Tags { try { all = List.copyOf(all); } catch (RuntimeException e) { id++; } } | RELOADED
          Tags { while (id < 0) { all = List.copyOf(all); id++; } }               | RELOADED
          Tags { all = Collections.unmodifiableList(all); }                       | RELOADED
          """)
  void withARecordOfTheSourcesOrOfALibrary(String constructor, Verdict verdict) {
    String record = "record Tags(long id, List<Long> all) { %s }".formatted(constructor);
    String actor =
        """
        @Actor(Instances.SINGLE) class Hero {
          final List<Tags> a = new ArrayList<>();
          @Update void act() { a.add(new Tags(1, List.of(1L))); }
        }
        """;

    assertThat(verdictOf(Compilation.of(record + actor).load().type())).isEqualTo(verdict);
    assertThat(verdictOf(Compilation.of(record).then(actor).load().type())).isEqualTo(verdict);
  }

  @Test
  @ExpectedToFail("D220")
  void withARecordThatCopiesThroughAHelper() {
    var hero =
        Compilation.ofHero(
            """
            record Tags(List<Long> all) { Tags { all = frozen(all); } }
            static List<Long> frozen(List<Long> all) { return List.copyOf(all); }
            final List<Tags> a = new ArrayList<>();
            @Update void act() { a.add(new Tags(List.of(1L))); }
            """);

    assertThat(verdictOf(hero.load().type())).isNotEqualTo(Verdict.RELOADED);
  }

  @SuppressWarnings("unchecked")
  private static <A> Verdict verdictOf(ActorType<A> type) {
    A actor = type.create();
    type.invoke(actor, Names.hash("act"), new Input(new byte[0]), null, new Output());
    Codec<A> codec = (Codec<A>) requireNonNull(type.state().codec());
    if (!type.isAsLoaded(actor)) {
      return Verdict.RELOADED;
    }
    return codec.isAlwaysAsLoaded() ? Verdict.NOT_WALKED : Verdict.KEPT;
  }
}
