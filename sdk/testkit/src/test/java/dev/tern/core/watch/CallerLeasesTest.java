package dev.tern.core.watch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.View;
import dev.tern.core.ActorId;
import dev.tern.core.call.Audience;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.LeasePlace;
import dev.tern.core.call.Silences;
import dev.tern.core.call.WatchCursor;
import dev.tern.core.call.WatchKey;
import dev.tern.core.cluster.WatcherDelays;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Message;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

final class CallerLeasesTest {
  private final World world = new World(1);
  private final Loop loop = new SimProcess(world, "west", "host", SimProcess.Role.NODE).newLoop();
  private boolean failsOnce;

  @Test
  void aSweepThatFailsIsNotTheLast() {
    CallerLeases leases = new CallerLeases(loop, new WatcherDelays(new FailingLoop()));
    List<Message> sent = new ArrayList<>();
    WatchKey question = new WatchKey(ActorId.of(1, "k"), 1, View.LATEST, new byte[0], 0);
    var _ =
        leases.await(
            sent::add,
            new CallMessage.Await(
                1, question, WatchCursor.START, Audience.UNNAMED, 0, 1, new LeasePlace(7, 1)));

    failsOnce = true;
    assertThatThrownBy(() -> world.runForMs(1000)).hasStackTraceContaining("CallerLeases.sweep");
    world.runForMs(CallMessage.Await.FORGOTTEN_AFTER_MS + 1000);

    LeasePlace next = new LeasePlace(7, 2);
    leases.renew(sent::add, new CallMessage.Renew(new Silences(0, List.of(), 0, false), next));
    assertThat(sent).containsExactly(new CallMessage.Renewed(next.declined()));
  }

  /** Its timers are a little late, so that a sweep is the first to read its clock. */
  private final class FailingLoop implements Loop {
    @Override
    public long nanos() {
      if (failsOnce) {
        failsOnce = false;
        throw new IllegalStateException("as asked");
      }
      return loop.nanos();
    }

    @Override
    public long wallMs() {
      return loop.wallMs();
    }

    @Override
    public RandomGenerator random() {
      return loop.random();
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      return loop.schedule(delayNanos + World.MS * 200, task);
    }
  }
}
