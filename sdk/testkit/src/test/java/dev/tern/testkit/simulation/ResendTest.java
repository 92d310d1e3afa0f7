package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class ResendTest {
  /** As long as the real store's adapter holds a refusal back. */
  private static final long REFUSAL_MS = 20;

  private boolean loseNextCommit;
  private int failures;

  private final Scenario scenario =
      new Scenario(
          new Wiring() {
            @Override
            public Store store(Store store, Loop loop) {
              return new SlowToRefuse(store, loop);
            }
          });

  @Test
  void oneLostCommitOfABusyShardDoesNotSetOffEndlessFailures() {
    updateEachMillisecond(1000);
    loseNextCommit = true;
    updateEachMillisecond(500);
    assertThat(failures).isGreaterThan(1);

    failures = 0;
    updateEachMillisecond(500);

    assertThat(failures).isZero();
  }

  private void updateEachMillisecond(int count) {
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      scenario.inWest.caller().call(SingleProbeRef.Requests.append("hot", i, 0), answers::add);
      scenario.world.runForMs(1);
    }
    assertThat(answers).isNotEmpty().allMatch(Answer.Confirmed.class::isInstance);
  }

  private final class SlowToRefuse extends ForwardingStore {
    private final Loop loop;

    SlowToRefuse(Store store, Loop loop) {
      super(store);
      this.loop = loop;
    }

    @Override
    public void commit(int group, Commit commit, Consumer<Result<int[]>> done) {
      Consumer<Result<int[]>> relay =
          result -> {
            boolean failed = result instanceof Result.Failed;
            failures += failed ? 1 : 0;
            loop.scheduleMs(failed ? REFUSAL_MS : 0, () -> done.accept(result));
          };
      if (loseNextCommit) {
        loseNextCommit = false;
        relay.accept(new Result.Failed<>("the leader was lost"));
      } else {
        super.commit(group, commit, relay);
      }
    }
  }
}
