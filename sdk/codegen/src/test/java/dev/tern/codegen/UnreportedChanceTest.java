package dev.tern.codegen;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Updates that differ between machines or days, and so run alike twice in one test. */
class UnreportedChanceTest {
  @Test
  void aDateThatAnUpdateReadsIsReported() {
    assertThat(
            complaints(
                "",
                "long day; @Update void visit() { day = System.currentTimeMillis() / 86_400_000; }"))
        .isNotEmpty();
  }

  /**
   * A stated limit, as the next is: the compiler looks only for plain cases in the actor's class.
   */
  @Test
  void oneThatAnotherClassReadsForItIsNot() {
    assertThat(
            complaints(
                "class Days { static long today() { return System.currentTimeMillis() / 86_400_000; } }",
                "long day; @Update void visit() { day = Days.today(); }"))
        .isEmpty();
  }

  @Test
  void norIsAnOrderThatDiffersBetweenMachines() {
    assertThat(
            complaints(
                "",
                "long prize; @Update void draw() { prize = Set.of(1L, 2L, 3L).iterator().next(); }"))
        .isEmpty();
  }

  private static List<String> complaints(String others, String members) {
    String source = "%s @Actor(Instances.MULTI) class Hero { %s }".formatted(others, members);
    return Compilation.of(source).complaints();
  }
}
