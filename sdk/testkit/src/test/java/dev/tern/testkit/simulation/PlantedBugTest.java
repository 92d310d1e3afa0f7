package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.invariant.Violation;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A simulator that passes proves something only if it can be made to fail. Each case's last number
 * is only a hint: the seed that is tried first. A change to a protocol may spoil it, and all are
 * then searched. The output names the seed to put in its place.
 */
final class PlantedBugTest {
  private static final int MAX_SEEDS = 1000;
  private static final int MAX_AMBUSHES = 48;
  private static final int SEEDS_AT_ONCE = 8;

  @ParameterizedTest
  @CsvSource({
    "NO_FENCE, OneOrder, 98",
    "READ_WITHOUT_CHECK, Linearizable, 50",
    "REPLY_BEFORE_COMMIT, OneOrder, 13",
    "DOUBTFUL_CLAIM, OneOrder, 9"
  })
  void isCaught(PlantedBug bug, String invariant, long hint) {
    assertCaught(
        LongStream.rangeClosed(1, MAX_SEEDS), PlantedBugTest::ordinary, bug, invariant, hint);
  }

  @ParameterizedTest
  @CsvSource({
    "NO_ALARM, RemindersFire, 3",
    "NO_MAIL_MARK, GoldIsConserved, 15",
    "NO_TOMBSTONE, DeletedStaysDeleted, 7",
    "REPLY_BEFORE_COMMIT, LettersArriveOnceAndInOrder, 563"
  })
  void isCaughtByTheMarket(PlantedBug bug, String invariant, long hint) {
    assertCaught(
        LongStream.rangeClosed(1, MAX_SEEDS).filter(Simulation::hasMarket),
        PlantedBugTest::ordinary,
        bug,
        invariant,
        hint);
  }

  /** Ordinary seeds catch these seldom, so these runs go straight to the situation. */
  @ParameterizedTest
  @CsvSource({
    "READ_WITHOUT_CHECK, STRANDED_READER, Linearizable, 1",
    "NO_FENCE, STRANDED_WRITER, OneOrder, 1",
    "READ_WITHOUT_CHECK, WITNESSED_READER, Linearizable, 1",
    "NO_FENCE, WITNESSED_WRITER, OneOrder, 1",
    "REPLY_BEFORE_COMMIT, DEATH_AFTER_ANSWER, LettersArriveOnceAndInOrder, 19"
  })
  void isCaughtInAnAmbush(PlantedBug bug, Ambush ambush, String invariant, long hint) {
    assertCaught(LongStream.rangeClosed(1, MAX_AMBUSHES), ambush::play, bug, invariant, hint);
  }

  private static SeedReport ordinary(long seed, Wiring wiring) {
    return new Simulation(seed, wiring).run();
  }

  private static void assertCaught(
      LongStream seeds,
      BiFunction<Long, Wiring, SeedReport> play,
      PlantedBug bug,
      String invariant,
      long hint) {
    List<Long> all = seeds.boxed().toList();
    assertThat(all).contains(hint);
    Predicate<Long> breaks =
        seed ->
            play.apply(seed, bug).failure() instanceof Violation it
                && it.invariant().equals(invariant);
    Optional<Long> caught = Optional.of(hint).filter(breaks).or(() -> first(all, breaks));

    assertThat(caught).as("a seed in which %s breaks %s", bug, invariant).isPresent();
    assertThat(play.apply(caught.get(), Wiring.DIRECT).failure())
        .as("the same seed without the bug")
        .isNull();
    System.out.printf("%s breaks %s in seed %d%n", bug, invariant, caught.get());
  }

  private static Optional<Long> first(List<Long> seeds, Predicate<Long> wanted) {
    return seeds.stream()
        .gather(Gatherers.windowFixed(SEEDS_AT_ONCE))
        .flatMap(some -> some.parallelStream().filter(wanted).findFirst().stream())
        .findFirst();
  }
}
