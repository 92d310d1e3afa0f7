package dev.tern.bench.check;

import static dev.tern.bench.check.Story.ofSingle;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tern.bench.run.BenchJson;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each story is one generator's, and looks innocent to it. */
class DigestTest {
  private static final int ACTORS_AT_FULL_SIZE = 46_000_000;

  @Test
  void writesSplitOverGeneratorsAddUp() {
    assertThat(
            brokenRules(
                ofSingle().wrote(1).wrote(1, 2, 3),
                ofSingle().wrote(1, 2),
                ofSingle().readBack(1, 2, 3)))
        .isEmpty();
  }

  @Test
  void catchesAForkBetweenGenerators() {
    assertThat(brokenRules(ofSingle().wrote(1), ofSingle().wrote(2), ofSingle().readBack(1)))
        .containsExactly(5);
  }

  @Test
  void catchesAReorder() {
    assertThat(brokenRules(ofSingle().wrote(1), ofSingle().wrote(1, 2), ofSingle().readBack(2, 1)))
        .containsExactly(5);
  }

  @Test
  void catchesARepeatUnlessAWriteInDoubtCanExplainIt() {
    assertThat(brokenRules(ofSingle().wrote(1), ofSingle().readBack(1, 1))).containsExactly(3);
    assertThat(brokenRules(ofSingle().wrote(1), ofSingle().doubted(2), ofSingle().readBack(1, 2)))
        .isEmpty();
  }

  @Test
  void verifiesNinetyNinePercentAtFullSizeWithEveryWriteInDoubtApplied(@TempDir Path folder)
      throws IOException {
    Path file = folder.resolve("digest.json");
    BenchJson.write(withAppliedDoubts(ACTORS_AT_FULL_SIZE, 330_000), file);

    Digest.Judgement judgement = BenchJson.read(file, Digest.class).judge();

    assertThat(judgement.findings().violations()).isZero();
    assertThat(judgement.exactShare()).isCloseTo(1 - 330_000.0 / ACTORS_AT_FULL_SIZE, within(1e-9));
  }

  /**
   * With over 26,000 in doubt the sums cannot be solved, and the share must say how little is seen.
   */
  @ParameterizedTest
  @CsvSource({"18000, 0.99, 1", "28000, 0.2, 0.9", "60000, 0.01, 0.2"})
  void catchesAReorderInAsManyActorsAsItClaims(int inDoubt, double least, double most) {
    int actors = 2_000_000;
    int trials = 200;
    Digest honest = withAppliedDoubts(actors, inDoubt);
    double claimed = honest.judge().exactShare();
    long caught =
        new SplittableRandom(2)
            .ints(trials, 0, actors / 2)
            .filter(half -> catchesAReorderOf(2 * half + 1, honest))
            .count();

    assertThat(claimed).isBetween(least, most);
    assertThat((double) caught / trials).isGreaterThanOrEqualTo(claimed > 0.99 ? 1 : claimed - 0.1);
  }

  @Test
  void oneActorsWriteInDoubtDoesNotExplainAnothersRepeat() {
    Digest digest = new Digest(100_000);
    digest.doubt(0);
    int neighbour = new DigestTables(100_000).width(0);
    digest.confirm(neighbour, 1, 1, Story.chain(1));
    digest.readBack(neighbour, 0, 0, 2, Story.chain(1, 1));

    assertThat(digest.judge().findings().violations(3)).isPositive();
  }

  private static boolean catchesAReorderOf(int actor, Digest honest) {
    Digest digest = Digest.sumOf(List.of(honest));
    digest.confirm(actor, 1, 1, Story.chain(1));
    digest.confirm(actor, 2, 2, Story.chain(1, 2));
    digest.readBack(actor, 0, 0, 2, Story.chain(2, 1));
    return digest.judge().findings().violations() > 0;
  }

  /** So many actors with even numbers each have a write in doubt before a confirmed one. */
  private static Digest withAppliedDoubts(int actors, int inDoubt) {
    Digest digest = new Digest(actors);
    new SplittableRandom(1)
        .ints(0, actors / 2)
        .distinct()
        .limit(inDoubt)
        .forEach(
            half -> {
              digest.doubt(2 * half);
              digest.confirm(2 * half, 2, 2, Story.chain(1, 2));
              digest.readBack(2 * half, 0, 0, 2, Story.chain(1, 2));
            });
    return digest;
  }

  private static List<Integer> brokenRules(Story... generators) {
    Digest sum = new Digest(Story.SUBJECTS.count());
    for (Story story : generators) {
      CheckerWorker examiner = story.examined(false);
      assertThat(examiner.findings().violations()).isZero();
      sum.add(examiner.digest());
    }
    return sum.judge().findings().examples().stream().map(Findings.Violation::rule).toList();
  }
}
