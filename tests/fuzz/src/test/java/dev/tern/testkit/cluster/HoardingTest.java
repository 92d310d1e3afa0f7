package dev.tern.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.CallMessage;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.SingleProbeRef;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Clients that make an actor keep ever more outcomes, until it is too large to commit or to load.
 * That takes more messages than the fuzzer sends.
 */
final class HoardingTest {
  /** A probe's result is its whole log, so this many add up to over 64 MiB. */
  private static final int CALLS = 4500;

  private final Siege siege = new Siege();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aClientThatNeverRaisesItsFloorLeavesTheActorLoadable(boolean multi) {
    Request request =
        multi
            ? MultiProbeRef.Requests.append("k", Long.MIN_VALUE, 0)
            : SingleProbeRef.Requests.append("k", Long.MIN_VALUE, 0);
    for (int sequence = 0; sequence < CALLS; sequence++) {
      call(request, sequence, 0);
    }
    siege.restart();
    siege.requireService();
  }

  @Test
  void queriesThatWereAllLetInAtOnceCannotHoldAnyAmountOfResultsAtTheGate() {
    for (int sequence = 0; sequence < CALLS; sequence++) {
      call(SingleProbeRef.Requests.append("k", Long.MIN_VALUE, 0), sequence, sequence);
    }
    siege.restart();
    siege.resultBytes = 0;

    // They wait together for the actor to be loaded, and would hold over 100 MB.
    for (int ticket = 0; ticket < 3000; ticket++) {
      send(SingleProbeRef.Requests.look("k"), ticket, 0);
    }
    siege.world.runForMs(2000);

    assertThat(siege.unanswered).isEmpty();
    assertThat(siege.resultBytes).isBetween(1L << 20, 40L << 20);
  }

  @Test
  void trackingUpdatesThatNeverWereLeavesTheActorLoadable() {
    ActorId actor = ActorId.of(MultiProbeType.INSTANCE.id(), "k");
    // Each Track is 30 bytes, and has 32,768 updates rejected as lost.
    for (int client = 0; client < 200; client++) {
      siege
          .hosts
          .getFirst()
          .send(new CallMessage.Track(0, actor, client, 0, Long.MAX_VALUE, List.of(), 0));
      siege.world.runForMs(300);
    }
    assertThat(siege.cluster.count(HostStats.Event.UPDATE_LOST)).isPositive();
    siege.restart();
    siege.requireService();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aQueryThatBearsAPostmarkHasNothingKept(boolean multi) {
    Request append =
        multi
            ? MultiProbeRef.Requests.append("k", 1, 0)
            : SingleProbeRef.Requests.append("k", 1, 0);
    Request look = multi ? MultiProbeRef.Requests.look("k") : SingleProbeRef.Requests.look("k");
    send(append, 0, 0);
    siege.world.runForMs(2000);
    int before = memoriesOf(actorOf(look));

    for (int ticket = 1; ticket <= 10; ticket++) {
      send(look, CallId.named("look"), ticket, 2L * ticket);
    }
    siege.world.runForMs(2000);

    assertThat(siege.unanswered).isEmpty();
    assertThat(memoriesOf(actorOf(look))).isEqualTo(before);
  }

  private int memoriesOf(ActorId actor) {
    return siege.cluster.everyRegion().stream()
        .mapToInt(it -> it.store().keys(actor.shard(), StoreKeys.memories(actor)).size())
        .sum();
  }

  private static ActorId actorOf(Request request) {
    return ActorId.of(request.method().type().id(), request.key());
  }

  private void call(Request request, long sequence, long floor) {
    send(request, sequence, floor);
    if (sequence % 100 == 99) {
      siege.world.runForMs(300);
    }
  }

  private void send(Request request, long sequence, long floor) {
    send(request, CallId.numbered(1, sequence), sequence, floor);
  }

  private void send(Request request, CallId id, long ticket, long floor) {
    siege.send(
        siege.hosts.getFirst(),
        ticket,
        new CallMessage.Call(
            ticket,
            actorOf(request),
            request.method().id(),
            id,
            floor,
            request.view(),
            request.ifVersion(),
            false,
            request.arguments()));
  }
}
