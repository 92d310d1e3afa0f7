package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.call.CallMessage.Change;
import dev.tern.core.call.WatchCursor;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** An actor has gone back with no restore, as it may when an operator accepts a loss. */
final class WatchAfterLossTest {
  private static final ActorId SINGLE = ActorId.of(SingleProbeType.INSTANCE.id(), "s");
  private static final byte[] IMAGE = StoreKeys.image(StoreKeys.Role.HOME, SINGLE);

  /** While this is set, the store gives it for the single-instance actor. */
  private byte @Nullable [] oldImage;

  private final Scenario scenario =
      new Scenario(
          new Wiring() {
            @Override
            public Store store(Store store, Loop loop) {
              return forgetful(store, loop);
            }
          });

  @Test
  void aWatchThatWasOpenThroughoutEnds() {
    append(scenario, tag -> SingleProbeRef.Requests.append("s", tag, 0), 1);
    byte[] old = scenario.west.store().peek(SINGLE.shard(), IMAGE).orElseThrow().clone();
    append(scenario, tag -> SingleProbeRef.Requests.append("s", tag, 0), 5);
    List<Change> told =
        watch(scenario, scenario.inWest, SingleProbeRef.Requests.look("s"), WatchCursor.START);

    SimNode node = scenario.west.nodes().getFirst();
    node.crash();
    oldImage = old;
    node.start();
    scenario.world.runForMs(10_000);

    assertThat(told).hasSize(2).last().extracting(Change::answer).isEqualTo(WatchCursor.UNDONE);
  }

  @Test
  void aWatchThatIsResumedWithALostMarkEndsAndOthersGoOn() {
    assertEndsAlone(
        SingleProbeRef.Requests.look("s"), tag -> SingleProbeRef.Requests.append("s", tag, 0));
    assertEndsAlone(
        MultiProbeRef.Requests.look("m"), tag -> MultiProbeRef.Requests.append("m", tag, 0));
  }

  @Test
  void aWatchThatIsOnlyAheadOfACutOffCopyWaitsForIt() {
    Request look = MultiProbeRef.Requests.look("m");
    append(scenario, tag -> MultiProbeRef.Requests.append("m", tag, 0), 1);
    watch(scenario, scenario.inEast, look, WatchCursor.START);
    scenario.partition();
    append(scenario, tag -> MultiProbeRef.Requests.append("m", tag, 0), 3);
    WatchCursor ahead = watch(scenario, scenario.inWest, look, WatchCursor.START).getLast().mark();

    List<Change> told = watch(scenario, scenario.inEast, look, ahead);
    scenario.world.runForMs(20_000);
    assertThat(told).isEmpty();

    scenario.heal();
    append(scenario, tag -> MultiProbeRef.Requests.append("m", tag, 0), 1);
    scenario.world.runForMs(10_000);
    assertThat(told).extracting(Change::answer).hasOnlyElementsOfType(Answer.Confirmed.class);
    assertThat(told.getLast().mark().version()).isEqualTo(5);
  }

  /** Another world plays the history that was lost. */
  private void assertEndsAlone(Request look, LongFunction<Request> update) {
    Scenario lost = new Scenario(Wiring.DIRECT);
    append(lost, update, 5);
    WatchCursor mark = watch(lost, lost.inWest, look, WatchCursor.START).getLast().mark();
    append(scenario, update, 1);

    List<Change> resumed = watch(scenario, scenario.inWest, look, mark);
    List<Change> fresh = watch(scenario, scenario.inWest, look, WatchCursor.START);
    List<Change> resumedLater = watch(scenario, scenario.inWest, look, mark);
    append(scenario, update, 1);

    assertThat(resumed).extracting(Change::answer).containsExactly(WatchCursor.UNDONE);
    assertThat(resumedLater).extracting(Change::answer).containsExactly(WatchCursor.UNDONE);
    assertThat(fresh.getLast().mark().version()).isEqualTo(2);
  }

  private static void append(Scenario in, LongFunction<Request> update, int count) {
    for (int tag = 1; tag <= count; tag++) {
      assertThat(in.settled(in.inWest, update.apply(tag))).isInstanceOf(Answer.Confirmed.class);
    }
  }

  private static List<Change> watch(
      Scenario in, SimClient client, Request query, WatchCursor after) {
    List<Change> told = new ArrayList<>();
    client.caller().watch(query, after, told::add);
    in.world.runForMs(1000);
    return told;
  }

  @SuppressWarnings("unchecked")
  private Store forgetful(Store real, Loop loop) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (oldImage instanceof byte[] old
              && method.getName().equals("read")
              && Arrays.equals((byte[]) arguments[1], IMAGE)) {
            var done = (Consumer<Result<Optional<byte[]>>>) arguments[2];
            loop.execute(() -> done.accept(new Result.Ok<>(Optional.of(old.clone()))));
            return null;
          }
          return method.invoke(real, arguments);
        };
    return (Store)
        Proxy.newProxyInstance(Store.class.getClassLoader(), new Class<?>[] {Store.class}, handler);
  }
}
