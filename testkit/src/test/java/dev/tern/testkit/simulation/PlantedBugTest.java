package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.testkit.invariant.Violation;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A simulator that passes proves something only if it can be made to fail. */
final class PlantedBugTest {
  private static final int MAX_SEEDS = 1000;
  private static final int SEEDS_AT_ONCE = 12;

  @ParameterizedTest
  @CsvSource({
    "NO_FENCE, OneOrder",
    "REPLY_BEFORE_COMMIT, OneOrder",
    "READ_WITHOUT_CHECK, Linearizable",
    "DOUBTFUL_CLAIM, OneOrder"
  })
  void isCaught(PlantedBug bug, String invariant) {
    assertCaught(LongStream.rangeClosed(1, MAX_SEEDS), bug, invariant);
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
        LongStream.rangeClosed(1, MAX_SEEDS).filter(Simulation::hasMarket), bug, invariant);
  }

  private static void assertCaught(LongStream seeds, PlantedBug bug, String invariant) {
    Predicate<Long> breaks =
        seed ->
            new Simulation(seed, bug).run().failure() instanceof Violation it
                && it.invariant().equals(invariant);
    Optional<Long> caught =
        seeds
            .boxed()
            .gather(Gatherers.windowFixed(SEEDS_AT_ONCE))
            .flatMap(some -> some.parallelStream().filter(breaks).findFirst().stream())
            .findFirst();

    assertThat(caught).as("a seed in which %s breaks %s", bug, invariant).isPresent();
    assertThat(new Simulation(caught.get()).run().failure())
        .as("the same seed without the bug")
        .isNull();
    System.out.printf("%s is first caught by seed %d%n", bug, caught.get());
  }
}
