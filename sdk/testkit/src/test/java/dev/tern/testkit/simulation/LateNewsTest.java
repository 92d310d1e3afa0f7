package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.link.ShardEnvelope;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.world.SimProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** What was true when it set out must not undo what has happened since. */
final class LateNewsTest {
  private final List<Runnable> heldReads = new ArrayList<>();
  private boolean holdingReads;

  private final Scenario scenario =
      new Scenario(
          new Wiring() {
            @Override
            public Store store(Store store, Loop loop) {
              return new ForwardingStore(store) {
                @Override
                public void read(Mark mark, byte[] key, Consumer<Result<Optional<byte[]>>> done) {
                  store.read(
                      mark,
                      key,
                      holdingReads
                          ? it -> heldReads.add(() -> loop.execute(() -> done.accept(it)))
                          : done);
                }
              };
            }
          });

  @Test
  void aSlowReadDoesNotTurnAVerdictBackIntoTentative() {
    useInBothRegions();
    scenario.partition();
    List<Answer> update =
        scenario.call(
            scenario.inEast, MultiProbeRef.Requests.append("m", 2, 0).withIdempotencyKey("key"));
    String receipt =
        Objects.requireNonNull(((Answer.Tentative) update.getFirst()).receipt()).token();
    scenario.world.runForMs(100);
    holdingReads = true;
    scenario.inEast.caller().inquire(receipt, _ -> {});
    assertThat(scenario.world.runUntil(() -> !heldReads.isEmpty(), 100)).isTrue();
    holdingReads = false;
    scenario.heal();
    assertThat(scenario.world.runUntil(() -> update.getLast() instanceof Answer.Confirmed, 10_000))
        .isTrue();

    List<Answer> later = new ArrayList<>();
    scenario.inEast.caller().inquire(receipt, later::add);
    scenario.world.runForMs(10);
    heldReads.forEach(Runnable::run);
    scenario.world.runForMs(1000);

    assertThat(later).first().isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aLateRepeatOfAnUnsubscriptionDoesNotEndTheNextSubscription() {
    useInBothRegions();
    List<ShardEnvelope> unsubscriptions = new ArrayList<>();
    scenario
        .cluster
        .internet()
        .onSend(
            (_, message) -> {
              if (message instanceof ShardEnvelope it
                  && it.body() instanceof ShardMessage.Cached cached
                  && !cached.following()) {
                unsubscriptions.add(it);
              }
            });
    scenario.world.runForMs(3_700_000);
    appendInWest(2);
    ShardEnvelope late = unsubscriptions.getFirst();
    assertThat(logInEast()).containsExactly(1L, 2L);

    SimProcess network = new SimProcess(scenario.world, "east", "wire", SimProcess.Role.CLIENT);
    scenario
        .cluster
        .internet()
        .bind(network, new Address("east", "wire", 1, 0))
        .peer(new Address("west", scenario.west.nodes().getFirst().name(), 7000, 0))
        .send(late);
    scenario.world.runForMs(1000);
    appendInWest(3);

    assertThat(logInEast()).containsExactly(1L, 2L, 3L);
  }

  private void useInBothRegions() {
    appendInWest(1);
    assertThat(logInEast()).containsExactly(1L);
  }

  private void appendInWest(long tag) {
    scenario.call(scenario.inWest, MultiProbeRef.Requests.append("m", tag, 0));
    scenario.world.runForMs(3000);
  }

  private List<Long> logInEast() {
    Answer answer = scenario.call(scenario.inEast, MultiProbeRef.Requests.look("m")).getFirst();
    scenario.world.runForMs(1000);
    return Objects.requireNonNull(HistoryRecorder.sight(answer)).log();
  }
}
