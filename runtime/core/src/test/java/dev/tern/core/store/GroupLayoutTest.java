package dev.tern.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.Limits;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class GroupLayoutTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 5, 8})
  void eachDoublingGivesHalfOfEveryGroupToOneNewGroup(int founded) {
    for (int open = 2 * founded; open <= GroupLayout.MOST_GROUPS; open *= 2) {
      GroupLayout before = new GroupLayout(founded, open / 2);
      GroupLayout after = new GroupLayout(founded, open);
      int[] sizes = new int[open];
      for (int shard = 0; shard < Limits.SHARDS; shard++) {
        int group = after.groupOf(shard);
        sizes[group]++;
        assertThat(group).isIn(before.groupOf(shard), before.groupOf(shard) + before.open());
        assertThat(GroupLayout.withGroup(founded, group).groupOf(shard)).isEqualTo(group);
      }
      assertThat(Arrays.stream(sizes))
          .allMatch(it -> Math.abs(it * sizes.length - Limits.SHARDS) < sizes.length);
      assertThat(after.groupOf(Store.SYSTEM_SHARD)).isZero();
    }
  }

  @Test
  void noStoreGrowsBeyondSixteenOrShrinks() {
    assertThat(IntStream.of(1, 3, 9, 64).map(it -> GroupLayout.within(it, 1000).open()))
        .containsExactly(16, 12, 9, 64);
    assertThat(GroupLayout.within(4, 1).open()).isEqualTo(4);
  }
}
