package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.economy.NoticeBoardRef;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a copy does while a busy region's messages wait at its standby gate. */
class LateGateTest {
  private final World world = new World(1);
  private final StandbyCluster sites = new StandbyCluster(world, true);
  private final List<SimRegion> regions =
      Stream.of("busy", "quiet", "third")
          .map(name -> sites.cluster.start(new RegionShape(name, 1, 1, 1, 1 << 24)))
          .toList();
  private final SimRegion busy = regions.get(0);
  private final SimRegion quiet = regions.get(1);

  LateGateTest() {
    regions.forEach(it -> it.connect(CallerSettings.defaults()));
    sites.awaitServing();
    sites.awaitProtected();
    world.runForMs(3000);
  }

  @Test
  void aBatchIsNotRepeatedWhileItWaitsThere() {
    String board = quiet.mintedKey("board");
    call(busy, NoticeBoardRef.Requests.note(board, 0));
    fallBehindTo(2400);
    long resent = sites.cluster.count(HostStats.Event.BATCH_RESENT);

    List<Answer> answers = call(busy, NoticeBoardRef.Requests.note(board, 1));
    workForMs(4000);

    assertThat(answers.getLast()).isInstanceOf(Answer.Confirmed.class);
    assertThat(sites.cluster.count(HostStats.Event.BATCH_RESENT)).isEqualTo(resent);
  }

  /** Slowly, so that the holders are never silent. */
  private void fallBehindTo(long ms) {
    for (long delayMs = 100; delayMs <= ms; delayMs += 100) {
      shipWithin(delayMs);
      workForMs(100);
    }
  }

  private void shipWithin(long ms) {
    busy.store().logs().forEach(it -> it.delayShippingMs(ms));
  }

  private void workForMs(long ms) {
    for (long endMs = world.millis() + ms; world.millis() < endMs; world.runForMs(100)) {
      call(busy, CoinJarRef.Requests.note(busy.mintedKey("jar"), (int) world.millis()));
    }
  }

  private static List<Answer> call(SimRegion through, Request request) {
    List<Answer> answers = new ArrayList<>();
    through.clients().getFirst().caller().call(request, answers::add);
    return answers;
  }
}
