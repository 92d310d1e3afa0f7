package dev.tern.testkit.simulation;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.StateReader;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.history.ObservedAnswer;
import dev.tern.testkit.history.Operation;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Exports the probes during a storm. Each actor must come once, and be no older than the export. Or
 * it follows their changes.
 */
final class ExportWorkload {
  private static final long POLL_MS = 50;

  /** A client that dies never answers. */
  private static final long STEP_LIMIT_MS = 12_000;

  private final World world;
  private final HistoryRecorder recorder;
  private final Supplier<List<SimClient>> clients;
  private final StateReader reader;
  private final List<String> unfinished = new ArrayList<>();
  private @Nullable FeedConsumer feed;

  ExportWorkload(World world, HistoryRecorder recorder, Supplier<List<SimClient>> clients) {
    this.world = world;
    this.recorder = recorder;
    this.clients = clients;
    this.reader =
        new StateReader(
            (query, then) -> {
              List<SimClient> all = clients.get();
              if (!all.isEmpty()) {
                all.get(world.random().nextInt(all.size())).caller().query(query, 0, then);
              }
            });
  }

  void beginWithinMs(long ms) {
    for (ActorType<?> type :
        List.<ActorType<?>>of(SingleProbeType.INSTANCE, MultiProbeType.INSTANCE)) {
      unfinished.add("the export of " + type.name());
      world.after(world.random().nextLong(ms) * World.MS, () -> new RunningExport(type).step(null));
    }
  }

  void followWithinMs(long ms) {
    ActorType<?> type = world.chance(0.7) ? SingleProbeType.INSTANCE : MultiProbeType.INSTANCE;
    feed = new FeedConsumer(world, type, clients, () -> confirmed(type));
    feed.beginWithinMs(ms);
  }

  List<?> unfinished() {
    return feed == null || feed.tryEnd() ? unfinished : List.of(feed);
  }

  /** The highest version of each probe that a client has been told of. */
  private Map<ActorId, Long> confirmed(ActorType<?> type) {
    Map<ActorId, Long> versions = new LinkedHashMap<>();
    for (Operation operation :
        recorder.operations().values().stream().flatMap(List::stream).toList()) {
      for (ObservedAnswer heard : operation.heard()) {
        if (heard.answer() instanceof Answer.Confirmed it
            && !operation.byTask()
            && operation.subject().instances() == type.instances()) {
          versions.merge(ActorId.of(type.id(), operation.subject().key()), it.version(), Math::max);
        }
      }
    }
    return versions;
  }

  static void demand(String promise, Map<ActorId, Long> confirmed, Map<ActorId, Long> given) {
    confirmed.forEach(
        (actor, version) -> {
          if (given.getOrDefault(actor, 0L) < version) {
            throw new Violation(
                promise,
                "%s was confirmed at version %d, and came at %s"
                    .formatted(actor, version, given.get(actor)));
          }
        });
  }

  private final class RunningExport {
    private final ActorType<?> type;
    private final Map<ActorId, Long> confirmedBefore;
    private final Map<ActorId, Long> exported = new HashMap<>();

    RunningExport(ActorType<?> type) {
      this.type = type;
      this.confirmedBefore = confirmed(type);
    }

    void step(@Nullable String cursor) {
      poll(reader.scan(type, "", true, cursor), cursor, world.millis() + STEP_LIMIT_MS);
    }

    private void poll(
        CompletableFuture<StateReader.ScanStep> step, @Nullable String cursor, long untilMs) {
      world.after(
          POLL_MS * World.MS,
          () -> {
            if (step.isDone() && !step.isCompletedExceptionally()) {
              take(step.join());
            } else if (step.isDone() || world.millis() > untilMs) {
              world.count("export step repeated");
              step(cursor);
            } else {
              poll(step, cursor, untilMs);
            }
          });
    }

    private void take(StateReader.ScanStep step) {
      for (ActorRow row : step.rows()) {
        if (exported.put(row.actor(), row.version()) != null) {
          throw new Violation("Export", row.actor() + " came twice");
        }
      }
      if (step.cursor() != null) {
        step(step.cursor());
        return;
      }
      demand("Export", confirmedBefore, exported);
      unfinished.remove("the export of " + type.name());
    }
  }
}
