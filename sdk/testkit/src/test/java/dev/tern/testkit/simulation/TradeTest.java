package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.TradePart;
import dev.tern.core.ActorId;
import dev.tern.core.access.AccessPolicy;
import dev.tern.core.call.CallMessage;
import dev.tern.core.effects.LetterBatch;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.trades.Merchant;
import dev.tern.testkit.trades.Merchant.Leg;
import dev.tern.testkit.trades.MerchantRef;
import dev.tern.testkit.trades.MerchantType;
import dev.tern.testkit.world.SimStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Trades under faults that are dealt by hand. Ana and Cy live in the west, and Bo in the east. */
final class TradeTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private long deals;

  @BeforeEach
  void deploy() {
    scenario.deploy(new Catalog(List.of(MerchantType.INSTANCE)));
    scenario.confirmed(scenario.inWest, MerchantRef.Requests.holdings("ana").withMoveHere());
    scenario.confirmed(scenario.inWest, MerchantRef.Requests.holdings("cy").withMoveHere());
    scenario.confirmed(scenario.inEast, MerchantRef.Requests.holdings("bo").withMoveHere());
  }

  @Test
  void aConfirmedTradeShowsAtOnceAtBothAndItsKeyAppliesItOnce() {
    Request trade = pay("ana", "bo", 30);

    scenario.confirmed(scenario.inWest, trade);
    assertThat(gold(scenario.inEast, "bo")).isEqualTo(130);
    scenario.confirmed(scenario.inEast, trade);

    assertThat(golds()).containsExactly(70L, 130L);
  }

  @ParameterizedTest
  @CsvSource({"101, ana", "-101, bo"})
  void aRejectedPartUndoesTheOtherAndItsLetters(long amount, String poor) {
    assertThat(scenario.settled(scenario.inWest, pay("ana", "bo", amount)))
        .isEqualTo(new Answer.Rejected(poor + " cannot afford it", false));

    assertThat(golds()).containsExactly(100L, 100L);
    assertThat(holdings(scenario.inWest, Merchant.NOTARY).attested()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ana", "~57~nobody"})
  void aTradeWithOneselfOrWithNobodyIsRejected(String other) {
    assertThat(scenario.settled(scenario.inWest, pay("ana", other, 1)))
        .isInstanceOf(Answer.Rejected.class);
    assertThat(golds()).containsExactly(100L, 100L);
  }

  @Test
  void tradesThatCrossAreAllMade() {
    List<Answer> answers = new ArrayList<>();
    List<String> ring = new ArrayList<>(List.of("ana", "cy", "di"));
    for (int i = 0; i < 6; i++) {
      Collections.rotate(ring, 1);
      List<Leg> legs = ring.stream().map(it -> new Leg(it, 0, 0)).toList();
      scenario
          .inWest
          .caller()
          .call(MerchantRef.Requests.deal(ring.getFirst(), ++deals, legs), answers::add);
      scenario
          .inWest
          .caller()
          .call(i % 2 == 0 ? pay("ana", "cy", 1) : pay("cy", "ana", 1), answers::add);
    }
    scenario.world.runForMs(2000);

    assertThat(answers).hasSize(12).hasOnlyElementsOfType(Answer.Confirmed.class);
  }

  @Test
  void aCutAfterTheDecisionLocksOnlyTheVoterAndLosesNothingThroughRestarts() {
    beginAndRunUntil(HostStats.Event.TRADE_MADE);
    scenario.partition();
    scenario.world.runForMs(60_000);

    assertThat(gold(scenario.inWest, "ana")).isEqualTo(70);
    assertThat(scenario.settled(scenario.inEast, MerchantRef.Requests.holdings("bo")))
        .isInstanceOfSatisfying(
            Answer.Refused.class,
            it -> assertThat(it.reason()).contains("locked by a trade", "'ana'"));
    scenario.cluster.nodes().forEach(SimNode::crash);
    scenario.heal();
    scenario.cluster.nodes().forEach(SimNode::start);
    scenario.world.runForMs(20_000);

    assertThat(holdings(scenario.inWest, Merchant.NOTARY).attested()).hasSize(2);
    assertThat(golds()).containsExactly(70L, 130L);
  }

  @Test
  void aTradeAcrossACutIsRejectedAndLocksNobody() {
    scenario.partition();

    assertThat(scenario.settled(scenario.inWest, pay("ana", "bo", 30)))
        .isInstanceOfSatisfying(
            Answer.Rejected.class, it -> assertThat(it.reason()).contains("submit it anew"));
    scenario.confirmed(scenario.inWest, pay("ana", "cy", 1));
    assertThat(golds()).containsExactly(99L, 100L);
  }

  @Test
  void aLateCopyOfAPrepareAndOfItsDecisionApplyNothingAgain() {
    List<CallMessage.Call> toBo = new ArrayList<>();
    scenario
        .cluster
        .internet()
        .onCall(
            (_, call) -> {
              if (call.actor().key().equals("bo") && call.method() == LetterBatch.METHOD) {
                toBo.add(call);
              }
            });
    scenario.settled(scenario.inWest, pay("ana", "bo", 30));
    assertThat(toBo).hasSizeGreaterThanOrEqualTo(2);

    for (CallMessage.Call late : List.copyOf(toBo)) {
      scenario.call(
          scenario.inEast,
          Request.of(new LetterBatch.Method(MerchantType.INSTANCE), "bo", late.arguments()));
    }

    assertThat(golds()).containsExactly(70L, 130L);
    assertThat(scenario.cluster.count(HostStats.Event.TRADE_INQUIRY)).isPositive();
  }

  @Test
  void noClientMayCallAPartOrATradeItself() {
    for (Request request :
        List.of(
            MerchantRef.Requests.settle("ana", 1, new Leg("ana", 5, 0)),
            Request.of(TradePart.methodOf(MerchantType.INSTANCE), "ana", new byte[1]))) {
      assertThat(scenario.settled(scenario.inWest, request)).isEqualTo(AccessPolicy.INTERNAL);
    }
  }

  @Test
  void aRecordIsDeletedOnceItIsAWeekOld() {
    scenario.confirmed(scenario.inWest, pay("ana", "cy", 1));
    scenario.settled(scenario.inWest, pay("ana", "cy", 1));
    ActorId cy = ActorId.of(MerchantType.INSTANCE.id(), "cy");
    SimStore store = scenario.west.store();
    var old =
        new StoredOutcome(
            0,
            0,
            new Answer.Confirmed(1, null),
            0,
            StoredOutcome.LASTING_S,
            StoredOutcome.Term.LASTING,
            0,
            false,
            0);
    store.poke(cy.shard(), StoreKeys.trade(cy, 1), old.toBytes());

    scenario.world.runForMs(61 * 60_000);

    assertThat(store.keys(cy.shard(), StoreKeys.trades(cy)))
        .containsExactly(StoreKeys.trade(cy, 2));
  }

  private void beginAndRunUntil(HostStats.Event event) {
    scenario.inWest.caller().call(pay("ana", "bo", 30), _ -> {});
    assertThat(scenario.world.runUntil(() -> scenario.cluster.count(event) > 0, 2000)).isTrue();
  }

  private Request pay(String from, String to, long gold) {
    return MerchantRef.Requests.deal(
            from, ++deals, List.of(new Leg(from, -gold, 0), new Leg(to, gold, 0)))
        .withIdempotencyKey("deal-" + deals);
  }

  private List<Long> golds() {
    return List.of(gold(scenario.inWest, "ana"), gold(scenario.inEast, "bo"));
  }

  private long gold(SimClient client, String merchant) {
    return holdings(client, merchant).gold();
  }

  private Merchant.Holdings holdings(SimClient client, String merchant) {
    return (Merchant.Holdings) scenario.confirmed(client, MerchantRef.Requests.holdings(merchant));
  }
}
