package dev.tern.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class RankingTest {
  private final Ranking ranking = new Ranking();

  @Test
  void itAgreesWithASortedListThroughPutsAndRemovals() {
    Map<String, Long> model = new TreeMap<>();
    Random random = new Random(1);
    long[] scores = {Long.MIN_VALUE, -1, 0, 1, 2, Long.MAX_VALUE};
    for (int step = 0; step < 5000; step++) {
      String name = "é".repeat(60 * random.nextInt(3)) + "x".repeat(random.nextInt(16));
      long score = random.nextBoolean() ? random.nextLong() : scores[random.nextInt(scores.length)];
      if (random.nextInt(1000) < step % 1100) {
        assertThat(ranking.remove(name)).isEqualTo(model.remove(name) != null);
      } else {
        ranking.put(name, score);
        model.put(name, score);
      }

      List<Ranking.Entry> all =
          model.entrySet().stream()
              .map(it -> new Ranking.Entry(it.getKey(), it.getValue()))
              .sorted(Comparator.comparingLong(Ranking.Entry::score).reversed())
              .toList();
      assertThat(ranking.range(-1, Integer.MAX_VALUE)).isEqualTo(all).hasSize(ranking.size());
      assertThat(ranking.range(5, 3)).isEqualTo(all.stream().skip(5).limit(3).toList());
      assertThat(ranking.rankOf(name))
          .isEqualTo(
              Optional.ofNullable(model.get(name))
                  .map(own -> 1 + (int) all.stream().filter(it -> it.score() > own).count()));
    }
  }

  @Test
  void aNameThatItCannotKeepIsRejected() {
    for (String name : List.of("x".repeat(256), "\ud83d")) {
      assertThatThrownBy(() -> ranking.put(name, 1)).isInstanceOf(Rejected.class);
    }
  }
}
