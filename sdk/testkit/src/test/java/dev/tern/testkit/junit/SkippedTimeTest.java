package dev.tern.testkit.junit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tern.api.InDoubt;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The kit skips idle time, and all that waits still comes when it is due. */
final class SkippedTimeTest {
  @ParameterizedTest
  @CsvSource({"1, 1, false", "3, 3, false", "3, 1, true"})
  void aSeasonOfNinetyDaysPassesInFewSteps(int regions, int nodes, boolean standbys) {
    try (SimulatedTern tern =
        new SimulatedTern(
            List.of("a", "b", "c").subList(0, regions),
            nodes,
            1,
            List.of(SeasonType.INSTANCE, SharedSeasonType.INSTANCE))) {
      if (standbys) {
        tern.startStandbys();
      }
      SeasonRef season = SeasonRef.of(tern.in("a"), "s");
      season.begin().join();
      SharedSeasonRef shared = SharedSeasonRef.of(tern.in("a"), "s");
      InDoubt doubt = (InDoubt) requireNonNull(catchThrowable(shared.trial("s")::join).getCause());

      tern.advance(Duration.ofDays(18));
      shared.withIdempotencyKey(requireNonNull(doubt.idempotencyKey())).trial("s").join();
      tern.advance(Duration.ofDays(171));

      assertThat(season.notes().join())
          .containsExactly(
              "trial 0+0", "timer 0+300", "shared 12+0", "warning 30+0", "over 40+0", "end 90+0");
      tern.advance(Duration.ofDays(2));
      assertThatThrownBy(season.notes()::join).hasMessageContaining("deleted");
      assertThat(tern.turns()).isLessThan(1_000_000L * regions * nodes);
    }
  }
}
