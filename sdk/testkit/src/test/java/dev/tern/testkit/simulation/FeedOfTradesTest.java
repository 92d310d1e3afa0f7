package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.data.ActorRow;
import dev.tern.core.data.FeedBatch;
import dev.tern.core.data.FeedStep;
import dev.tern.core.data.StateReader;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.trades.Merchant.Leg;
import dev.tern.testkit.trades.MerchantRef;
import dev.tern.testkit.trades.MerchantType;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Ana in the west pays Bo in the east, where a consumer follows them both. */
final class FeedOfTradesTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final StateReader reader =
      new StateReader((query, then) -> scenario.inEast.caller().query(query, 0, then));
  private final Set<String> given = new HashSet<>();

  @Test
  void aBatchThatHasCaughtUpHasBothPartsOfAConfirmedTrade() {
    scenario.deploy(new Catalog(List.of(MerchantType.INSTANCE)));
    scenario.confirmed(scenario.inWest, MerchantRef.Requests.holdings("ana").withMoveHere());
    scenario.confirmed(scenario.inEast, MerchantRef.Requests.holdings("bo").withMoveHere());
    String cursor = catchUp(FeedStep.first(reader, MerchantType.INSTANCE, false));

    scenario.confirmed(
        scenario.inWest,
        MerchantRef.Requests.deal("ana", 1, List.of(new Leg("ana", -30, 0), new Leg("bo", 30, 0))));
    catchUp(FeedStep.after(reader, MerchantType.INSTANCE, cursor));

    assertThat(given).contains("ana", "bo");
  }

  private String catchUp(CompletableFuture<FeedBatch<ActorRow>> step) {
    assertThat(scenario.world.runUntil(step::isDone, 20_000)).isTrue();
    FeedBatch<ActorRow> batch = step.join();
    batch.changes().forEach(it -> given.add(it.actor().key()));
    return batch.caughtUp()
        ? batch.cursor()
        : catchUp(FeedStep.after(reader, MerchantType.INSTANCE, batch.cursor()));
  }
}
