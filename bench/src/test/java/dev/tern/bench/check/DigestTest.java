package dev.tern.bench.check;

import static dev.tern.bench.check.Story.ofSingle;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Each story is one generator's, and looks innocent to it. */
class DigestTest {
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

  private static List<Integer> brokenRules(Story... generators) {
    Digest sum = new Digest();
    for (Story story : generators) {
      Examiner examiner = story.examined(false);
      assertThat(examiner.findings().violations()).isZero();
      sum.add(examiner.digest());
    }
    return sum.judge().examples().stream().map(Findings.Violation::rule).toList();
  }
}
