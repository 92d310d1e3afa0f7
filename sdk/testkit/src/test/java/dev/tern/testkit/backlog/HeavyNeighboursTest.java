package dev.tern.testkit.backlog;

import static dev.tern.testkit.backlog.VaultCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When a cut-off host has no room for all copies, those that hold most must be refused first. */
final class HeavyNeighboursTest {
  private static final String LARGEST = "largest";

  private final VaultCluster vaults = new VaultCluster(128 << 20);

  @Test
  void aSmallCopyTakesUpdatesWhileLargeOnesFillTheHost() {
    vaults.partition();
    List<Answer> small = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      vaults.submit(
          vaults.away, VaultRef.Requests.keep(vaults.home.mintedKey(i % 8), new byte[100_000]));
      vaults.world.runForMs(20);
      small.add(vaults.ask(VaultRef.Requests.enter(KEY)));
    }

    assertThat(small).filteredOn(it -> !(it instanceof Answer.Tentative)).isEmpty();
  }

  /** Its state, with the view and the journal, is more than the whole budget. */
  @Test
  void soItDoesBesideOneOfTheLargestSize() {
    fillTheHostWithOneCopy();

    for (int i = 0; i < 5; i++) {
      assertThat(vaults.ask(VaultRef.Requests.enter(KEY))).isInstanceOf(Answer.Tentative.class);
      vaults.world.runForMs(3000);
      vaults.ask(VaultRef.Requests.entries(LARGEST));
    }
  }

  @Test
  void andOneThatIsNotInMemoryIsRead() {
    fillTheHostWithOneCopy();

    assertThat(vaults.ask(VaultRef.Requests.enter("cold"))).isInstanceOf(Answer.Tentative.class);
  }

  private void fillTheHostWithOneCopy() {
    for (int i = 0; i < 8; i++) {
      vaults.submit(vaults.atHome, VaultRef.Requests.keep(LARGEST, new byte[1_000_000]));
      vaults.world.runForMs(500);
    }
    vaults.ask(VaultRef.Requests.entries(LARGEST));
    vaults.world.runForMs(3000);
    vaults.partition();
    assertThat(vaults.ask(VaultRef.Requests.enter(LARGEST))).isInstanceOf(Answer.Tentative.class);
  }
}
