package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.invariant.Violation;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A simulator that passes proves something only if it can be made to fail. */
final class PlantedBugTest {
  private static final int MAX_SEEDS = 1000;
  private static final int MAX_AMBUSHES = 48;
  private static final int SEEDS_AT_ONCE = 12;

  @ParameterizedTest
  @CsvSource({
    "NO_FENCE, OneOrder",
    "READ_WITHOUT_CHECK, Linearizable",
    "REPLY_BEFORE_COMMIT, OneOrder",
    "DOUBTFUL_CLAIM, OneOrder"
  })
  void isCaught(PlantedBug bug, String invariant) {
    assertCaught(LongStream.rangeClosed(1, MAX_SEEDS), PlantedBugTest::ordinary, bug, invariant);
  }

  @ParameterizedTest
  @CsvSource({
    "NO_ALARM, RemindersFire",
    "NO_MAIL_MARK, GoldIsConserved",
    "NO_TOMBSTONE, DeletedStaysDeleted",
    "REPLY_BEFORE_COMMIT, LettersArriveOnceAndInOrder"
  })
  void isCaughtByTheMarket(PlantedBug bug, String invariant) {
    assertCaught(
        LongStream.rangeClosed(1, MAX_SEEDS).filter(Simulation::hasMarket),
        PlantedBugTest::ordinary,
        bug,
        invariant);
  }

  /** Ordinary seeds catch these seldom, so these runs go straight to the situation. */
  @ParameterizedTest
  @CsvSource({
    "READ_WITHOUT_CHECK, STRANDED_READER, Linearizable",
    "NO_FENCE, STRANDED_WRITER, OneOrder",
    "REPLY_BEFORE_COMMIT, DEATH_AFTER_ANSWER, LettersArriveOnceAndInOrder"
  })
  void isCaughtInAnAmbush(PlantedBug bug, Ambush ambush, String invariant) {
    assertCaught(LongStream.rangeClosed(1, MAX_AMBUSHES), ambush::play, bug, invariant);
  }

  private static SeedReport ordinary(long seed, Wiring wiring) {
    return new Simulation(seed, wiring).run();
  }

  private static void assertCaught(
      LongStream seeds,
      BiFunction<Long, Wiring, SeedReport> play,
      PlantedBug bug,
      String invariant) {
    Predicate<Long> breaks =
        seed ->
            play.apply(seed, bug).failure() instanceof Violation it
                && it.invariant().equals(invariant);
    Optional<Long> caught =
        seeds
            .boxed()
            .gather(Gatherers.windowFixed(SEEDS_AT_ONCE))
            .flatMap(some -> some.parallelStream().filter(breaks).findFirst().stream())
            .findFirst();

    assertThat(caught).as("a seed in which %s breaks %s", bug, invariant).isPresent();
    assertThat(play.apply(caught.get(), Wiring.DIRECT).failure())
        .as("the same seed without the bug")
        .isNull();
    System.out.printf("%s is first caught by seed %d%n", bug, caught.get());
  }
}
