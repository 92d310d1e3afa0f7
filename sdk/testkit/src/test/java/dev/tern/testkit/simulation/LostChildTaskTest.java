package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.ownership.OwnershipHeader;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.treasury.TreasuryRef;
import dev.tern.testkit.treasury.TreasuryType;
import dev.tern.testkit.world.SimStore;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An accepted loss has taken the whole log of a task that another awaits. That one is intact, and
 * may ask again for days.
 */
final class LostChildTaskTest {
  private static final long PAST_THE_WINDOW_MS = 16 * 60_000;
  private static final ActorId AGENT = ActorId.of(TreasuryType.INSTANCE.id(), "agent");
  private static final ActorId PAYEE = ActorId.of(TreasuryType.INSTANCE.id(), "payee");

  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(world, new Catalog(List.of(TreasuryType.INSTANCE)), Wiring.DIRECT);
  private final SimRegion east = start("east");
  private final SimClient client = east.connect(CallerSettings.defaults());

  @ParameterizedTest
  @ValueSource(strings = {"", "an order"})
  void itDoesNotRunAgain(String order) {
    loseTheAgentsLogOncePaid(order);
    world.runForMs(PAST_THE_WINDOW_MS);

    Answer repeat = call(client, payment(order));

    assertThat(updatesOfPayee()).isEqualTo(1);
    assertThat(repeat).isInstanceOf(Answer.InDoubt.class);
  }

  @Test
  void norOnceItsActorHasMoved() {
    loseTheAgentsLogOncePaid("");
    world.runForMs(PAST_THE_WINDOW_MS);
    SimClient inWest = start("west").connect(CallerSettings.defaults());
    assertThat(call(inWest, TreasuryRef.Requests.balance(AGENT.key()).withMoveHere()))
        .isInstanceOf(Answer.Confirmed.class);

    Answer repeat = call(client, payment(""));

    assertThat(updatesOfPayee()).isEqualTo(1);
    assertThat(repeat).isInstanceOf(Answer.InDoubt.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "an order"})
  void oneThatIsFirstCalledJustAfterTheLossRunsLater(String order) {
    lose(east.store().copy());
    assertThat(call(client, payment(order))).isInstanceOf(Answer.InDoubt.class);
    world.runForMs(PAST_THE_WINDOW_MS);

    assertThat(call(client, payment(order))).isInstanceOf(Answer.Confirmed.class);
    assertThat(updatesOfPayee()).isEqualTo(1);
  }

  @Test
  void oneWhoseCalleeHasLostOnlyItsEndIsListedForThat() {
    SimStore store = east.store();
    client.caller().call(payment(""), _ -> {});
    byte[] agent = StoreKeys.image(StoreKeys.Role.HOME, AGENT);
    assertThat(
            world.runUntil(
                () ->
                    store.peek(AGENT.shard(), agent).map(OwnershipHeader::versionIn).orElse(0L) > 0,
                2000))
        .isTrue();
    lose(store.copy());
    world.runForMs(5 * 60_000);

    assertThat(east.nodes().getFirst().stuckTasks())
        .filteredOn(it -> it.actor().key().equals("owner"))
        .singleElement()
        .matches(it -> it.reason().contains("accepted loss"));
  }

  private void loseTheAgentsLogOncePaid(String order) {
    SimStore store = east.store();
    call(client, TreasuryRef.Requests.balance(AGENT.key()).withMoveHere());
    SimStore.Copy older = store.copy();
    client.caller().call(payment(order), _ -> {});
    byte[] payee = StoreKeys.image(StoreKeys.Role.HOME, PAYEE);
    assertThat(
            world.runUntil(
                () ->
                    store.peek(PAYEE.shard(), payee).map(OwnershipHeader::versionIn).orElse(0L) > 0,
                2000))
        .isTrue();
    lose(older);
  }

  private void lose(SimStore.Copy older) {
    cluster.nodes().forEach(SimNode::crash);
    world.runForMs(5000);
    east.store().acceptLoss(AGENT.shard(), older);
    cluster.nodes().forEach(SimNode::start);
    world.runForMs(10_000);
  }

  private SimRegion start(String name) {
    SimRegion region = cluster.start(new RegionShape(name, 1, 1, 1, 1 << 20));
    assertThat(cluster.awaitReady(30_000)).isTrue();
    world.runForMs(3000);
    return region;
  }

  private long updatesOfPayee() {
    return ((Answer.Confirmed) call(client, TreasuryRef.Requests.balance(PAYEE.key()))).version();
  }

  private Answer call(SimClient through, Request request) {
    List<Answer> answers = new ArrayList<>();
    through.caller().call(request, answers::add);
    world.runForMs(5000);
    return answers.getLast();
  }

  private static Request payment(String order) {
    return TreasuryRef.Requests.payThrough("owner", AGENT.key(), PAYEE.key(), order)
        .withIdempotencyKey("once");
  }
}
