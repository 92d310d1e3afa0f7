package dev.tern.core.caller;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class IssueTimesTest {
  @Test
  void anUpdateThatIsAnsweredAfterALaterOneIsNotDatedWithTheOldOnesBeforeIt() {
    IssueTimes times = new IssueTimes();
    times.add(8, 6);
    times.add(10, 1389);
    times.add(9, 1388);

    assertThat(times.laterFrom()).isEqualTo(9);
    assertThat(times.of(8)).isEqualTo(6);
    assertThat(times.of(9)).isEqualTo(1388);
  }
}
