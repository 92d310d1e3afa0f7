package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.schema.Catalog;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.copies.TickerRef;
import dev.tern.testkit.copies.TickerType;
import dev.tern.testkit.probe.MultiProbeRef;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The sequencer is in the west, and the east has updates that wait for it. */
final class BacklogAtCopiesTest {
  private static final String KEY = "lobby";

  /** How long the store's next scans take. Any later one takes no time. */
  private final ArrayDeque<Integer> scanDelaysMs = new ArrayDeque<>();

  private final Scenario scenario =
      new Scenario(
          new Wiring() {
            @Override
            public Store store(Store store, Loop loop) {
              return new ForwardingStore(store) {
                @Override
                public void scan(
                    Mark mark, byte[] from, byte[] to, int most, Consumer<Result<Page>> done) {
                  long delayMs = scanDelaysMs.isEmpty() ? 0 : scanDelaysMs.remove();
                  super.scan(
                      mark, from, to, most, it -> loop.scheduleMs(delayMs, () -> done.accept(it)));
                }
              };
            }
          });

  @Test
  void everyViewHasAllTheRegionsUpdatesWhileASpilledJournalDrainsFromASlowDisk() {
    int ticks = 200;
    scenario.deploy(new Catalog(List.of(TickerType.INSTANCE)));
    scenario.settled(scenario.inWest, TickerRef.Requests.publish(KEY, 0));
    scenario.settled(scenario.inEast, TickerRef.Requests.ticks(KEY));
    scenario.partition();
    scenario.world.runForMs(2000);
    for (int i = 1; i <= ticks; i++) {
      scenario.call(scenario.inEast, TickerRef.Requests.tick(KEY, i, new byte[100_000]));
      scenario.world.runForMs(100);
    }

    // The first reads a page to send it, and the second reads the same page for a rebase.
    scanDelaysMs.addAll(List.of(700, 1000));
    scenario.heal();
    var shown = new TreeSet<Long>();
    for (int ms = 0; ms < 20_000; ms += 10) {
      Answer view = scenario.call(scenario.inEast, TickerRef.Requests.ticks(KEY)).getFirst();
      byte[] result =
          view instanceof Answer.Tentative it ? it.result() : ((Answer.Confirmed) view).result();
      shown.add(TickerType.TICKS.decode(requireNonNull(result)));
      scenario.world.runForMs(10);
    }

    assertThat(shown).as("the counts that the east showed").containsExactly((long) ticks);
  }

  /** Many updates are open all the while, as in any busy lobby. */
  @Test
  void aViewDoesNotShowAnUpdateWhoseCallerHasBeenToldThatItIsRejected() {
    // Whether one round shows it depends on where its rejection falls among the rebases.
    for (int round = 0; round < 5; round++) {
      rejectAnUpdateAndLook(KEY + round);
    }
  }

  @Test
  void aViewDoesNotShowAnUpdateInItsOldPlaceOnceItsCallerHasBeenToldThatItIsConfirmed() {
    for (int round = 0; round < 5; round++) {
      String key = KEY + round;
      assertThat(overtakenUpdate(key, MultiProbeRef.Requests.append(key, -1, 0)))
          .isInstanceOf(Answer.Confirmed.class);

      Answer view = scenario.call(scenario.inEast, MultiProbeRef.Requests.look(key)).getFirst();
      assertThat(requireNonNull(HistoryRecorder.sight(view)).log())
          .containsExactly(0L, 1L, 2L, -1L);
    }
  }

  private void rejectAnUpdateAndLook(String key) {
    // The log's length is even in the east, and odd by the time the sequencer gets the update.
    assertThat(overtakenUpdate(key, MultiProbeRef.Requests.appendIfEven(key, -1, 0)))
        .isInstanceOf(Answer.Rejected.class);

    Answer view = scenario.call(scenario.inEast, MultiProbeRef.Requests.look(key)).getFirst();
    assertThat(requireNonNull(HistoryRecorder.sight(view)).log().contains(-1L))
        .as("whether the view has the rejected update")
        .isFalse();
  }

  /** Runs until the verdict on an update of the east, which one of the west comes just before. */
  private Answer overtakenUpdate(String key, Request update) {
    scenario.settled(scenario.inWest, MultiProbeRef.Requests.append(key, 0, 0));
    scenario.settled(scenario.inEast, MultiProbeRef.Requests.append(key, 1, 0));
    Request idle = MultiProbeRef.Requests.append(key, 3, 0).withIfVersion(0);
    List<Answer> odd = new ArrayList<>();
    for (int ms = 0; odd.size() < 2 && ms < 10_000; ms++) {
      for (int i = 0; i < 20; i++) {
        scenario.inEast.caller().call(idle, _ -> {});
      }
      if (ms == 1000) {
        scenario.inWest.caller().call(MultiProbeRef.Requests.append(key, 2, 0), _ -> {});
        scenario.inEast.caller().call(update, odd::add);
      }
      scenario.world.runForMs(1);
    }
    return odd.getLast();
  }

  /** No node has the field, and none is being upgraded. Only a client has sent it. */
  @Test
  void anArgumentWithAnUnknownFieldDoesNotHoldUpTheUpdatesBehindIt() {
    ActorType<?> knight =
        CompiledActors.type(
            "Knight",
            Instances.MULTI,
            """
            record Sword(long edge) {}
            Sword sword = new Sword(0);
            @Update void wield(Sword given) { sword = given; }
            @Update void sharpen() { sword = new Sword(sword.edge() + 1); }
            """);
    Output sword = new Output();
    writeInitialState(
        CompiledActors.type("Blade", Instances.SINGLE, "long edge = 5; long runes = 7;"), sword);
    Request sharpen = CompiledActors.request(knight, KEY, "sharpen", new Output());
    scenario.deploy(new Catalog(List.of(knight)));
    scenario.settled(scenario.inWest, sharpen);
    scenario.settled(scenario.inEast, sharpen);

    // The east has yet to hear of version 3, so its copy objects without reading the argument.
    scenario.call(scenario.inWest, sharpen);
    scenario.call(
        scenario.inEast, CompiledActors.request(knight, KEY, "wield", sword).withIfVersion(3));
    scenario.world.runForMs(2000);
    List<Answer> honest = scenario.call(scenario.inEast, sharpen);
    long beganMs = scenario.world.millis();
    scenario.world.runUntil(() -> honest.size() == 2, 3_600_000);

    assertThat(honest.getLast()).isInstanceOf(Answer.Confirmed.class);
    assertThat(scenario.world.millis() - beganMs).as("ms until its verdict").isLessThan(10_000);
  }

  private static <A> void writeInitialState(ActorType<A> type, Output out) {
    type.writeState(type.create(), out);
  }
}
