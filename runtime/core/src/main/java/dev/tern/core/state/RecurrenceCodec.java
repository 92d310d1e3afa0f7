package dev.tern.core.state;

import dev.tern.api.Recurrence;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRulesException;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Recurrence} as it is stored with its reminder. */
final class RecurrenceCodec {
  private static final Logger LOG = LoggerFactory.getLogger(RecurrenceCodec.class);
  private static final Set<String> ZONES_WARNED_OF = ConcurrentHashMap.newKeySet();
  private static final int QUARTER_HOUR_S = 15 * 60;

  /** See {@link Effect.Reminder#lackedZone}. */
  record Stored(Recurrence schedule, @Nullable String lackedZone) {}

  private RecurrenceCodec() {}

  static void write(Recurrence schedule, @Nullable String lackedZone, Output out) {
    switch (schedule) {
      case Recurrence.FixedRate(Duration period) ->
          out.writeByte(0).writeVarLong(period.toMillis());
      case Recurrence.Deferred(Recurrence times, Duration spread) ->
          write(times, lackedZone, out.writeByte(3).writeVarLong(spread.toSeconds()));
      case Recurrence.Weekly(Set<DayOfWeek> days, LocalTime time, ZoneId zone) -> {
        out.writeByte(1).writeList(EnumSet.copyOf(days), (day, _) -> out.writeByte(day.getValue()));
        write(time, Objects.requireNonNullElse(lackedZone, zone.getId()), out);
      }
      case Recurrence.Monthly(int day, LocalTime time, ZoneId zone) -> {
        out.writeByte(2).writeByte(day);
        write(time, Objects.requireNonNullElse(lackedZone, zone.getId()), out);
      }
    }
  }

  /** {@code dueMs} is one of its times. */
  static Stored read(Input in, long dueMs) {
    return switch (in.readByte()) {
      case 0 -> new Stored(Recurrence.every(Duration.ofMillis(in.readVarLong())), null);
      case 1 -> {
        Set<DayOfWeek> days = Set.copyOf(in.readList(_ -> DayOfWeek.of(in.readByte())));
        LocalTime time = readTime(in);
        yield inZone(in.readString(), dueMs, zone -> Recurrence.weekly(days, time, zone));
      }
      case 2 -> {
        int day = in.readByte();
        LocalTime time = readTime(in);
        yield inZone(in.readString(), dueMs, zone -> Recurrence.monthly(day, time, zone));
      }
      case 3 -> {
        Duration spread = Duration.ofSeconds(in.readVarLong());
        Stored plain = read(in, dueMs);
        yield new Stored(new Recurrence.Deferred(plain.schedule(), spread), plain.lackedZone());
      }
      default -> throw new Malformed("this is no schedule");
    };
  }

  private static Stored inZone(String name, long dueMs, Function<ZoneId, Recurrence> schedule) {
    try {
      return new Stored(schedule.apply(ZoneId.of(name)), null);
    } catch (ZoneRulesException _) {
      if (ZONES_WARNED_OF.add(name)) {
        LOG.warn("Reminders in {} wait, since this JVM lacks that time zone; update the JDK", name);
      }
      Instant due = Instant.ofEpochMilli(dueMs);
      Recurrence atLastOffset =
          IntStream.rangeClosed(-4 * 12, 4 * 14)
              .mapToObj(it -> schedule.apply(ZoneOffset.ofTotalSeconds(it * QUARTER_HOUR_S)))
              .filter(it -> it.next(due, due.minusMillis(1)).equals(due))
              .findFirst()
              .orElseGet(() -> schedule.apply(ZoneOffset.UTC));
      return new Stored(atLastOffset, name);
    }
  }

  private static void write(LocalTime time, String zone, Output out) {
    out.writeVarLong(time.toSecondOfDay()).writeString(zone);
  }

  private static LocalTime readTime(Input in) {
    return LocalTime.ofSecondOfDay(in.readVarLong());
  }
}
