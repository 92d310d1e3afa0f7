package dev.tern.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecurrenceTest {
  private static final ZoneId PARIS = ZoneId.of("Europe/Paris");

  @Test
  void aDailyTimeComesOnceOnTheDaysWhenClocksChange() {
    Recurrence daily = Recurrence.daily(LocalTime.of(2, 30), PARIS);

    assertThat(nextTwo(daily, "2027-03-27T12:00:00Z"))
        .containsExactly("2027-03-28T01:30:00Z", "2027-03-29T00:30:00Z");
    assertThat(nextTwo(daily, "2027-10-30T12:00:00Z"))
        .containsExactly("2027-10-31T00:30:00Z", "2027-11-01T01:30:00Z");
  }

  @Test
  void aWeeklyOneKeepsToItsDays() {
    Recurrence weekly =
        Recurrence.weekly(Set.of(DayOfWeek.MONDAY, DayOfWeek.FRIDAY), LocalTime.MIDNIGHT, PARIS);

    assertThat(nextTwo(weekly, "2027-01-08T12:00:00Z"))
        .containsExactly("2027-01-10T23:00:00Z", "2027-01-14T23:00:00Z");
  }

  @Test
  void aMonthThatLacksTheDayHasItsLast() {
    assertThat(
            nextTwo(Recurrence.monthly(31, LocalTime.NOON, ZoneOffset.UTC), "2027-01-31T12:00:00Z"))
        .containsExactly("2027-02-28T12:00:00Z", "2027-03-31T12:00:00Z");
  }

  @Test
  void aFixedRateSkipsWhatItMissedAndKeepsItsPhase() {
    assertThat(
            Recurrence.every(Duration.ofMillis(50))
                .next(Instant.ofEpochMilli(1007), Instant.ofEpochMilli(2000)))
        .isEqualTo(Instant.ofEpochMilli(2007));
  }

  private static List<String> nextTwo(Recurrence schedule, String from) {
    return Stream.iterate(Instant.parse(from), it -> schedule.next(it, it))
        .skip(1)
        .limit(2)
        .map(Instant::toString)
        .toList();
  }
}
