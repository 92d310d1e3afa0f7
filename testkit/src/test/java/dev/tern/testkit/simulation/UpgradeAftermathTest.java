package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.Catalog;
import dev.tern.testkit.aftermath.CofferRef;
import dev.tern.testkit.aftermath.CofferType;
import dev.tern.testkit.aftermath.PouchRef;
import dev.tern.testkit.aftermath.PouchType;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Sound code, and a rolling upgrade that only adds to it. */
final class UpgradeAftermathTest {
  private static final String AUCTION =
      """
      private long payouts;
      @Update public void settle(UpdateContext context) { context.cancel("end"); payouts++; }
      @Query public long payouts() { return payouts; }
      """;
  private static final String ADDED =
      """
      @Update public void open(UpdateContext context) {
        context.remind("end", Duration.ofSeconds(30), AuctionRef.self().refund());
      }
      @Update public void refund() { payouts++; }
      """;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @Test
  void aTaskThatMeetsAHostWithoutANewTypeCanBeFinishedAfterTheUpgrade() {
    Catalog newer = new Catalog(List.of(PouchType.INSTANCE, CofferType.INSTANCE));
    scenario.deploy(new Catalog(List.of(PouchType.INSTANCE)));
    upgrade(scenario.west, newer);
    String ana = scenario.inWest.caller().mintKey();
    String coffer = scenario.inEast.caller().mintKey();
    Request save = PouchRef.Requests.save(ana, coffer, 30).withIdempotencyKey("k");

    Answer first = scenario.settled(scenario.inWest, save);
    upgrade(scenario.east, newer);
    Answer retry = scenario.settled(scenario.inWest, save);

    long gold = PouchType.GOLD.decode(confirm(PouchRef.Requests.gold(ana)));
    assertThat(gold + CofferType.GOLD.decode(confirm(CofferRef.Requests.gold(coffer))))
        .as("all the gold, after %s and then %s", first, retry)
        .isEqualTo(100);
  }

  @Test
  @ExpectedToFail("E8")
  void aReminderThatWaitsForItsMethodCanStillBeCancelled() {
    ActorType<?> older = CompiledActors.type("Auction", Instances.SINGLE, AUCTION);
    ActorType<?> newer = CompiledActors.type("Auction", Instances.SINGLE, AUCTION + ADDED);
    String key = scenario.inWest.caller().mintKey();
    scenario.deploy(new Catalog(List.of(newer)));
    confirm(CompiledActors.request(newer, key, "open", new Output()));

    // As when its shard moves to a node that is yet to be upgraded.
    upgrade(scenario.west, new Catalog(List.of(older)));
    scenario.world.runForMs(30_000);
    confirm(CompiledActors.request(older, key, "settle", new Output()));
    byte[] atCancellation = confirm(CompiledActors.request(older, key, "payouts", new Output()));
    upgrade(scenario.west, new Catalog(List.of(newer)));

    byte[] later = confirm(CompiledActors.request(newer, key, "payouts", new Output()));
    assertThat(new Input(atCancellation).readLong()).isEqualTo(1);
    assertThat(new Input(later).readLong()).as("payouts").isEqualTo(1);
  }

  private void upgrade(SimRegion region, Catalog build) {
    scenario.cluster.deployUnchecked(build);
    region.nodes().forEach(SimNode::crash);
    region.nodes().forEach(SimNode::start);
    scenario.world.runForMs(10_000);
  }

  private byte[] confirm(Request request) {
    Answer answer = scenario.settled(scenario.inWest, request);
    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
    return requireNonNull(((Answer.Confirmed) answer).result());
  }
}
