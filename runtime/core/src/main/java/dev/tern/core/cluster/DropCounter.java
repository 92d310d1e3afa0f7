package dev.tern.core.cluster;

import dev.tern.api.spi.ActorType;
import dev.tern.core.data.DropCount;
import dev.tern.core.data.DropCountStep;
import dev.tern.core.data.StateReader;
import dev.tern.core.port.Loop;
import dev.tern.core.schema.Schema;
import dev.tern.core.schema.SchemaHistory;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Counts, for a host that has no shards yet, the actors that still hold what its build drops. The
 * hosts of the last build read them. It gives up if they cannot.
 */
final class DropCounter {
  private static final long RETRY_MS = 1000;

  /** Enough for a failover, and for this node's shards to reach the others. */
  private static final long PATIENCE_MS = 20_000;

  private final Loop loop;
  private final StateReader reader;
  private final Schema build;
  private final List<SchemaHistory.Build> after;
  private final Set<String> names = new TreeSet<>();
  private final Queue<ActorType<?>> types = new ArrayDeque<>();
  private final Runnable ended;
  private DropCount total = DropCount.NONE;
  private DropCount ofType = DropCount.NONE;
  private @Nullable String cursor;
  private long readAtMs;

  /** Why it has given up, or nothing. */
  private String trouble = "";

  private boolean cancelled;

  /** Begins at once. It passes over a type all of whose drops have been counted by an operator. */
  DropCounter(
      Loop loop, ShardHost host, SchemaHistory history, Set<String> counted, Runnable ended) {
    this.loop = loop;
    this.reader = new StateReader(host::call);
    this.build = host.schema();
    this.after = history.builds();
    this.ended = ended;
    this.readAtMs = loop.millis();
    Map<String, Set<String>> drops = history.dropsToCount(build);
    for (ActorType<?> type : host.types()) {
      Set<String> own = drops.getOrDefault(type.storedName(), Set.of());
      if (!counted.containsAll(own)) {
        types.add(type);
        names.addAll(own);
      }
    }
    if (!types.isEmpty()) {
      loop.execute(this::step);
    }
  }

  /** A build that is recorded meanwhile may store other values. */
  boolean holdsFor(SchemaHistory history) {
    return after.equals(history.builds());
  }

  /** Why the build must not serve, or nothing if it may. Null until the count has ended. */
  @Nullable String objection() {
    if (!trouble.isEmpty()) {
      return "This build drops %s, and the actors that hold that cannot be counted (%s). Each region needs a host on the last build for it. If one has none, start the node on that build, run 'tern check', and list those names in host.counted_drops, as 'tern upgrade' does. To give the values up, mark them @Dropped(discarded = ...)."
          .formatted(String.join(", ", names), trouble);
    }
    return types.isEmpty() ? total.objection() : null;
  }

  /** What the host waits for, or nothing. */
  String awaited() {
    return types.isEmpty()
        ? ""
        : "This build drops %s, and serves once no actor is found to hold that. It has read %d."
            .formatted(String.join(", ", names), total.actors() + ofType.actors());
  }

  void cancel() {
    cancelled = true;
  }

  private void step() {
    if (!cancelled) {
      var _ =
          DropCountStep.take(reader, types.element(), build, cursor)
              .thenApply(Supplier::get)
              .handle(
                  (step, failure) -> {
                    loop.execute(() -> stepEnded(step, failure));
                    return step;
                  });
    }
  }

  private void stepEnded(DropCountStep step, @Nullable Throwable failure) {
    if (failure != null) {
      failed(failure instanceof CompletionException it ? it.getCause() : failure);
      return;
    }
    readAtMs = loop.millis();
    ofType = ofType.plus(step.count());
    cursor = step.cursor();
    if (cursor == null) {
      total = total.plus(ofType);
      ofType = DropCount.NONE;
      types.remove();
    }
    if (types.isEmpty()) {
      ended.run();
    } else {
      step();
    }
  }

  private void failed(Throwable cause) {
    if (loop.millis() - readAtMs > PATIENCE_MS) {
      trouble = String.valueOf(cause.getMessage());
      ended.run();
      return;
    }
    if (StateReader.WENT_BACK.equals(cause.getMessage())) {
      ofType = DropCount.NONE;
      cursor = null;
    }
    loop.scheduleMs(RETRY_MS, this::step);
  }
}
