package dev.tern.testkit.simulation;

import static dev.tern.testkit.simulation.AddedFieldsTest.hero;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.schema.ClientContract;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each case has one change of a build. */
final class ClientContractTest {
  private static final String FIRST =
      """
      enum Rank { LOW, HIGH }
      record Pet(int age, String name, Rank rank, List<Pet> young) {}
      record Filter(int least) {}
      @Query Map<String, Pet> pets(Filter filter, int from, int to) { return null; }
      @Update long earn() { return 1; }
      @Internal @Query int secret() { return 1; }
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          int age          | int years                       | read Pet.age in the result of Hero.pets, which this build lacks
          int age          | @RenamedFrom("age") int years   | read Pet.age in the result of Hero.pets
          int age          | long age                        | read Pet.age in the result of Hero.pets as int, and this build has long
          String name      | @org.jspecify.annotations.Nullable String name | and this build has @Nullable String
          LOW, HIGH        | LOW, HIGH, TOP                  | do not know Rank.TOP
          long earn        | double earn                     | read the result of Hero.earn as long, and this build has double
          long earn        | int earn                        | read the result of Hero.earn as long
          pets(            | animals(                        | call Hero.pets, which this build lacks
          , int to         | ''                              | another number of arguments
          int to           | long to                         | send Hero.pets(to) as int
          int from, int to | int to, int until               | its to in another place
          int least        | int least, int most             | send no Filter.most
          """)
  void aBreakIsNamed(String before, String after, String said) {
    assertThat(breaks(before, after)).singleElement().asString().contains(said);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          int age    | int age, long xp
          Pet        | Animal
          LOW, HIGH  | LOW
          int least  | long least
          int to     | int until
          secret     | hidden
          @Update    | @Query int more() { return 1; } @Update
          """)
  void aHarmlessChangeIsNot(String before, String after) {
    assertThat(breaks(before, after)).isEmpty();
  }

  private static List<String> breaks(String before, String after) {
    assertThat(FIRST).contains(before);
    return ClientContract.of(List.of(hero(FIRST)))
        .brokenBy(ClientContract.of(List.of(hero(FIRST.replace(before, after)))));
  }
}
