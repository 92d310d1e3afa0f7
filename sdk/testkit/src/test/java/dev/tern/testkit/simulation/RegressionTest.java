package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.directory.Claim;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.market.Books.Fate;
import dev.tern.testkit.market.Books.Gift;
import dev.tern.testkit.market.Market;
import dev.tern.testkit.market.MultiTraderRef;
import dev.tern.testkit.market.MultiTraderType;
import dev.tern.testkit.probe.MultiProbeRef;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * The bugs of journal/bugs.md. Any change to the protocols sends a seed down another path, so each
 * bug is kept as a script.
 */
final class RegressionTest {
  @Test
  void aRegionCanLeaveWhileItsJournalWaitsOnAClaimThatItNeverUsed() {
    AtomicBoolean hidingClaims = new AtomicBoolean(true);
    Scenario scenario =
        new Scenario(
            new Wiring() {
              @Override
              public Directory directory(Directory directory, Loop loop) {
                return new ForwardingDirectory(directory) {
                  @Override
                  public void claim(ActorId actor, int region, Consumer<Result<Claim>> done) {
                    super.claim(
                        actor,
                        region,
                        result ->
                            done.accept(hidingClaims.get() ? new Result.Failed<>("lost") : result));
                  }
                };
              }
            });
    List<Answer> answers = scenario.call(scenario.inWest, MultiProbeRef.Requests.append("m", 1, 0));
    scenario.west.nodes().getFirst().requestLeave("east");
    scenario.world.runForMs(3000);
    hidingClaims.set(false);
    scenario.world.runForMs(15_000);

    assertThat(scenario.west.is(Standing.LEFT)).isTrue();
    assertThat(answers).hasExactlyElementsOfTypes(Answer.Tentative.class, Answer.Confirmed.class);
  }

  @Test
  void aSequencerThatWasWokenOnlyForItsLettersRemembersThatACopyIsBehind() {
    Scenario scenario = new Scenario(Wiring.DIRECT);
    Catalog build = new Catalog(Market.TYPES);
    scenario.deploy(build);
    String key = scenario.inWest.caller().mintKey();
    Request look = MultiTraderRef.Requests.books(key).withView(View.CONFIRMED);
    scenario.call(scenario.inEast, look);
    // The letter waits for a build that has its receiver, so only its mark is in the outbox.
    scenario.deploy(new Catalog(List.of(MultiTraderType.INSTANCE)));
    String friend = scenario.inWest.caller().mintKey();
    Gift gift = new Gift(1, key, friend, 1, Fate.WELCOME);
    scenario.call(scenario.inWest, MultiTraderRef.Requests.give(key, gift));
    scenario.world.runForMs(3000);

    scenario.partition();
    scenario.cluster.deployUnchecked(build);
    restart(scenario, scenario.west);
    scenario.call(scenario.inWest, MultiTraderRef.Requests.cancel(key, "nothing"));
    scenario.world.runForMs(3000);
    restart(scenario, scenario.west);
    scenario.heal();
    scenario.world.runForMs(10_000);

    assertThat(scenario.call(scenario.inEast, look).getFirst())
        .isInstanceOfSatisfying(
            Answer.Confirmed.class, it -> assertThat(it.version()).isEqualTo(2));
  }

  /**
   * A copy that is called asks for what it has missed, so this one is called only when it cannot.
   */
  @Test
  void aSequencersNextHostPushesUnaskedToACopyThatIsBehind() {
    Scenario scenario = new Scenario(Wiring.DIRECT);
    Request look = MultiProbeRef.Requests.look("m").withView(View.CONFIRMED);
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.append("m", 1, 0));
    scenario.settled(scenario.inEast, look);
    scenario.partition();
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.append("m", 2, 0));
    restart(scenario, scenario.west);
    scenario.heal();
    scenario.world.runForMs(10_000);
    scenario.partition();

    assertThat(scenario.call(scenario.inEast, look).getFirst())
        .isInstanceOfSatisfying(
            Answer.Confirmed.class, it -> assertThat(it.version()).isEqualTo(2));
  }

  private static void restart(Scenario scenario, SimRegion region) {
    region.nodes().forEach(SimNode::crash);
    region.nodes().forEach(SimNode::start);
    scenario.world.runForMs(10_000);
  }
}
