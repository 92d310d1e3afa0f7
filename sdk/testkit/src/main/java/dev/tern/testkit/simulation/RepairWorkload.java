package dev.tern.testkit.simulation;

import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.ErasureStep;
import dev.tern.core.data.StateReader;
import dev.tern.core.state.StateRestore;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.Sight;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * An operator keeps erasing one probe and putting it back, while clients update and move it. No
 * version may be seen with two logs.
 */
final class RepairWorkload {
  private static final String KEY = "repaired";

  private final World world;
  private final Supplier<List<SimClient>> clients;
  private final HistoryRecorder recorder;
  private final boolean multi;
  private final ActorType<?> type;
  private final StateReader reader = new StateReader(this::call);
  private final List<ActorRow> earlier = new ArrayList<>();
  private final Map<Long, List<Long>> logs = new HashMap<>();
  private long untilMs;
  private long lastTag;

  RepairWorkload(World world, HistoryRecorder recorder, Supplier<List<SimClient>> clients) {
    this.recorder = recorder;
    this.world = world;
    this.clients = clients;
    this.multi = world.chance(0.6);
    this.type = multi ? MultiProbeType.INSTANCE : SingleProbeType.INSTANCE;
  }

  void runUntilMs(long ms) {
    untilMs = ms;
    step();
  }

  private void step() {
    if (world.millis() > untilMs) {
      return;
    }
    world.after(world.random().nextLong(60 * World.MS), this::step);
    if (world.chance(0.01)) {
      var _ = ErasureStep.take(reader, type, KEY).thenRun(() -> world.count("actor erased"));
    } else if (world.chance(0.15)) {
      var _ = reader.get(type, KEY, true).thenAccept(this::restore);
    } else if (world.chance(0.5)) {
      observe(
          multi
              ? MultiProbeRef.Requests.look(KEY).withView(View.CONFIRMED)
              : SingleProbeRef.Requests.look(KEY));
    } else if (world.millis() % 3000 < 1000) {
      // In bursts, since a restore applies only at the version that its operator has seen.
      lastTag++;
      Request append =
          multi
              ? MultiProbeRef.Requests.append(KEY, -lastTag, 300)
              : SingleProbeRef.Requests.append(KEY, -lastTag, 300);
      observe(!multi && world.chance(0.1) ? append.withMoveHere() : append);
    }
  }

  private void restore(ActorRow present) {
    if (present.exists()) {
      earlier.add(present);
    }
    if (earlier.isEmpty() || present.version() == 0) {
      return;
    }
    ActorRow chosen = earlier.get(world.random().nextInt(earlier.size()));
    call(
        new StateRestore(type).request(present, chosen, present.version()),
        answer -> {
          if (answer instanceof Answer.Confirmed it
              && logs.get(chosen.version()) instanceof List<Long> log) {
            world.count("actor put back");
            see(it.version(), log);
          }
        });
  }

  private void observe(Request request) {
    call(
        request,
        answer -> {
          if (answer instanceof Answer.Confirmed it
              && HistoryRecorder.sight(it) instanceof Sight sight) {
            see(it.version(), sight.log());
          }
        });
  }

  private void see(long version, List<Long> log) {
    if (logs.putIfAbsent(version, log) instanceof List<Long> other && !other.equals(log)) {
      throw new Violation("Repair", "version %d is both %s and %s".formatted(version, other, log));
    }
  }

  private void call(Request request, Consumer<Answer> then) {
    List<SimClient> all = clients.get();
    if (!all.isEmpty()) {
      SimClient client = all.get(world.random().nextInt(all.size()));
      recorder.noteUnrecorded(client, request);
      client.caller().call(request, then);
    }
  }
}
