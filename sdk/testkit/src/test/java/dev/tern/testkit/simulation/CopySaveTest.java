package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class CopySaveTest {
  private static final int STATE_BYTES = 200_000;

  private int stores;
  private long writtenBytes;

  private final Scenario scenario =
      new Scenario(
          new Wiring() {
            @Override
            public Store store(Store store, Loop loop) {
              // The second region's store is the slower, so its copy saves less often.
              long lagMs = stores++ == 0 ? 0 : 60;
              return new ForwardingStore(store) {
                @Override
                public void commit(int group, Commit commit, Consumer<Result<int[]>> done) {
                  writtenBytes += commit.bytes().length;
                  loop.scheduleMs(lagMs, () -> store.commit(group, commit, done));
                }
              };
            }
          });

  @Test
  void aCopyThatGetsSeveralPushesBetweenSavesWritesOnlyWhatChanged() {
    scenario.call(scenario.inWest, MultiProbeRef.Requests.append("big", 0, STATE_BYTES));
    scenario.world.runForMs(2000);
    scenario.call(scenario.inEast, MultiProbeRef.Requests.append("big", 1, 0));
    scenario.world.runForMs(2000);

    writtenBytes = 0;
    for (int tag = 2; tag < 40; tag++) {
      scenario.call(scenario.inWest, MultiProbeRef.Requests.append("big", tag, 0));
      scenario.world.runForMs(15);
    }
    scenario.world.runForMs(2000);

    // The sequencer and the copies may each be due for one snapshot.
    assertThat(writtenBytes).isBetween(1L, 4L * STATE_BYTES);
  }
}
