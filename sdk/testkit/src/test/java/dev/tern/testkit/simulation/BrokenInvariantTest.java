package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A check that fails costs its shard the epoch, and no caller sees the state that broke it. */
final class BrokenInvariantTest {
  private boolean hideABatch;

  private final Scenario scenario =
      new Scenario(
          new Wiring() {
            @Override
            public Store store(Store store, Loop loop) {
              return new ForwardingStore(store) {
                @Override
                public void scan(
                    Mark mark, byte[] from, byte[] to, int maxBytes, Consumer<Result<Page>> done) {
                  store.scan(mark, from, to, maxBytes, page -> done.accept(spoil(from, page)));
                }
              };
            }
          });

  @Test
  void aJournalThatIsReadWithAGapIsNeverShown() {
    scenario.call(scenario.inWest, MultiProbeRef.Requests.append("log", 1, 0));
    scenario.world.runForMs(2000);
    scenario.call(scenario.inEast, MultiProbeRef.Requests.look("log"));
    scenario.world.runForMs(2000);
    scenario.partition();
    for (long tag = 2; tag <= 4; tag++) {
      scenario.call(scenario.inEast, MultiProbeRef.Requests.append("log", tag, 0));
      scenario.world.runForMs(200);
    }

    hideABatch = true;
    scenario.east.nodes().forEach(SimNode::crash);
    scenario.east.nodes().forEach(SimNode::start);
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      scenario.inEast.caller().call(MultiProbeRef.Requests.look("log"), answers::add);
      scenario.world.runForMs(100);
    }

    assertThat(hideABatch).as("the batch is still to be hidden").isFalse();
    assertThat(answers.stream().map(HistoryRecorder::sight).filter(Objects::nonNull))
        .isNotEmpty()
        .allSatisfy(sight -> assertThat(sight.log()).containsExactly(1L, 2L, 3L, 4L));
    assertThat(scenario.cluster.count(HostStats.Event.SHARD_CRASHED)).isOne();
  }

  /** Leaves the middle batch out of the one scan of the outbox that finds all three. */
  private Result<Store.Page> spoil(byte[] from, Result<Store.Page> result) {
    if (hideABatch
        && from[0] == StoreKeys.outboxes()[0]
        && result instanceof Result.Ok<Store.Page>(Store.Page page)
        && page.entries().size() == 3) {
      hideABatch = false;
      return new Result.Ok<>(
          new Store.Page(List.of(page.entries().getFirst(), page.entries().getLast()), false));
    }
    return result;
  }
}
