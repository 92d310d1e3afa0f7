package dev.tern.testkit.simulation;

import static java.util.function.UnaryOperator.identity;

import dev.tern.api.View;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.history.Intent;
import dev.tern.testkit.history.ProbedActor;
import dev.tern.testkit.world.World;
import java.util.List;

/**
 * Cuts a healthy region off from all the others, and keeps calling its copies. A storm seldom puts
 * promise 5 to the test: the cut must outlast both the time that a host takes to notice it and a
 * call's deadline, and no other fault may touch the region meanwhile.
 */
final class LongPartition {
  private static final long CUT_MS = 5000;
  private static final long GAP_MS = 1000;

  private LongPartition() {}

  /** Returns as the links heal. */
  static void play(World world, Nemesis nemesis, SimWorkload workload, HistoryRecorder recorder) {
    List<SimClient> clients = workload.clients();
    SimClient client = clients.get(world.random().nextInt(clients.size()));
    if (clients.stream().allMatch(it -> it.region() == client.region())) {
      return;
    }
    world.trace(() -> "PHASE cut off " + client.region().name());
    world.count("healthy region cut off");
    List<ProbedActor> copies =
        recorder.operations().keySet().stream().filter(ProbedActor::multi).toList();
    Runnable callEach =
        () -> {
          for (ProbedActor copy : copies) {
            recorder.append(client, copy, Intent.Append.plain(workload.nextTag()), identity());
            View view = world.random().nextBoolean() ? View.CONFIRMED : View.TENTATIVE;
            recorder.read(client, copy, view, identity());
          }
          world.runForMs(GAP_MS);
        };
    // The promise is checked only for an actor of which the region has had an update confirmed.
    callEach.run();
    nemesis.cutOff(client.region(), CUT_MS);
    for (long ms = 0; ms < CUT_MS; ms += GAP_MS) {
      callEach.run();
    }
  }
}
