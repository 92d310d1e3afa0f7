package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Standby;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.economy.NoticeBoardRef;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Journals and pushes, behind holders that advance but are later than a message may wait. */
class FarBehindTest {
  private static final long LAG_MS = 9000;

  private final World world = new World(1);
  private final StandbyCluster sites = new StandbyCluster(world, true);
  private final List<SimRegion> regions =
      Stream.of("busy", "quiet", "third")
          .map(name -> sites.cluster.start(new RegionShape(name, 1, 1, 2, 1 << 24)))
          .toList();
  private final SimRegion busy = regions.get(0);
  private final SimRegion quiet = regions.get(1);
  private int tag;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anUpdateTakesEffectAbroadOnceItsCauseIsStored(boolean sequencerIsBehind) {
    regions.forEach(it -> it.connect(CallerSettings.defaults()));
    sites.awaitServing();
    sites.awaitProtected();
    world.runForMs(3000);
    String board = (sequencerIsBehind ? busy : quiet).mintedKey("board");
    SimRegion copy = sequencerIsBehind ? quiet : busy;
    note(copy, board);
    // Slowly, so that the holders are never silent.
    for (long lagMs = 0; lagMs <= LAG_MS; lagMs += 100) {
      for (var log : busy.store().logs()) {
        log.delayShippingMs(lagMs);
      }
      workForMs(200);
    }
    Standby plan = sites.planOf(busy);

    List<Answer> answers = note(copy, board);
    workForMs(LAG_MS - 1000);
    assertThat(answers).hasExactlyElementsOfTypes(Answer.Tentative.class);
    workForMs(5000);

    assertThat(answers).hasExactlyElementsOfTypes(Answer.Tentative.class, Answer.Confirmed.class);
    assertThat(sites.planOf(busy)).isEqualTo(plan);
  }

  private List<Answer> note(SimRegion through, String board) {
    List<Answer> answers = new ArrayList<>();
    StandbyCluster.clientOf(through)
        .caller()
        .call(NoticeBoardRef.Requests.note(board, ++tag), answers::add);
    return answers;
  }

  private void workForMs(long ms) {
    for (long endMs = world.millis() + ms; world.millis() < endMs; world.runForMs(200)) {
      StandbyCluster.clientOf(busy)
          .caller()
          .call(CoinJarRef.Requests.note(busy.mintedKey("jar"), ++tag), _ -> {});
    }
  }
}
