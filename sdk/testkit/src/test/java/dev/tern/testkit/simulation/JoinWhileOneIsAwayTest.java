package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.caller.CallerSettings;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.probe.SingleProbeRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new store is no old copy, so a region that joins does not wait for one that is away. */
final class JoinWhileOneIsAwayTest {
  private static final int KEYS = 40;

  private final PurseRegions it = new PurseRegions(3, 1, false);

  @ParameterizedTest
  @CsvSource({"1, 1, 1", "3, 1, 3", "3, 2, 4", "6, 2, 8"})
  void everyGroupConfirms(int nodes, int loops, int groups) {
    SimRegion newcomer = join(nodes, loops, groups);

    for (int key = 0; key < KEYS; key++) {
      assertThat(append(newcomer, key)).isInstanceOf(Answer.Confirmed.class);
    }
    assertThat(newcomer.nodes()).allMatch(node -> node.status().problem() == null);
  }

  @Test
  void theFoundersWordDoesNotCoverTheNextColdStart() {
    SimRegion newcomer = join(3, 1, 3);
    assertThat(append(newcomer, 0)).isInstanceOf(Answer.Confirmed.class);
    it.sever(newcomer, it.region(1));
    newcomer.store().coldStart();
    assertThat(append(newcomer, 0)).isNotInstanceOf(Answer.Confirmed.class);
    it.world.runForMs(10_000);

    assertThat(append(newcomer, 0)).isInstanceOf(Answer.Refused.class);
  }

  private SimRegion join(int nodes, int loops, int groups) {
    it.cutOff(it.region(2));
    it.world.runForMs(5000);
    SimRegion newcomer = it.cluster.start(new RegionShape("new", nodes, loops, groups, 1 << 20));
    newcomer.connect(CallerSettings.defaults());
    it.world.runForMs(15_000);
    return newcomer;
  }

  private Answer append(SimRegion through, int key) {
    return it.ask(through, SingleProbeRef.Requests.append("k" + key, it.world.millis(), 0));
  }
}
