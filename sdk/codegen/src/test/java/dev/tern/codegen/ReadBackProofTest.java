package dev.tern.codegen;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which actors are spared the reading back of each save. */
class ReadBackProofTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "long gold; String name; int[] runes; Optional<UUID> id;",
        "record Pet(int age, List<Pet> young) { Pet() { this(0, null); } } Map<String, Pet> pets;",
        "record Pet(int age) { public int age() { return age + 1; } } Pet pet;",
        "static class Bag { final Deque<Long> coins = new ArrayDeque<>(); } Bag bag = new Bag();",
        "record Price(int gold) { Price { if (gold < 0) throw new Error(); } } @Update void pay(Price p) {}"
      })
  void readingRunsNoCodeOnTheValues(String members) {
    assertThat(Compilation.ofHero(members).load().type().alwaysReadsBack()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "record Pet(int[] ages) { Pet { if (ages[0] < 0) throw new Error(); } } List<Optional<Pet>> pets;",
        "record Pet(int[] ages) { Pet(int[] ages) { this.ages = ages.clone(); } } Pet pet;",
        "static class Bag { Bag() { throw new Error(); } Bag(int size) {} } Bag bag;",
        "long gold; @OnLoad void check() { if (gold < 0) throw new Error(); }",
        "record Pet(int age) {} Set<List<Pet>> pets;",
        "record Pet(int age) {} Map<Pet, Long> prices;",
        "Set<List<String>> teams;",
        "Deque<String> turns;"
      })
  void readingMayObject(String members) {
    assertThat(Compilation.ofHero(members).load().type().alwaysReadsBack()).isFalse();
  }
}
