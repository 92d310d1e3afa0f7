package dev.tern.codegen;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Output;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** State behaves the same once it has been saved and loaded, or it is not saved. */
class StoredAsItIsTest {
  private static final String PURSE =
      "record Purse(long gold) { public long gold() { return Math.max(0, gold); } long exact() { return gold; } }";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Purse      | new Purse(-50)         | held
          Set<Purse> | Set.of(new Purse(-50)) | held.iterator().next()
          """)
  void aRecordKeepsWhatItsAccessorHides(String type, String value, String purse) {
    String members =
        "%s held; @Update void act() { held = %s; } @Query long look() { return %s.exact(); }"
            .formatted(type, value, purse);

    assertThat(lookAfterAct(PURSE + members)).isEqualTo(-50L);
  }

  @Test
  void butItIsSentAsItsAccessorShowsIt() {
    String members =
        "Purse held; @Update void act() { held = new Purse(-50); } @Query Purse look() { return held; }";

    assertThat(lookAfterAct(PURSE + members)).hasToString("Purse[gold=0]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Map<Rank, String> | new TreeMap<>()
          Map<Rank, String> | new EnumMap<>(Rank.class)
          Map<Rank, String> | Collections.synchronizedMap(new TreeMap<>())
          Set<Rank>         | new TreeSet<>()
          Set<Rank>         | EnumSet.noneOf(Rank.class)
          """)
  void whatWouldStopSortingItselfIsNotSaved(String type, String value) {
    String members =
        "enum Rank { LOW } final List<%s> all = new ArrayList<>(); @Update void act() { all.add(%s); }"
            .formatted(type, value);

    assertThatThrownBy(() -> lookAfterAct(members)).hasMessageContaining("does not sort");
  }

  @Test
  void butItMayBeSentOrHeldInAFinalField() {
    String members =
        """
        static class Shelf { final Map<Integer, String> offers = new TreeMap<>(); }
        static class Shop extends Shelf {}
        Shop shop = new Shop();
        @Update void act() { shop.offers.put(50, "a"); shop.offers.put(10, "b"); }
        @Query Set<Integer> look() { return new TreeSet<>(shop.offers.keySet()); }
        """;

    assertThat(lookAfterAct(members)).hasToString(List.of(10, 50).toString());
  }

  private static Object lookAfterAct(String members) {
    var hero = Compilation.ofHero(members).load();
    return hero.query(hero.update(hero.initialState(), "act", new Output()), "look");
  }
}
