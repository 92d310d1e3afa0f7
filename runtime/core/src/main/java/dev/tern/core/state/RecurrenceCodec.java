package dev.tern.core.state;

import dev.tern.api.Recurrence;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.EnumSet;
import java.util.Set;

/** A {@link Recurrence} as it is stored with its reminder. */
final class RecurrenceCodec {
  private RecurrenceCodec() {}

  static void write(Recurrence schedule, Output out) {
    switch (schedule) {
      case Recurrence.FixedRate(Duration period) ->
          out.writeByte(0).writeVarLong(period.toMillis());
      case Recurrence.Weekly(Set<DayOfWeek> days, LocalTime time, ZoneId zone) ->
          write(
              time,
              zone,
              out.writeByte(1)
                  .writeList(EnumSet.copyOf(days), (day, _) -> out.writeByte(day.getValue())));
      case Recurrence.Monthly(int day, LocalTime time, ZoneId zone) ->
          write(time, zone, out.writeByte(2).writeByte(day));
    }
  }

  static Recurrence read(Input in) {
    return switch (in.readByte()) {
      case 0 -> Recurrence.every(Duration.ofMillis(in.readVarLong()));
      case 1 ->
          Recurrence.weekly(
              Set.copyOf(in.readList(_ -> DayOfWeek.of(in.readByte()))),
              readTime(in),
              ZoneId.of(in.readString()));
      case 2 -> Recurrence.monthly(in.readByte(), readTime(in), ZoneId.of(in.readString()));
      default -> throw new Malformed("this is no schedule");
    };
  }

  private static void write(LocalTime time, ZoneId zone, Output out) {
    out.writeVarLong(time.toSecondOfDay()).writeString(zone.getId());
  }

  private static LocalTime readTime(Input in) {
    return LocalTime.ofSecondOfDay(in.readVarLong());
  }
}
