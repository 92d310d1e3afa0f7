package dev.tern.api.spi.codec;

import static java.util.Collections.unmodifiableMap;
import static java.util.Collections.unmodifiableSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Output;
import java.time.DayOfWeek;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** What has an order is sent in it. All else is sorted, so that every machine sends the same. */
class SentOrderTest {
  private static final Map<DayOfWeek, Integer> DAYS =
      Map.of(DayOfWeek.MONDAY, 1, DayOfWeek.FRIDAY, 5);

  private final Output sent = new Output();

  @Test
  void aViewKeepsTheOrderOfWhatItShows() {
    Map<DayOfWeek, Integer> days = new EnumMap<>(DAYS);

    assertThat(Ordering.isOrdered(unmodifiableMap(days), sent)).isTrue();
    assertThat(
            List.of(
                days.keySet(),
                unmodifiableMap(days).keySet(),
                unmodifiableSet(EnumSet.allOf(DayOfWeek.class)),
                unmodifiableSet(new LinkedHashSet<>(DAYS.keySet()).reversed())))
        .allMatch(it -> Ordering.isOrdered(it, sent));
  }

  @Test
  void andHasNoneIfThatIsHashed() {
    assertThat(Ordering.isOrdered(unmodifiableMap(DAYS), sent)).isFalse();
    assertThat(
            List.of(
                DAYS.keySet(),
                new HashMap<>(DAYS).keySet(),
                unmodifiableSet(Set.copyOf(DAYS.keySet())),
                unmodifiableSet(new HashSet<>(DAYS.keySet()))))
        .noneMatch(it -> Ordering.isOrdered(it, sent));
  }
}
