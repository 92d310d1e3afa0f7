package dev.tern.testkit.cookbook;

import dev.tern.api.Actor;
import dev.tern.api.Context;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Recurrence;
import dev.tern.api.Update;
import dev.tern.api.UpdateContext;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;

/** Counts what its reminders do. */
@Actor(Instances.MULTI)
class Belfry {
  private int strokes;

  @Update
  void remindInPairs(UpdateContext context, int pairs) {
    for (int i = 0; i < pairs; i++) {
      context.remind(i + "a", Duration.ofSeconds(3), BelfryRef.self().strikeAndCancel(i + "b"));
      context.remind(i + "b", Duration.ofSeconds(3), BelfryRef.self().strikeAndCancel(i + "a"));
    }
  }

  @Update
  void strikeAndCancel(UpdateContext context, String other) {
    strokes++;
    context.cancel(other);
  }

  @Update
  void strikeDailyIn(UpdateContext context, Duration delay) {
    ZonedDateTime first = context.now().plus(delay).atZone(ZoneId.of("Asia/Kathmandu"));
    context.repeat(
        "daily",
        Recurrence.daily(first.toLocalTime(), first.getZone()),
        BelfryRef.self().strikeAndCancel(""));
  }

  @Update
  void strikeDailyAt(UpdateContext context, LocalTime time) {
    context.repeat(
        "daily", Recurrence.daily(time, ZoneOffset.UTC), BelfryRef.self().strikeAndCancel(""));
  }

  @Update
  void silence(UpdateContext context) {
    context.cancel("daily");
  }

  @Update
  void silenceAndStrikeDailyAt(UpdateContext context, LocalTime time) {
    silence(context);
    strikeDailyAt(context, time);
  }

  @Update
  void putOff(UpdateContext context) {
    context.remind("daily", Duration.ofDays(3), BelfryRef.self().strikeAndCancel(""));
  }

  @Update
  void strikeEachBellOnceAt(UpdateContext context, int bells, LocalTime time) {
    for (int i = 0; i < bells; i++) {
      context.repeat(
          "bell" + i,
          Recurrence.daily(time, ZoneOffset.UTC),
          BelfryRef.self().strikeAndCancel("bell" + i));
    }
  }

  @Query
  Instant time(Context context) {
    return context.now();
  }

  @Update
  void strikeEvery(UpdateContext context, Duration period) {
    context.repeat("often", Recurrence.every(period), BelfryRef.self().strikeAndCancel(""));
  }

  @Update
  void tickBadly(UpdateContext context) {
    context.repeat(
        "tick", Recurrence.every(Duration.ofMillis(100)), BelfryRef.self().strikeInEvenSeconds());
  }

  @Update
  void strikeInEvenSeconds(Context context) {
    strokes++;
    if (context.now().getEpochSecond() % 2 != 0) {
      throw new IllegalStateException("an odd second");
    }
  }

  @Query
  int strokes() {
    return strokes;
  }
}
