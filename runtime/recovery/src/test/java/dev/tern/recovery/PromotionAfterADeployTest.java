package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Answer;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.economy.CoinJarType;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.SingleProbeType;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The whole cluster stops for a new build. No host serves that until the directory has recorded it,
 * which waits for every region.
 */
final class PromotionAfterADeployTest {
  private final Drill drill = new Drill(1, "tern", 0, "west", "east", "south");

  @Test
  void aRegionThatNeverStartsAgainIsPromoted() {
    drill.deploy(CoinJarType.INSTANCE);
    drill.turnStandbysOn();
    drill.call("south", CoinJarRef.Requests.note("ana", 7).withMoveHere());
    drill.world.runForMs(3000);
    restartAllButTheSouth();

    drill.promote("south");

    Answer answer = drill.call("west", CoinJarRef.Requests.tags("ana")).getFirst();
    assertThat(CoinJarType.TAGS.decode(requireNonNull(((Answer.Confirmed) answer).result())))
        .containsExactly(7);
  }

  @Test
  void oneThatOnlyWaitsIsNotTakenForLost() {
    restartAllButTheSouth();

    assertThatThrownBy(() -> drill.declareLost("east")).hasMessageContaining("east answers");
  }

  private void restartAllButTheSouth() {
    drill.cluster.nodes().forEach(SimNode::crash);
    drill.cluster.directory().coldStart();
    drill.cluster.deploy(
        new Catalog(
            List.of(SingleProbeType.INSTANCE, MultiProbeType.INSTANCE, CoinJarType.INSTANCE)),
        2);
    drill.region("west").nodes().forEach(SimNode::start);
    drill.region("east").nodes().forEach(SimNode::start);
    drill.world.runForMs(20_000);
    assertThat(drill.cluster.nodes()).noneMatch(SimNode::ready);
  }
}
