package dev.tern.testkit.simulation;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.WatchCursor;
import dev.tern.core.directory.Topology;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.history.ObservedAnswer;
import dev.tern.testkit.history.ProbedActor;
import dev.tern.testkit.history.WatchHistory;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Watchers of the actors that the workload calls. Like players whose connection drops, they now and
 * then resume through another client, in any region.
 */
final class WatchWorkload {
  private static final int MOST_WATCHERS = 12;
  private static final int MEAN_GAP_MS = 300;

  private final World world;
  private final HistoryRecorder recorder;
  private final Supplier<List<SimClient>> clients;
  private final List<Watcher> watchers = new ArrayList<>();

  WatchWorkload(World world, HistoryRecorder recorder, Supplier<List<SimClient>> clients) {
    this.world = world;
    this.recorder = recorder;
    this.clients = clients;
  }

  /** Keeps adding and moving watchers until the time is up. */
  void runUntilMs(long endMs) {
    long gapMs = world.random().nextLong(2 * MEAN_GAP_MS);
    if (world.millis() + gapMs < endMs) {
      world.after(
          gapMs * World.MS,
          () -> {
            step();
            runUntilMs(endMs);
          });
    }
  }

  /** Gives each watcher whose client is gone another, and all of them time to catch up. */
  List<WatchHistory> conclude() {
    for (Watcher watcher : watchers) {
      if (watcher.regionLeft || !watcher.client.connected()) {
        watcher.moveTo(pick(clients.get()));
      }
    }
    if (!watchers.isEmpty()) {
      // One renewal at the client, and then one at a topic that is fed from abroad.
      world.runForMs(2 * CallMessage.Await.RENEW_MS + 1000);
    }
    return watchers.stream().map(watcher -> watcher.vigil).toList();
  }

  private void step() {
    List<ProbedActor> subjects = List.copyOf(recorder.operations().keySet());
    if (subjects.isEmpty() || clients.get().isEmpty()) {
      return;
    }
    SimClient client = pick(clients.get());
    if (watchers.size() < MOST_WATCHERS) {
      WatchHistory vigil =
          new WatchHistory(pick(subjects), pick(List.of(View.values())), new ArrayList<>());
      watchers.add(new Watcher(vigil, client));
    } else if (world.chance(0.3)) {
      world.count("watch resumed elsewhere");
      pick(watchers).moveTo(client);
    }
  }

  private <T> T pick(List<T> choices) {
    return choices.get(world.random().nextInt(choices.size()));
  }

  private final class Watcher {
    final WatchHistory vigil;
    SimClient client;
    boolean regionLeft;
    private WatchCursor seen = WatchCursor.START;
    private Runnable stop;

    Watcher(WatchHistory vigil, SimClient client) {
      this.vigil = vigil;
      this.client = client;
      this.stop = start();
    }

    void moveTo(SimClient other) {
      stop.run();
      client = other;
      regionLeft = false;
      stop = start();
    }

    private Runnable start() {
      String key = vigil.subject().key();
      Request look =
          vigil.subject().multi()
              ? MultiProbeRef.Requests.look(key)
              : SingleProbeRef.Requests.look(key);
      return client.caller().watch(look.withView(vigil.view()), seen, this::pushed);
    }

    private void pushed(CallMessage.Change change) {
      if (change.answer() instanceof Answer.Refused it
          && it.cause() == Answer.Cause.REGION_LEAVING
          && client.region().is(Topology.Standing.LEFT)) {
        regionLeft = true;
        return;
      }
      seen = change.mark();
      ObservedAnswer heard =
          new ObservedAnswer(
              world.nanos(), change.answer(), HistoryRecorder.sight(change.answer()));
      vigil.pushes().add(new WatchHistory.Pushed(heard, client.region().name(), seen.epoch()));
      world.trace(() -> "PUSHED " + client.process() + " " + vigil.subject() + " " + heard);
    }
  }
}
