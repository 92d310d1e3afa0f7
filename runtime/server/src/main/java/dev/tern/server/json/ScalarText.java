package dev.tern.server.json;

import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.Codec;
import dev.tern.api.spi.codec.ScalarCodecs;
import dev.tern.api.spi.codec.Shape.Scalar;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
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
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** How scalars are spelled in JSON. Any usual spelling is read, if it can mean only one value. */
final class ScalarText {
  /** A date, a time, its seconds, an offset and a zone, as SQL, Python and strftime write them. */
  private static final Pattern DATE_TIME =
      Pattern.compile(
          "(?:(?<date>[-+]?\\d{4,10}-\\d\\d-\\d\\d)[T ])?(?<time>\\d\\d:\\d\\d)(?<seconds>:\\d\\d(?:[.,]\\d+)?)?"
              + " ?(?:(?<utc>Z|UTC|GMT)|(?<hours>[-+]\\d\\d):?(?<minutes>\\d\\d)?)?(?<zone>\\[.*])?",
          Pattern.CASE_INSENSITIVE);

  /** Leaves room for a sign, a point and an exponent. To parse a number takes quadratic time. */
  private static final int MAX_CHARS = ScalarCodecs.MAX_DIGITS + 16;

  private static final int MAX_PLAIN_SCALE = 100;

  /** After 9999 it has the sign that a parser demands, and {@code toString} leaves out. */
  private static final DateTimeFormatter YEAR_MONTH =
      DateTimeFormatter.ofPattern("uuuu-MM", Locale.ROOT);

  private ScalarText() {}

  /**
   * Throws {@link IllegalArgumentException}, {@link ArithmeticException} or {@link
   * DateTimeException}.
   */
  @SuppressWarnings("unchecked") // Each scalar is parsed as the class that its codec takes.
  static void encode(Scalar scalar, String text, Output out) {
    ((Codec<Object>) ScalarCodecs.of(scalar)).write(parse(scalar, text), out, 0);
  }

  static Object parse(Scalar scalar, String text) {
    if (scalar != Scalar.STRING && text.length() > MAX_CHARS) {
      throw new IllegalArgumentException("too long");
    }
    return switch (scalar) {
      case STRING -> text;
      case INSTANT -> Instant.parse(iso(text));
      case DURATION -> Duration.parse(text);
      case UUID -> uuid(text);
      case BIG_DECIMAL -> new BigDecimal(text);
      case BIG_INTEGER -> whole(new BigDecimal(text));
      case LOCAL_DATE -> LocalDate.parse(text);
      case LOCAL_TIME -> LocalTime.parse(iso(text));
      case LOCAL_DATE_TIME -> LocalDateTime.parse(iso(text));
      case OFFSET_TIME -> OffsetTime.parse(iso(text));
      case OFFSET_DATE_TIME -> OffsetDateTime.parse(iso(text));
      case ZONED_DATE_TIME -> ZonedDateTime.parse(iso(text));
      case ZONE_ID -> ZoneId.of(text);
      case ZONE_OFFSET -> ZoneOffset.of(text);
      case PERIOD -> Period.parse(text);
      case YEAR -> Year.of(new BigDecimal(text).intValueExact());
      case YEAR_MONTH -> YearMonth.parse(text);
      case MONTH_DAY -> MonthDay.parse(text);
    };
  }

  /** Times have their seconds even if those are zero, as RFC 3339 demands. */
  static String format(@Nullable Object value) {
    return switch (value) {
      case String text -> text;
      case BigDecimal it when it.scale() >= 0 && it.scale() <= MAX_PLAIN_SCALE ->
          it.toPlainString();
      case LocalTime it -> DateTimeFormatter.ISO_LOCAL_TIME.format(it);
      case LocalDateTime it -> DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(it);
      case OffsetTime it -> DateTimeFormatter.ISO_OFFSET_TIME.format(it);
      case OffsetDateTime it -> DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(it);
      case ZonedDateTime it -> DateTimeFormatter.ISO_ZONED_DATE_TIME.format(it);
      case YearMonth it -> YEAR_MONTH.format(it);
      case null, default -> String.valueOf(value);
    };
  }

  /** Whether a JSON number may stand for it, as well as a string. */
  static boolean isNumeric(Scalar scalar) {
    return scalar == Scalar.BIG_DECIMAL || scalar == Scalar.BIG_INTEGER || scalar == Scalar.YEAR;
  }

  /** What to tell a caller who has given something else. */
  static String expected(Scalar scalar) {
    return switch (scalar) {
      case STRING -> "a string";
      case INSTANT -> "a time such as \"2027-01-31T18:00:00Z\"";
      case DURATION -> "a duration such as \"PT1M30S\"";
      case UUID -> "a UUID";
      case BIG_DECIMAL ->
          "a number such as \"19.99\", of at most " + ScalarCodecs.MAX_DIGITS + " digits";
      case BIG_INTEGER ->
          "a whole number such as \"12\", of at most " + ScalarCodecs.MAX_DIGITS + " digits";
      case LOCAL_DATE -> "a date such as \"2027-01-31\"";
      case LOCAL_TIME -> "a time of day such as \"18:00:00\"";
      case LOCAL_DATE_TIME -> "a time with no offset, such as \"2027-01-31T18:00:00\"";
      case OFFSET_TIME -> "a time of day such as \"18:00:00+01:00\"";
      case OFFSET_DATE_TIME -> "a time such as \"2027-01-31T18:00:00+01:00\"";
      case ZONED_DATE_TIME -> "a time such as \"2027-01-31T18:00:00+01:00[Europe/Paris]\"";
      case ZONE_ID -> "a time zone such as \"Europe/Paris\"";
      case ZONE_OFFSET -> "an offset such as \"+01:00\"";
      case PERIOD -> "a period such as \"P1M15D\"";
      case YEAR -> "a year such as \"2027\"";
      case YEAR_MONTH -> "a month such as \"2027-01\"";
      case MONTH_DAY -> "a day of the year such as \"--01-31\"";
    };
  }

  private static String iso(String text) {
    Matcher parts = DATE_TIME.matcher(text);
    if (!parts.matches()) {
      return text;
    }
    StringBuilder iso = new StringBuilder();
    if (parts.group("date") instanceof String date) {
      iso.append(date).append('T');
    }
    iso.append(parts.group("time"))
        .append(Objects.requireNonNullElse(parts.group("seconds"), ":00").replace(',', '.'));
    if (parts.group("hours") instanceof String hours) {
      iso.append(hours)
          .append(':')
          .append(Objects.requireNonNullElse(parts.group("minutes"), "00"));
    } else if (parts.group("utc") != null) {
      iso.append('Z');
    }
    return iso.append(Objects.requireNonNullElse(parts.group("zone"), "")).toString();
  }

  private static BigInteger whole(BigDecimal number) {
    if (Math.abs((long) number.scale()) > ScalarCodecs.MAX_DIGITS) {
      throw new IllegalArgumentException("too large");
    }
    return number.toBigIntegerExact();
  }

  private static UUID uuid(String text) {
    UUID id = UUID.fromString(text);
    if (!id.toString().equalsIgnoreCase(text)) {
      throw new IllegalArgumentException("not in full");
    }
    return id;
  }
}
