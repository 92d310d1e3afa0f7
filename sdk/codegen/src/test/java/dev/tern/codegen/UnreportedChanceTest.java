package dev.tern.codegen;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Updates that differ between machines or days, and so run alike twice in one test. */
class UnreportedChanceTest {
  @Test
  void aDateThatAnUpdateReadsIsReported() {
    assertReported(
        "", "long day; @Update void visit() { day = System.currentTimeMillis() / 86_400_000; }");
  }

  @Test
  @ExpectedToFail("KN8")
  void soIsOneThatAnotherClassReadsForIt() {
    assertReported(
        "class Days { static long today() { return System.currentTimeMillis() / 86_400_000; } }",
        "long day; @Update void visit() { day = Days.today(); }");
  }

  @Test
  @ExpectedToFail("D202")
  void soIsAnOrderThatDiffersBetweenMachines() {
    assertReported(
        "", "long prize; @Update void draw() { prize = Set.of(1L, 2L, 3L).iterator().next(); }");
  }

  private static void assertReported(String others, String members) {
    String source = "%s @Actor(Instances.MULTI) class Hero { %s }".formatted(others, members);
    assertThat(Compilation.of(source).complaints()).isNotEmpty();
  }
}
