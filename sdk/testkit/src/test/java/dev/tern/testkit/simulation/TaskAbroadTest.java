package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Standby;
import dev.tern.core.schema.Catalog;
import dev.tern.core.standby.EarlyMessage;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.treasury.TreasuryRef;
import dev.tern.testkit.treasury.TreasuryType;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A task is called from abroad, and makes three updates there in turn. No fault is in force. */
final class TaskAbroadTest {
  /** Each seed has other distances, of 70 to 250 ms. */
  private static final int SEEDS = 12;

  /** A call over HTTP has this long. */
  private static final CallerSettings HTTP = CallerSettings.defaults().withDeadlineMs(1500);

  private static final Request TASK =
      TreasuryRef.Requests.payInTurn("crown", "payee", "register", "payee")
          .withIdempotencyKey("once");

  private World world;
  private SimCluster cluster;
  private SimRegion home;
  private SimRegion abroad;

  @Test
  void itIsServedWithoutStandbys() {
    assertServed(false);
  }

  @Test
  @ExpectedToFail("P-17")
  void andWithThem() {
    assertServed(true);
  }

  /** Its second coming is when the step used to leave. */
  @Test
  void aStepInTheStandbysRegionIsAnsweredBeforeItsSendersGateOpens() {
    int seed = 0;
    do {
      settleTheActors(++seed, true);
    } while (home.entry().orElseThrow().standby().region() != abroad.entry().orElseThrow().id());
    List<String> sent = new ArrayList<>();
    cluster
        .internet()
        .onSend(
            (from, message) -> {
              if (message instanceof EarlyMessage.Sent) {
                sent.add(from.region() + " early");
              } else if (message instanceof EarlyMessage.Released) {
                sent.add(from.region() + " released");
              }
            });

    call(abroad, TASK);

    assertThat(sent).startsWith("home early", "abroad early", "home released");
  }

  @Test
  void withThemARetryIsServedAndRepeatsNoPayment() {
    for (int seed = 1; seed <= SEEDS; seed++) {
      settleTheActors(seed, true);
      call(abroad, TASK);

      assertThat(call(abroad, TASK)).isInstanceOf(Answer.Confirmed.class);
      Answer.Confirmed balance =
          (Answer.Confirmed) call(abroad, TreasuryRef.Requests.balance("payee"));
      assertThat(TreasuryType.BALANCE.decode(Objects.requireNonNull(balance.result())))
          .isEqualTo(2L);
    }
  }

  private void assertServed(boolean standbys) {
    for (int seed = 1; seed <= SEEDS; seed++) {
      settleTheActors(seed, standbys);
      assertThat(call(abroad, TASK)).as("seed %d", seed).isInstanceOf(Answer.Confirmed.class);
    }
  }

  private void settleTheActors(long seed, boolean standbys) {
    world = new World(seed);
    Catalog build = new Catalog(List.of(TreasuryType.INSTANCE, MultiProbeType.INSTANCE));
    cluster = new SimCluster(world, build, Wiring.DIRECT);
    cluster.allowStandbys(standbys);
    home = start("home");
    abroad = start("abroad");
    start("third");
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(15_000);
    assertThat(List.of(home, abroad))
        .map(it -> it.entry().orElseThrow().standby().phase() == Standby.Phase.READY)
        .containsOnly(standbys);
    call(home, TreasuryRef.Requests.change("crown", 0));
    for (SimRegion region : List.of(abroad, home)) {
      call(region, TreasuryRef.Requests.change("payee", 0));
      call(region, MultiProbeRef.Requests.append("register", 0, 0));
    }
    call(abroad, TreasuryRef.Requests.balance("crown"));
  }

  private SimRegion start(String name) {
    SimRegion region = cluster.start(new RegionShape(name, 1, 1, 1, 1 << 24));
    region.connect(HTTP);
    return region;
  }

  private Answer call(SimRegion through, Request request) {
    List<Answer> answers = new ArrayList<>();
    through.clients().getFirst().caller().call(request, answers::add);
    world.runForMs(2000);
    return answers.getFirst();
  }
}
