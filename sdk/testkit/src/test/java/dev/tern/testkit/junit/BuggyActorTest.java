package dev.tern.testkit.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.Rejected;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;

@Timeout(value = 60, threadMode = ThreadMode.SEPARATE_THREAD)
final class BuggyActorTest {
  private SimulatedTern tern;
  private BuggyRef buggy;

  @BeforeEach
  void start() {
    System.setProperty("tern.testkit.stuckMs", "3000");
    Buggy.spinning = true;
    tern = new SimulatedTern(List.of("virginia"), 1, 1);
    buggy = BuggyRef.of(tern.in("virginia"), "b");
  }

  @AfterEach
  void stop() {
    System.clearProperty("tern.testkit.stuckMs");
    Buggy.spinning = false;
  }

  @Test
  void aJoinInATaskFailsTheTestWithItsStack() {
    assertThatThrownBy(buggy.impatient()::join)
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("block")
        .hasStackTraceContaining("Buggy.impatient");
  }

  @Test
  void aSpinFailsTheTestWithItsStackAndIsNotRunAgain() {
    assertThatThrownBy(buggy.spin()::join)
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("does not return")
        .hasStackTraceContaining("Buggy.spin");
    tern.close();
  }

  @Test
  void anExceptionIsShownBesideTheRejectionThatHidesIt() {
    assertThatThrownBy(buggy.trip()::join)
        .hasCauseInstanceOf(Rejected.class)
        .hasStackTraceContaining("Buggy.trip")
        .hasStackTraceContaining("a loose wire")
        .satisfies(it -> assertThat(it.getMessage()).contains("bug-").doesNotContain("wire"));
    tern.close();
  }
}
