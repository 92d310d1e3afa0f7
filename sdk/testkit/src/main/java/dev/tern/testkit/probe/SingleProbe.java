package dev.tern.testkit.probe;

import dev.tern.api.Actor;
import dev.tern.api.Context;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Task;
import dev.tern.api.TaskContext;
import dev.tern.api.Update;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A single-instance log of tags. */
@Actor(Instances.SINGLE)
public class SingleProbe {
  private Ledger ledger = new Ledger();

  @Update
  public Sight append(Context context, long tag, int paddingBytes) {
    return ledger.append(context, tag, paddingBytes);
  }

  @Update
  public Sight appendIfEven(Context context, long tag, int paddingBytes) {
    ledger.requireEven();
    return ledger.append(context, tag, paddingBytes);
  }

  @Update
  public Sight appendAndThrow(Context context, long tag) {
    return ledger.appendAndThrow(context, tag);
  }

  @Update
  public Sight appendTooMuch(Context context, long tag) {
    return ledger.appendTooMuch(context, tag);
  }

  @Query
  public Sight look() {
    return ledger.sight();
  }

  /**
   * Appends {@code tag} here, and then the next two tags to another single probe and a multi probe.
   */
  @Task
  public static CompletableFuture<List<Sight>> relay(
      TaskContext context, long tag, String single, String multi) {
    return SingleProbeRef.of(context, context.key())
        .append(tag, 0)
        .thenCompose(
            own ->
                SingleProbeRef.of(context, single)
                    .append(tag + 1, 0)
                    .thenCombine(
                        MultiProbeRef.of(context, multi).append(tag + 2, 0),
                        (second, third) -> List.of(own, second, third)));
  }
}
