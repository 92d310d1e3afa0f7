package dev.tern.testkit.invariant;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.testkit.history.ActorHistory;
import dev.tern.testkit.history.Disturbance;
import dev.tern.testkit.history.EpochGrant;
import dev.tern.testkit.history.History;
import dev.tern.testkit.history.Intent;
import dev.tern.testkit.history.ObservedAnswer;
import dev.tern.testkit.history.Operation;
import dev.tern.testkit.history.StoreRestart;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Promise 5. Whatever befalls other regions or the links to them, a region whose nodes are healthy
 * serves tentative reads and updates of the multi-instance actors that it has used before. Only
 * stopped code, or a view that has grown too large, excuses it. While its own store is slow or
 * away, that goes for the copies that are surely in memory, and for calls that cannot be taken for
 * the repeat of a key.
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
        ObservedAnswer heard = operation.heard().getFirst();
        if (operation.startNanos() > usedSinceNanos.getOrDefault(operation.region(), Long.MAX_VALUE)
            && healthy(operation, heard, history)
            && needsNoStore(operation, heard, actor, history)) {
          require(
              served(heard.answer(), actor, history) || passedOver(operation, heard),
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
  private static boolean passedOver(Operation operation, ObservedAnswer heard) {
    return operation.intent().equals(new Intent.Read(View.CONFIRMED))
        && operation.copyWasBehind()
        && heard.answer() instanceof Answer.Refused;
  }

  private static boolean isLocal(Intent intent) {
    return intent instanceof Intent.Append
        || (intent instanceof Intent.Read(View view) && view != View.LATEST);
  }

  private static boolean healthy(Operation operation, ObservedAnswer heard, History history) {
    return history.spared(
            operation.startNanos() - RECOVERY_NANOS,
            heard.nanos(),
            it ->
                it.kind() == Disturbance.Kind.MISHAPS
                    || (it.kind() != Disturbance.Kind.STORE
                        && it.place().startsWith(operation.region())))
        && history.stalls().stream().noneMatch(it -> it.covers(operation));
  }

  /** Whether the region's store was well, or else the call could do without it. */
  private static boolean needsNoStore(
      Operation operation, ObservedAnswer heard, ActorHistory actor, History history) {
    List<Disturbance> troubles =
        history.disturbances().stream()
            .filter(
                it ->
                    it.kind() == Disturbance.Kind.STORE
                        && it.place().startsWith(operation.region()))
            .filter(it -> it.overlaps(operation.startNanos() - RECOVERY_NANOS, heard.nanos()))
            .toList();
    if (troubles.isEmpty()) {
      return true;
    }
    long untilNanos = troubles.stream().mapToLong(Disturbance::toNanos).max().orElseThrow();
    // A shard that begins to move while the store is away gets its epoch only afterwards.
    long movedNanos =
        history.grants().stream()
            .filter(
                it ->
                    it.subject().equals(actor.subject()) && it.region().equals(operation.region()))
            .mapToLong(EpochGrant::nanos)
            .filter(it -> it <= Math.max(untilNanos, heard.nanos()) + RECOVERY_NANOS)
            .max()
            .orElse(0);
    // However late the next epoch is granted, a cold start has ended the last.
    long restartedNanos =
        history.restarts().stream()
            .filter(it -> it.region().equals(operation.region()) && it.nanos() <= heard.nanos())
            .mapToLong(StoreRestart::nanos)
            .max()
            .orElse(0);
    long endedNanos = Math.max(movedNanos, restartedNanos);
    return !operation.named()
        && !operation.copyWasDormant()
        && !history.strains().evictions()
        && actor.operations().stream()
            .anyMatch(it -> wasLoadedFor(it, endedNanos, operation, history));
  }

  /** Whether an earlier call was served in the same epoch, by a copy that the store had given. */
  private static boolean wasLoadedFor(
      Operation earlier, long endedNanos, Operation later, History history) {
    if (!earlier.region().equals(later.region())
        || !isLocal(earlier.intent())
        || earlier.byTask()
        || earlier.startNanos() <= endedNanos
        || earlier.heard().isEmpty()) {
      return false;
    }
    ObservedAnswer heard = earlier.heard().getFirst();
    return heard.nanos() < later.startNanos()
        && (heard.answer() instanceof Answer.Confirmed
            || heard.answer() instanceof Answer.Tentative)
        && history.spared(
            earlier.startNanos(), heard.nanos(), it -> it.place().startsWith(later.region()));
  }

  private static boolean mayOutgrowItsLimit(ActorHistory actor) {
    return actor.updates().values().stream()
        .anyMatch(it -> it.append().rule() == Intent.Rule.TOO_LARGE);
  }

  private static boolean served(Answer answer, ActorHistory actor, History history) {
    return switch (answer) {
      case Answer.Confirmed _, Answer.Tentative _, Answer.Rejected _ -> true;
      case Answer.Refused it ->
          it.cause() == Answer.Cause.OVERLOADED
              && (history.strains().stops() || mayOutgrowItsLimit(actor));
      case Answer.InDoubt _, Answer.Invalid _ -> false;
    };
  }
}
