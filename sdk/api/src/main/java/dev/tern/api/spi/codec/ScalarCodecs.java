package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.Shape.Scalar;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The codecs of large numbers, and of the calendar's types. */
public final class ScalarCodecs {
  /**
   * Bounds the digits of a number, and its scale. Nothing can stop the JDK's arithmetic, and to add
   * 1 to 1e999999999 would take it hours.
   */
  public static final int MAX_DIGITS = 10_000;

  private static final int MAX_BITS = (int) Math.ceil(MAX_DIGITS * Math.log(10) / Math.log(2));

  public static final Codec<BigInteger> BIG_INTEGER =
      new Framed<>(Scalar.BIG_INTEGER, ScalarCodecs::writeWhole, ScalarCodecs::readWhole);
  public static final Codec<BigDecimal> BIG_DECIMAL =
      new Framed<>(
          Scalar.BIG_DECIMAL,
          (out, v) -> writeWhole(out, v.unscaledValue()).writeInt(boundedScale(v.scale())),
          in -> new BigDecimal(readWhole(in), boundedScale(in.readInt())));
  public static final Codec<LocalDate> LOCAL_DATE =
      new Framed<>(Scalar.LOCAL_DATE, ScalarCodecs::writeDate, ScalarCodecs::readDate);
  public static final Codec<LocalTime> LOCAL_TIME =
      new Framed<>(Scalar.LOCAL_TIME, ScalarCodecs::writeTime, ScalarCodecs::readTime);
  public static final Codec<LocalDateTime> LOCAL_DATE_TIME =
      new Framed<>(Scalar.LOCAL_DATE_TIME, ScalarCodecs::writeDateTime, ScalarCodecs::readDateTime);
  public static final Codec<OffsetTime> OFFSET_TIME =
      new Framed<>(
          Scalar.OFFSET_TIME,
          (out, v) -> writeOffset(writeTime(out, v.toLocalTime()), v.getOffset()),
          in -> OffsetTime.of(readTime(in), readOffset(in)));
  public static final Codec<OffsetDateTime> OFFSET_DATE_TIME =
      new Framed<>(
          Scalar.OFFSET_DATE_TIME,
          (out, v) -> writeOffset(writeDateTime(out, v.toLocalDateTime()), v.getOffset()),
          in -> OffsetDateTime.of(readDateTime(in), readOffset(in)));

  /** If the zone's rules have changed since it was written, it is the instant that is kept. */
  public static final Codec<ZonedDateTime> ZONED_DATE_TIME =
      new Framed<>(
          Scalar.ZONED_DATE_TIME,
          (out, v) ->
              writeOffset(writeDateTime(out, v.toLocalDateTime()), v.getOffset())
                  .writeString(v.getZone().getId()),
          in ->
              ZonedDateTime.ofInstant(
                  readDateTime(in), readOffset(in), ZoneId.of(in.readString())));

  public static final Codec<ZoneId> ZONE_ID =
      new Framed<>(
          Scalar.ZONE_ID, (out, v) -> out.writeString(v.getId()), in -> ZoneId.of(in.readString()));
  public static final Codec<ZoneOffset> ZONE_OFFSET =
      new Framed<>(Scalar.ZONE_OFFSET, ScalarCodecs::writeOffset, ScalarCodecs::readOffset);
  public static final Codec<Period> PERIOD =
      new Framed<>(
          Scalar.PERIOD,
          (out, v) -> out.writeInt(v.getYears()).writeInt(v.getMonths()).writeInt(v.getDays()),
          in -> Period.of(in.readInt(), in.readInt(), in.readInt()));
  public static final Codec<Year> YEAR =
      new Framed<>(
          Scalar.YEAR, (out, v) -> out.writeInt(v.getValue()), in -> Year.of(in.readInt()));
  public static final Codec<YearMonth> YEAR_MONTH =
      new Framed<>(
          Scalar.YEAR_MONTH,
          (out, v) -> out.writeInt(v.getYear()).writeByte(v.getMonthValue()),
          in -> YearMonth.of(in.readInt(), in.readByte()));
  public static final Codec<MonthDay> MONTH_DAY =
      new Framed<>(
          Scalar.MONTH_DAY,
          (out, v) -> out.writeByte(v.getMonthValue()).writeByte(v.getDayOfMonth()),
          in -> MonthDay.of(in.readByte(), in.readByte()));

