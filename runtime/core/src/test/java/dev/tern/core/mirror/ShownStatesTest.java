package dev.tern.core.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.ActorId;
import dev.tern.core.budget.HostBudgets;
import dev.tern.core.directory.Location;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ShownStatesTest {
  private static final long MEMORY_BYTES = 512 << 20;

  /** The least that an awake copy is charged. */
  private static final int COPY_BYTES = 4 << 10;

  @Test
  void aHostRemembersAllThatItAndTwoNeighboursCanKeepAwake() {
    HostBudgets budgets = HostBudgets.of(MEMORY_BYTES, MEMORY_BYTES);
    ShownStates states = new ShownStates(budgets.shownStates(), budgets.memoryBytes());
    List<ActorId> actors =
        LongStream.range(0, 3 * (MEMORY_BYTES / 4 / COPY_BYTES))
            .mapToObj(i -> ActorId.of(1, "lobby-" + i))
            .toList();

    actors.forEach(it -> states.keep(new ShownState(it, 1, Location.UNKNOWN, 7, 0, 0, null)));

    assertThat(actors.stream().filter(it -> states.of(it) == null).count()).isZero();
  }
}
