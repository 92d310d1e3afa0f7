package dev.tern.server.json;

import dev.tern.api.Actor;
import dev.tern.api.Added;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;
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
import java.util.BitSet;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Returns what it is given, so that a value crosses the bridge and real codecs both ways. */
@Actor(Instances.SINGLE)
class Echo {
  enum Suit {
    CUPS,
    COINS
  }

  record Card(int rank, Suit suit, @Nullable String note, List<Card> under) {}

  record Small(byte b, char c, double d, float f, short s, boolean z) {}

  record Moment(Instant at, UUID id, Duration lasting) {}

  static final class Banner {
    @Nullable String motto = "onward";
    Optional<String> crest = Optional.empty();
  }

  sealed interface Loot<T> {}

  record Gem<T>(T cut, @Nullable String name) implements Loot<T> {}

  record Sack<T>(List<Loot<T>> all) implements Loot<T> {}

  enum Coin implements Loot<BigDecimal> {
    PENNY
  }

  record Calendar(
      LocalDate a,
      LocalTime b,
      LocalDateTime c,
      OffsetTime d,
      OffsetDateTime e,
      ZonedDateTime f,
      ZoneId g,
      ZoneOffset h,
      Period i,
      Year j,
      YearMonth k,
      MonthDay l) {}

  @Query
  void nothing() {}

  @Update
  Loot<BigDecimal> loot(Loot<BigDecimal> value) {
    return value;
  }

  @Update
  Calendar calendar(Calendar value) {
    return value;
  }

  @Update
  BigDecimal decimal(BigDecimal value) {
    return value;
  }

  @Update
  List<BigInteger> hoard(List<BigInteger> value) {
    return value;
  }

  @Update
  BigInteger huge(BigInteger value) {
    return value;
  }

  @Update
  Instant instant(Instant value) {
    return value;
  }

  @Update
  double real(double value) {
    return value;
  }

  @Update
  String[][] grid(String[][] value) {
    return value;
  }

  @Update
  BitSet bits(BitSet value) {
    return value;
  }

  @Update
  EnumMap<Suit, EnumSet<Suit>> suits(EnumMap<Suit, EnumSet<Suit>> value) {
    return value;
  }

  @Update
  Banner banner(Banner value) {
    return value;
  }

  @Query
  int number(int value) {
    return value;
  }

  @Query
  Long big(Long value) {
    return value;
  }

  @Query
  String text(String value) {
    return value;
  }

  @Query
  byte[] bytes(byte[] value) {
    return value;
  }

  @Query
  long[] longs(long[] value) {
    return value;
  }

  @Query
  Optional<String> maybe(Optional<String> value) {
    return value;
  }

  @Query
  List<@Nullable String> gaps(List<@Nullable String> value) {
    return value;
  }

  @Query
  Map<Integer, Set<Suit>> numbered(Map<Integer, Set<Suit>> value) {
    return value;
  }

  @Query
  SortedMap<BigDecimal, Long> priced(SortedMap<BigDecimal, Long> value) {
    return value;
  }

  @Query
  Map<Instant, Long> dated(Map<Instant, Long> value) {
    return value;
  }

  @Query
  Map<List<Long>, String> paired(Map<List<Long>, String> value) {
    return value;
  }

  @Update
  Card card(Card value) {
    return value;
  }

  @Query
  Small small(Small value) {
    return value;
  }

  @Query
  Moment moment(Moment value) {
    return value;
  }

  @Query
  String repeat(String word, int times) {
    return word.repeat(times);
  }

  @Query
  List<Double> quotients(double dividend, double divisor) {
    return List.of(dividend / divisor, -dividend / divisor, 0 / divisor);
  }

  @Query
  Map<String, Integer> tally(String first, @Nullable String second) {
    Map<String, Integer> tally = new LinkedHashMap<>();
    tally.merge(first, 1, Integer::sum);
    tally.merge(second, 1, Integer::sum);
    return tally;
  }

  /** Not an echo: it shows that the bytes of an array arrive in the right order. */
  @Query
  long first(long[] value) {
    return value[0];
  }

  @Update
  public String enter(String who, @Added Optional<String> mode, @Added Optional<Integer> skill) {
    return who + mode.orElse("-") + skill.orElse(0);
  }
}
