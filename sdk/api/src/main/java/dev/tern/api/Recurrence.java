package dev.tern.api;

import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** When a reminder that {@linkplain UpdateContext#repeat repeats} is due. */
public sealed interface Recurrence {
  /** At a fixed rate, counted from when it is set. */
  static Recurrence every(Duration period) {
    return new FixedRate(period);
  }

  static Recurrence daily(LocalTime time, ZoneId zone) {
    return new Weekly(EnumSet.allOf(DayOfWeek.class), time, zone);
  }

  static Recurrence weekly(Set<DayOfWeek> days, LocalTime time, ZoneId zone) {
    return new Weekly(days, time, zone);
  }

  /** In a month that lacks the day, on its last. */
  static Recurrence monthly(int day, LocalTime time, ZoneId zone) {
    return new Monthly(day, time, zone);
  }

  /**
   * The same times, but it wakes nobody: it runs before its actor's next call or letter, once for
   * all the times that have passed. At a multi-instance actor it is on time instead, since a copy
   * answers without its owner.
   */
  default Recurrence lazily() {
    return new Deferred(times(), Deferred.FOR_EVER);
  }

  /**
   * The same times, but each actor is woken at a moment of its own within so long after them. It
   * still runs before any call or letter that comes sooner. At a multi-instance actor it is on time
   * instead.
   */
  default Recurrence spreadOver(Duration time) {
    if (time.isNegative() || time.compareTo(Deferred.FOR_EVER) >= 0) {
      throw new IllegalArgumentException("a spread lasts from 0 to a hundred years");
    }
    return new Deferred(times(), time);
  }

  /** This, without {@link #lazily} or {@link #spreadOver}. */
  default Recurrence times() {
    return this;
  }

  /**
   * The first of its times after {@code now}. A time of day that a change of clocks repeats comes
   * once, and one that it skips comes later by the length of the gap.
   *
   * @param last when it was set, or last due
   */
  Instant next(Instant last, Instant now);

  /** See {@link #lazily} and {@link #spreadOver}. The spread is cut to whole seconds. */
  record Deferred(Recurrence times, Duration spread) implements Recurrence {
    private static final Duration FOR_EVER = Duration.ofDays(100 * 365);

    public Deferred {
      times = times.times();
      spread = Duration.ofSeconds(spread.toSeconds());
    }

    public boolean isLazy() {
      return spread.compareTo(FOR_EVER) >= 0;
    }

    @Override
    public Instant next(Instant last, Instant now) {
      return times.next(last, now);
    }
  }

  /** See {@link #every}. The period is cut to whole milliseconds. */
  record FixedRate(Duration period) implements Recurrence {
    public FixedRate {
      if (period.compareTo(Duration.ofMillis(10)) < 0
          || period.compareTo(Duration.ofDays(100 * 365)) > 0) {
        throw new IllegalArgumentException("a period lasts from 10 ms to a hundred years");
      }
    }

    @Override
    public Instant next(Instant last, Instant now) {
      long periodMs = period.toMillis();
      return Instant.ofEpochMilli(
          now.toEpochMilli()
              + periodMs
              - Math.floorMod(now.toEpochMilli() - last.toEpochMilli(), periodMs));
    }
  }

  /** See {@link #weekly}. */
  record Weekly(Set<DayOfWeek> days, LocalTime time, ZoneId zone) implements Recurrence {
    public Weekly {
      days = Set.copyOf(days);
      time = time.withNano(0);
      if (days.isEmpty()) {
        throw new IllegalArgumentException("a weekly schedule needs a day");
      }
    }

    @Override
    public Instant next(Instant last, Instant now) {
      return firstAfter(now, time, zone, date -> days.contains(date.getDayOfWeek()));
    }
  }

  /** See {@link #monthly}. */
  record Monthly(int day, LocalTime time, ZoneId zone) implements Recurrence {
    public Monthly {
      time = time.withNano(0);
      if (day < 1 || day > 31) {
        throw new IllegalArgumentException("a day of the month is from 1 to 31");
      }
    }

    @Override
    public Instant next(Instant last, Instant now) {
      return firstAfter(
          now, time, zone, date -> date.getDayOfMonth() == Math.min(day, date.lengthOfMonth()));
    }
  }

  private static Instant firstAfter(
      Instant now, LocalTime time, ZoneId zone, Predicate<LocalDate> isDay) {
    // A gap can put yesterday's time off until today.
    return Stream.iterate(LocalDate.ofInstant(now, zone).minusDays(1), date -> date.plusDays(1))
        .filter(isDay)
        .map(date -> ZonedDateTime.of(date, time, zone).toInstant())
        .filter(now::isBefore)
        .findFirst()
        .orElseThrow();
  }
}