  private ScalarCodecs() {}

  public static Codec<?> of(Scalar scalar) {
    return switch (scalar) {
      case STRING -> Codecs.STRING;
      case INSTANT -> Codecs.INSTANT;
      case DURATION -> Codecs.DURATION;
      case UUID -> Codecs.UNIQUE_ID;
      case BIG_DECIMAL -> BIG_DECIMAL;
      case BIG_INTEGER -> BIG_INTEGER;
      case LOCAL_DATE -> LOCAL_DATE;
      case LOCAL_TIME -> LOCAL_TIME;
      case LOCAL_DATE_TIME -> LOCAL_DATE_TIME;
      case OFFSET_TIME -> OFFSET_TIME;
      case OFFSET_DATE_TIME -> OFFSET_DATE_TIME;
      case ZONED_DATE_TIME -> ZONED_DATE_TIME;
      case ZONE_ID -> ZONE_ID;
      case ZONE_OFFSET -> ZONE_OFFSET;
      case PERIOD -> PERIOD;
      case YEAR -> YEAR;
      case YEAR_MONTH -> YEAR_MONTH;
      case MONTH_DAY -> MONTH_DAY;
    };
  }

  private static Output writeWhole(Output out, BigInteger value) {
    return out.writeBytes(bounded(value).toByteArray());
  }

  private static BigInteger readWhole(Input in) {
    return bounded(new BigInteger(in.readBytes()));
  }

  private static BigInteger bounded(BigInteger value) {
    if (value.bitLength() > MAX_BITS) {
      throw new IllegalArgumentException("a number has over " + MAX_DIGITS + " digits; round it");
    }
    return value;
  }

  private static int boundedScale(int scale) {
    if (scale < -MAX_DIGITS || scale > MAX_DIGITS) {
      throw new IllegalArgumentException("a number's scale is beyond " + MAX_DIGITS + "; round it");
    }
    return scale;
  }

  private static Output writeDate(Output out, LocalDate date) {
    return out.writeInt(date.getYear())
        .writeByte(date.getMonthValue())
        .writeByte(date.getDayOfMonth());
  }

  private static LocalDate readDate(Input in) {
    return LocalDate.of(in.readInt(), in.readByte(), in.readByte());
  }

  private static Output writeTime(Output out, LocalTime time) {
    return out.writeLong(time.toNanoOfDay());
  }

  private static LocalTime readTime(Input in) {
    return LocalTime.ofNanoOfDay(in.readLong());
  }

  private static Output writeDateTime(Output out, LocalDateTime both) {
    return writeTime(writeDate(out, both.toLocalDate()), both.toLocalTime());
  }

  private static LocalDateTime readDateTime(Input in) {
    return LocalDateTime.of(readDate(in), readTime(in));
  }

  private static Output writeOffset(Output out, ZoneOffset offset) {
    return out.writeInt(offset.getTotalSeconds());
  }

  private static ZoneOffset readOffset(Input in) {
    return ZoneOffset.ofTotalSeconds(in.readInt());
  }

  /** A value whose size is known only once it has been written. */
  private record Framed<T>(Scalar shape, BiConsumer<Output, T> writer, Function<Input, T> reader)
      implements Codec<T> {
    private static final int LARGEST_ONE_BYTE_SIZE = 126;

    @Override
    public void write(@Nullable T value, Output out, int depth) {
      Sizes.write(Sizes.NULL, out);
      if (value == null) {
        return;
      }
      int start = out.size();
      writer.accept(out, value);
      int size = out.size() - start;
      if (size <= LARGEST_ONE_BYTE_SIZE) {
        out.array()[start - 1] = (byte) (size + 1);
      } else {
        byte[] bytes = Arrays.copyOfRange(out.array(), start, out.size());
        ArrayCodecs.writeBytes(bytes, out.truncate(start - 1));
      }
    }

    @Override
    public @Nullable T read(Input in, int depth) {
      int size = Sizes.read(in);
      if (size == Sizes.NULL) {
        return null;
      }
      Input own = new Input(in.array(), in.skip(size), size);
      try {
        T value = reader.apply(own);
        own.expectEnd();
        return value;
      } catch (DateTimeException | IllegalArgumentException e) {
        throw new Malformed("the " + shape.describe() + " is out of range");
      }
    }
  }
}
