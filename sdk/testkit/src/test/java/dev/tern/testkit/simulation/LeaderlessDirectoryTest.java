package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.probe.SingleProbeRef;
import org.junit.jupiter.api.Test;

/** Two regions of five reach each other, and their replicas of the directory are behind. */
final class LeaderlessDirectoryTest {
  private final PurseRegions it = new PurseRegions(5, 1, false);
  private final SimRegion owner = it.region(0);
  private final SimRegion other = it.region(1);

  LeaderlessDirectoryTest() {
    it.cluster.directory().lagByMs(3_600_000);
    it.sever(owner, it.region(2), it.region(3), it.region(4));
    it.sever(other, it.region(2), it.region(3), it.region(4));
    it.world.runForMs(3000);
  }

  @Test
  void anActorThatExistsIsFoundWithinItsFirstCall() {
    assertThat(it.append(other)).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void soItIsOnceNewNamesAreRefusedWithoutWaiting() {
    // Until the silence is long, these wait out their whole time.
    for (int i = 0; i < 3; i++) {
      it.ask(other, SingleProbeRef.Requests.append("early" + i, 1, 0));
    }
    for (int i = 0; i < 8; i++) {
      assertThat(it.ask(other, SingleProbeRef.Requests.append("new" + i, 1, 0)))
          .isInstanceOf(Answer.Refused.class);
    }

    assertThat(it.append(other)).isInstanceOf(Answer.Confirmed.class);
  }
}
