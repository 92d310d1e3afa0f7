package dev.tern.testkit.effects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.Catalog;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.SimStore;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The sender's group goes on past a loss, and the receiver's has lost nothing. */
final class EffectsAfterALossTest {
  private static final ActorId PAYER = ActorId.of(TenantType.INSTANCE.id(), "payer");
  private static final String PAYEE = "payee";

  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(world, new Catalog(List.of(TenantType.INSTANCE)), Wiring.DIRECT);
  private final SimRegion east = cluster.start(new RegionShape("east", 1, 1, 1, 1 << 20));
  private final SimStore store = east.store();
  private final SimClient client = east.connect(CallerSettings.defaults());

  @BeforeEach
  void start() {
    assertThat(cluster.awaitReady(30_000)).isTrue();
    world.runForMs(3000);
  }

  @Test
  @ExpectedToFail("S181")
  void aReminderThatHadFiredGetsNoSecondTurn() {
    confirm(TenantRef.Requests.payLater(PAYER.key(), PAYEE));
    loseAllThatFollows();
  }

  @Test
  @ExpectedToFail("S181")
  void norDoesTheLetterThatAnActorsOwnReminderHadSent() {
    confirm(TenantRef.Requests.rememberToPay(PAYER.key(), PAYEE));
    loseAllThatFollows();
  }

  @Test
  @ExpectedToFail("S181")
  void norALetterThatHadBeenDelivered() {
    client.caller().call(TenantRef.Requests.pay(PAYER.key(), PAYEE), _ -> {});
    assertThat(
            world.runUntil(() -> !store.keys(PAYER.shard(), StoreKeys.mail(PAYER)).isEmpty(), 2000))
        .isTrue();
    loseAllThatFollows();
  }

  /** As when a member is declared gone after a power cut, and every other disk is the latest. */
  @Test
  void aReminderThatCameDueMeanwhileFiresIfNothingWasLost() {
    confirm(TenantRef.Requests.payLater(PAYER.key(), PAYEE));
    goOnFrom(store.copy());

    assertThat(payments()).isOne();
  }

  private void loseAllThatFollows() {
    SimStore.Copy older = store.copy();
    world.runForMs(60_000);
    assertThat(payments()).as("before the loss").isOne();
    goOnFrom(older);

    assertThat(payments()).as("after the loss").isOne();
  }

  private void goOnFrom(SimStore.Copy copy) {
    cluster.nodes().forEach(SimNode::crash);
    world.runForMs(30_000);
    store.acceptLoss(PAYER.shard(), copy);
    cluster.nodes().forEach(SimNode::start);
    world.runForMs(120_000);
  }

  private long payments() {
    return confirm(TenantRef.Requests.payments(PAYEE)).version();
  }

  private Answer.Confirmed confirm(Request request) {
    List<Answer> answers = new ArrayList<>();
    client.caller().call(request, answers::add);
    world.runForMs(5000);
    return (Answer.Confirmed) answers.getLast();
  }
}
