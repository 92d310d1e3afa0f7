package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.TypedMethod;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.Wiring;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A value is saved if loading makes it again just as it was, and otherwise it is not. */
final class RemadeByLoadingTest {
  private static final String TYPES =
      """
      enum Rank { A, B }
      record Tags(Set<String> all) { Tags { all = new TreeSet<>(all); } }
      record Ranks(Set<Rank> all) { Ranks { all = EnumSet.copyOf(all); } }
      record Checked(Set<String> all) { Checked { Objects.requireNonNull(all); } }
      record Mixed(Tags tags, Checked checked) {}
      record Fixed(Set<Rank> all) { Fixed { all = Collections.unmodifiableSet(EnumSet.copyOf(all)); } }
      record Recent(Map<Rank, Integer> all) { Recent { all = byAccess(all); } }
      static Map<Rank, Integer> byAccess(Map<Rank, Integer> first) {
        Map<Rank, Integer> all = new LinkedHashMap<>(16, .75f, true);
        all.putAll(first);
        return all;
      }
      static class Pair {
        Set<String> left = new LinkedHashSet<>(), right = new LinkedHashSet<>();
      }
      record SortedLeft(Pair pair) { SortedLeft { pair.left = new TreeSet<>(pair.left); } }
      static SortedLeft swapped(SortedLeft it) {
        it.pair().right = it.pair().left;
        it.pair().left = new LinkedHashSet<>();
        return it;
      }
      static class Offers { final Set<String> all; Offers(Set<String> given) { all = given; } }
      static class Book extends Offers { Book() { this(new LinkedHashSet<>()); } Book(Set<String> given) { super(given); } }
      record Either(Tags tags, Set<String> plain) {}
      record Price(int cents) { Price { cents *= 100; } public int cents() { return cents / 100; } }
      record Rounded(int n) { Rounded { n *= 3; } public int n() { return n / 2; } }
      """;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Tags       | new Tags(Set.of("z"))         | held.all().add("a")    | Tags[all=[a, z]]
          Set<Tags>  | Set.of(new Tags(Set.of("z"))) | held.size()            | [Tags[all=[z]]]
          Ranks      | new Ranks(Set.of(Rank.B))     | held.all().add(Rank.A) | Ranks[all=[A, B]]
          Price      | new Price(7)                  | held.cents()           | Price[cents=700]
          Set<Price> | Set.of(new Price(7))          | held.size()            | [Price[cents=700]]
          Fixed      | new Fixed(Set.of(Rank.B))     | held.all()             | Fixed[all=[B]]
          Recent     | new Recent(new TreeMap<>(Map.of(Rank.A, 1, Rank.B, 2))) | held.all().get(Rank.A) | Recent[all={B=2, A=1}]
          Recent     | new Recent(new TreeMap<>(Map.of(Rank.A, 1, Rank.B, 2))) | held.all()             | Recent[all={A=1, B=2}]
          """)
  void whatAConstructorMakesAgainIsSaved(String type, String value, String use, String shown) {
    ActorType<?> shelf = shelf(type, value, use);

    assertThat(call(shelf, "fill")).isInstanceOf(Answer.Confirmed.class);
    assertThat(useAfterLoading(shelf)).isEqualTo(shown);
  }

  @Test
  @ExpectedToFail("D121")
  void alsoBesideAValueThatAnAccessorHides() {
    String both =
        "record Pin(int n) { public int n() { return 0; } } record Both(Price price, Pin pin) {} Both";

    assertThat(call(shelf(both, "new Both(new Price(7), new Pin(4))", ""), "fill"))
        .isInstanceOf(Answer.Confirmed.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Checked      | new Checked(new TreeSet<>())
          Set<Checked> | Set.of(new Checked(new TreeSet<>()))
          Mixed        | new Mixed(new Tags(Set.of()), new Checked(new TreeSet<>()))
          Rounded      | new Rounded(7)
          Book         | new Book(new TreeSet<>())
          SortedLeft   | swapped(new SortedLeft(new Pair()))
          Set<Rank>    | Collections.synchronizedSet(EnumSet.of(Rank.B))
          Set<Rank>    | Collections.unmodifiableSet(Collections.checkedSet(EnumSet.of(Rank.B), Rank.class))
          Set<Rank>    | Collections.newSetFromMap(new EnumMap<>(Rank.class))
          Set<Rank>    | new LinkedHashSet<Rank>().reversed()
          Set<Rank>    | new EnumMap<Rank, Integer>(Rank.class).keySet()
          Map<Rank, Integer> | Collections.unmodifiableMap(new EnumMap<Rank, Integer>(Rank.class))
          Map<Rank, Integer> | byAccess(Map.of())
          Map<Rank, Integer> | byAccess(Map.of(Rank.A, 1, Rank.B, 2))
          Map<Rank, Integer> | Collections.synchronizedMap(byAccess(Map.of(Rank.A, 1)))
          Map<Rank, Integer> | new LinkedHashMap<>() { protected boolean removeEldestEntry(Map.Entry<Rank, Integer> it) { return size() > 1; } }
          """)
  void whatItDoesNotIsRejected(String type, String value) {
    assertThat(call(shelf(type, value, ""), "fill")).isInstanceOf(Answer.Rejected.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Set<Rank>          | Collections.synchronizedSet(new LinkedHashSet<>(List.of(Rank.B)))
          Set<Rank>          | Collections.unmodifiableSet(Set.of(Rank.B))
          Set<Rank>          | Collections.emptySet()
          Set<Rank>          | new LinkedHashMap<Rank, Integer>().keySet()
          Set<Set<Rank>>     | Collections.singleton(new LinkedHashSet<>())
          Map<Rank, Integer> | Collections.checkedMap(new LinkedHashMap<>(), Rank.class, Integer.class)
          Map<Rank, Integer> | Collections.unmodifiableMap(new LinkedHashMap<>(Map.of(Rank.A, 1, Rank.B, 2)))
          """)
  void aPlainValueIsSavedBehindAWrapperToo(String type, String value) {
    assertThat(call(shelf(type, value, ""), "fill")).isInstanceOf(Answer.Confirmed.class);
  }

  /** The items are written in another order than the one in which they are met. */
  @Test
  void soAreSortedValuesWithinAMapThatHasNoOrder() {
    String fill =
        """
        Map.of(); var all = new HashMap<Integer, Either>();
        for (int i = 0; i < 9; i++) all.put(i * 255, new Either(null, new LinkedHashSet<>()));
        all.put(255, new Either(new Tags(Set.of()), null));
        held = all
        """;

    assertThat(call(shelf("Map<Integer, Either>", fill, ""), "fill"))
        .isInstanceOf(Answer.Confirmed.class);
  }

  private ActorType<?> shelf(String type, String value, String use) {
    String members =
        """
        %s held;
        @Update public void fill() { held = %s; }
        @Update public String use() { %s; return held.toString(); }
        """
            .formatted(type, value, use);
    ActorType<?> shelf = CompiledActors.type("Shelf", Instances.SINGLE, TYPES + members);
    scenario.deploy(new Catalog(List.of(shelf)));
    return shelf;
  }

  private Object useAfterLoading(ActorType<?> shelf) {
    scenario.deploy(new Catalog(List.of(shelf)));
    Answer.Confirmed used = (Answer.Confirmed) call(shelf, "use");
    return ((TypedMethod<?>) CompiledActors.request(shelf, "ana", "use", new Output()).method())
        .decode(requireNonNull(used.result()));
  }

  private Answer call(ActorType<?> shelf, String method) {
    return scenario.settled(
        scenario.inWest, CompiledActors.request(shelf, "ana", method, new Output()));
  }
}
