package dev.tern.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The checker is only worth having if it objects. */
class LogHistoryTest {
  private final LogHistory history = new LogHistory();

  @Test
  void overlappingCallsMayTakeEitherOrderAndDoubtfulOnesMayComeLate() {
    history.inDoubt("late", 0);
    history.inDoubt("never", 0);
    history.confirmed("a", 2, 1, 10);
    history.confirmed("b", 1, 2, 9);
    history.read(List.of(), 3, 11);
    history.read(List.of("b", "a"), 12, 13);
    assertThat(history.violations(List.of("b", "a", "late"))).isEmpty();
  }

  @Test
  void catchesALostUpdate() {
    history.confirmed("a", 1, 0, 1);
    assertThat(history.violations(List.of())).containsExactly("lost: a");
  }

  @Test
  void catchesARepeatedUpdate() {
    history.inDoubt("a", 0);
    assertThat(history.violations(List.of("a", "a"))).containsExactly("repeated: a");
  }

  @Test
  void catchesReorderedUpdates() {
    history.confirmed("a", 1, 0, 5);
    history.confirmed("b", 2, 0, 5);
    assertThat(history.violations(List.of("b", "a")))
        .hasSize(2)
        .allMatch(violation -> violation.startsWith("moved"));
  }

  @Test
  void catchesARefusedUpdateThatWasApplied() {
    assertThat(history.violations(List.of("a")))
        .singleElement()
        .asString()
        .startsWith("applied, though refused");
  }

  @Test
  void catchesAFork() {
    history.inDoubt("a", 0);
    history.inDoubt("b", 0);
    history.read(List.of("b"), 1, 2);
    assertThat(history.violations(List.of("a"))).singleElement().asString().startsWith("forked");
  }

  @Test
  void catchesAReadThatMissesAConfirmedUpdate() {
    history.confirmed("a", 1, 0, 1);
    history.read(List.of(), 2, 3);
    assertThat(history.violations(List.of("a"))).singleElement().asString().startsWith("stale");
  }

  @Test
  void catchesAReadThatMissesWhatAnEarlierReadSaw() {
    history.inDoubt("a", 0);
    history.read(List.of("a"), 1, 2);
    history.read(List.of(), 3, 4);
    assertThat(history.violations(List.of("a"))).singleElement().asString().startsWith("stale");
  }
}
