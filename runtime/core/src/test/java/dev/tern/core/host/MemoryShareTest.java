package dev.tern.core.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tern.core.budget.ByteBudget;
import dev.tern.core.budget.HostBudgets;
import dev.tern.core.cluster.NodeShards;
import java.lang.reflect.RecordComponent;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class MemoryShareTest {
  @Test
  void theSharesOfANodesLoopsAddUpToItsMemory() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 1000; i++) {
      int[] shards =
          random.ints(1 + random.nextInt(8), -100, 200).map(it -> Math.max(0, it)).toArray();

      double sum = IntStream.range(0, shards.length).mapToDouble(it -> share(it, shards)).sum();

      assertThat(sum).isCloseTo(shards.length, within(1e-9));
    }
  }

  @Test
  void aWorkingLoopGetsMostOfItsSparesMemoryButLeavesAHotActorRoom() {
    assertThat(share(0, 256, 0)).isEqualTo(1.875);
    assertThat(share(0, 256, 0, 0, 0)).isEqualTo(3.625);
    assertThat(share(0, 1, 255)).isGreaterThan(0.5);
    assertThat(share(0, 128, 128)).isOne();
  }

  @Test
  void aResizeReachesEveryBudget() throws ReflectiveOperationException {
    HostBudgets resized = HostBudgets.of(64 << 20, 32 << 20);
    HostBudgets wanted = HostBudgets.of(1 << 30, 1 << 29);

    resized.resize(1 << 30, 1 << 29);

    for (RecordComponent part : HostBudgets.class.getRecordComponents()) {
      if (part.getAccessor().invoke(resized) instanceof ByteBudget budget) {
        ByteBudget like = (ByteBudget) part.getAccessor().invoke(wanted);
        assertThat(budget).as(part.getName()).usingRecursiveComparison().isEqualTo(like);
      }
    }
  }

  private static double share(int loop, int... shards) {
    int inUse = (int) IntStream.of(shards).filter(it -> it > 0).count();
    return MemoryShare.evenSharesOf(
        new NodeShards(shards.length, inUse, IntStream.of(shards).sum(), shards[loop]));
  }
}
