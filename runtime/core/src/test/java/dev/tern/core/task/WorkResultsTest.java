package dev.tern.core.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Malformed;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

final class WorkResultsTest {
  private record Charge(String id, long cents, Optional<Charge> refund, List<Object> more) {}

  @SuppressWarnings("ArrayRecordComponent") // Its equality is spelled out.
  private record Page<T extends Number>(List<? extends T> items, T[] more) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Page<?> it && items.equals(it.items) && Arrays.equals(more, it.more);
    }

    @Override
    public int hashCode() {
      return items.hashCode();
    }
  }

  /** As libraries keep headers. */
  private static final class Caseless extends AbstractSet<String> {
    private final Set<String> names = sorted(String.CASE_INSENSITIVE_ORDER).keySet();

    @Override
    public boolean contains(Object name) {
      return names.contains(name);
    }

    @Override
    public Iterator<String> iterator() {
      return names.iterator();
    }

    @Override
    public int size() {
      return names.size();
    }
  }

  private static Map<String, Integer> sorted(Comparator<String> order) {
    Map<String, Integer> map = new TreeMap<>(order);
    map.putAll(Map.of("a", 1, "BB", 2));
    return map;
  }

  static Stream<Arguments> results() {
    Charge refund = new Charge("r", -1, Optional.empty(), Arrays.asList(null, 'x', (byte) -3));
    return Stream.<Object>of(
            true,
            (short) -7,
            -0.5f,
            Double.MIN_VALUE,
            "half " + Character.highSurrogate(0x1F600),
            new byte[] {1, -2},
            new int[][] {{1}, {}, {2, 3}},
            new String[] {"a", null},
            new BigDecimal("4.990"),
            Instant.ofEpochSecond(5, 6),
            ZoneOffset.ofHours(2),
            new UUID(1, 2),
            new Charge("c", 499, Optional.of(refund), List.of(Map.of(DayOfWeek.MONDAY, refund))),
            new LinkedHashSet<>(List.of(3, 1, 2)),
            new TreeSet<>(List.of(3, 1, 2)),
            sorted(Comparator.reverseOrder()),
            sorted(String.CASE_INSENSITIVE_ORDER),
            sorted(String.CASE_INSENSITIVE_ORDER.reversed()),
            new Page<>(List.of(1L), new Long[] {2L}))
        .map(it -> Arguments.of(new Object[] {it}));
  }

  @ParameterizedTest
  @MethodSource("results")
  void aResultIsReadBackAsItWas(Object result) {
    Object copy = new WorkResultReader(getClass().getClassLoader()).read(WorkResults.write(result));

    assertThat(copy).isEqualTo(result).hasSameClassAs(result);
    assertThat(WorkResults.write(copy)).isEqualTo(WorkResults.write(result));
  }

  @SuppressWarnings("ModifyingCollectionWithItself")
  static Stream<Arguments> othersAndWhy() {
    List<Object> ring = new ArrayList<>();
    ring.add(List.of(ring));
    return Stream.of(
        Arguments.of(List.of(new StringBuilder()), "StringBuilder"),
        Arguments.of(sorted(Comparator.comparingInt(String::length)), "comparator"),
        Arguments.of(new Caseless(), "ignores case"),
        Arguments.of(Named.of("a ring", ring), "nests"),
        Arguments.of(
            Named.of("terabytes", Collections.nCopies(Integer.MAX_VALUE, "a".repeat(1000))),
            "bytes"));
  }

  @ParameterizedTest
  @MethodSource("othersAndWhy")
  void anyOtherIsRefused(Object result, String why) {
    assertThatThrownBy(() -> WorkResults.write(result))
        .isInstanceOf(Malformed.class)
        .hasMessageContaining(why);
  }
}
