package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.world.SimProcess;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Of three nodes one is dead and one has restarted, and the store is away (K350). */
final class UnleasedHostTest {
  @Test
  void theThirdIsUnreadyUntilTheStoreIsBack() {
    PurseRegions it = new PurseRegions(1, 3, false);
    List<SimNode> nodes = it.region(0).nodes();
    SimProcess store = it.region(0).store().process();
    nodes.get(2).crash();
    it.world.runForMs(5000);
    it.cut((from, to) -> from == store || to == store);
    nodes.get(1).crash();
    nodes.get(1).start();
    it.world.runForMs(8000);

    assertThat(nodes.getFirst().status().ready()).isFalse();

    it.heal();
    assertThat(it.world.runUntil(() -> nodes.getFirst().status().ready(), 20_000)).isTrue();
  }
}
