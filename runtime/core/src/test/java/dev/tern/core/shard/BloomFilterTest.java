package dev.tern.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BloomFilterTest {
  private static final int KEYS = 3_000_000;

  @Test
  void itKnowsEveryKeyAndMistakesHardlyAnyOtherAfterGrowing() {
    BloomFilter filter = new BloomFilter(4096, 32, 12);
    IntStream.range(0, KEYS).forEach(i -> filter.add(hash(i)));

    assertThat(IntStream.range(0, KEYS).allMatch(i -> filter.mayContain(hash(i)))).isTrue();
    assertThat(IntStream.range(KEYS, 2 * KEYS).filter(i -> filter.mayContain(hash(i))).count())
        .isLessThan(KEYS / 30_000);
    assertThat(filter.sizeBytes()).isLessThanOrEqualTo(8L * KEYS);
  }

  private static long hash(int number) {
    return BloomFilter.hash(("key-" + number).getBytes(StandardCharsets.UTF_8));
  }
}
