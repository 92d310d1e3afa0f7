package dev.tern.testkit.invariant;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.testkit.history.ActorHistory;
import dev.tern.testkit.history.Disturbance;
import dev.tern.testkit.history.Heard;
import dev.tern.testkit.history.History;
import dev.tern.testkit.history.Intent;
import dev.tern.testkit.history.Operation;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Promise 5. Whatever befalls other regions or the links to them, a region that is itself healthy
 * serves tentative reads and updates of the multi-instance actors that it has used before. Only a
 * full queue excuses it.
 */
final class CutOffRegionServes implements Invariant {
  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(4);

  @Override
  public void check(ActorHistory actor, History history) {
    if (!actor.subject().multi()) {
      return;
    }
    Map<String, Long> usedSinceNanos = new HashMap<>();
    for (Operation operation : actor.operations()) {
      if (isLocal(operation.intent()) && !operation.byTask() && !operation.heard().isEmpty()) {
        Heard heard = operation.heard().getFirst();
        if (operation.startNanos() > usedSinceNanos.getOrDefault(operation.region(), Long.MAX_VALUE)
            && healthy(operation, heard, history)) {
          require(
              served(heard.answer()) || passedOver(operation, heard),
              "%s found its region healthy",
              operation);
        }
        if (operation.intent() instanceof Intent.Append) {
          operation
              .heard(Answer.Confirmed.class)
              .ifPresent(it -> usedSinceNanos.merge(operation.region(), it.nanos(), Math::min));
        }
      }
    }
  }

  /**
   * The region served the confirmed view, but this very client had been told of a later version,
   * and so refuses it. No tentative read or update is excused.
   */
  private static boolean passedOver(Operation operation, Heard heard) {
    return operation.intent().equals(new Intent.Read(View.CONFIRMED))
        && operation.copyWasBehind()
        && heard.answer() instanceof Answer.Refused;
  }

  private static boolean isLocal(Intent intent) {
    return intent instanceof Intent.Append
        || (intent instanceof Intent.Read(View view) && view != View.LATEST);
  }

  private static boolean healthy(Operation operation, Heard heard, History history) {
    return history.spared(
            operation.startNanos() - RECOVERY_NANOS,
            heard.nanos(),
            it ->
                it.kind() == Disturbance.Kind.MISHAPS || it.place().startsWith(operation.region()))
        && history.stalls().stream().noneMatch(it -> it.covers(operation));
  }

  private static boolean served(Answer answer) {
    return switch (answer) {
      case Answer.Confirmed _, Answer.Tentative _, Answer.Rejected _ -> true;
      case Answer.Refused it -> it.cause() == Answer.Cause.OVERLOADED;
      case Answer.InDoubt _, Answer.Invalid _ -> false;
    };
  }
}
