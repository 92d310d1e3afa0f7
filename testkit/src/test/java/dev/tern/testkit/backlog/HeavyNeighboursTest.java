package dev.tern.testkit.backlog;

import static dev.tern.testkit.backlog.VaultCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When a cut-off host has no room for all copies, those that hold most must be refused first. */
final class HeavyNeighboursTest {
  private final VaultCluster vaults = new VaultCluster(128 << 20);

  @Test
  void aSmallCopyTakesUpdatesWhileLargeOnesFillTheHost() {
    vaults.partition();
    List<Answer> small = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      vaults.submit(vaults.away, VaultRef.Requests.keep("~1~" + i % 8, new byte[100_000]));
      vaults.world.runForMs(20);
      small.add(vaults.ask(VaultRef.Requests.enter(KEY)));
    }

    assertThat(small).filteredOn(it -> !(it instanceof Answer.Tentative)).isEmpty();
  }
}
