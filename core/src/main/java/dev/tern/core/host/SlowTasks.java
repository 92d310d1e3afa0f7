package dev.tern.core.host;

import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.CallMessage;
import dev.tern.core.port.Loop;
import dev.tern.core.shard.Attempt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The tasks of one shard that have started blocking work. That may well outlast an attempt, so a
 * retry waits for the run under way, rather than doing the work again beside it.
 */
final class SlowTasks {
  /** A run that has taken longer may be stuck, and a retry starts another. */
  private static final long PATIENCE_MS = 60_000;

  private record Name(ActorId actor, int method, CallId id) {
    static Name of(CallMessage.Call call) {
      return new Name(call.actor(), call.method(), call.id());
    }
  }

  private record Run(long untilMs, List<Attempt> retries) {}

  private final Loop loop;
  private final Map<Name, Run> runs = new HashMap<>();

  SlowTasks(Loop loop) {
    this.loop = loop;
  }

  void begin(CallMessage.Call call) {
    runs.computeIfAbsent(
        Name.of(call), _ -> new Run(loop.millis() + PATIENCE_MS, new ArrayList<>()));
  }

  /** Has an attempt wait for an earlier run of its call, and returns false if there is none. */
  boolean join(Attempt attempt) {
    Run run = runs.isEmpty() ? null : runs.get(Name.of(attempt.call()));
    if (run == null) {
      return false;
    }
    if (loop.millis() > run.untilMs()) {
      runs.remove(Name.of(attempt.call()));
      return false;
    }
    run.retries().removeIf(Attempt::answered);
    run.retries().add(attempt);
    return true;
  }

  /** Returns the attempts that have joined. */
  List<Attempt> end(CallMessage.Call call) {
    Run run = runs.isEmpty() ? null : runs.remove(Name.of(call));
    return run == null ? List.of() : run.retries();
  }
}
