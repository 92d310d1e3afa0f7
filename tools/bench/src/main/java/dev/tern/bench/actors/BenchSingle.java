package dev.tern.bench.actors;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A workload's player or match. */
@Actor(Instances.SINGLE)
public class BenchSingle {
  private BenchState ledger = new BenchState();

  /** An update, or a claim of the round. */
  @Update
  public Stamp write(long id, int round, int bodyBytes, byte[] payload, int replyBytes, int cpuUs) {
    return ledger.write(id, round, bodyBytes, payload, replyBytes, cpuUs);
  }

  /** An update that returns the whole body. */
  @Update
  public Stamp logIn(long id, byte[] payload) {
    return ledger.logIn(id, payload);
  }

  /** A read. Its payload is carried and not used. */
  @Query
  public Stamp read(byte[] payload, int replyBytes, int cpuUs) {
    return ledger.read(replyBytes, cpuUs);
  }

  /** A read that also verifies the body. */
  @Query
  public Stamp audit() {
    return ledger.audit();
  }

  /** Takes the step here, and then all that follow it at once. */
  @Task
  public static CompletableFuture<List<StepAnswer>> relay(TaskContext context, Step step) {
    return Relay.take(context, step);
  }
}
