package dev.tern.testkit.invariant;

import dev.tern.api.spi.Answer;
import dev.tern.testkit.history.ActorHistory;
import dev.tern.testkit.history.ActorHistory.Update;
import dev.tern.testkit.history.Disturbance;
import dev.tern.testkit.history.EpochGrant;
import dev.tern.testkit.history.History;
import dev.tern.testkit.history.Intent;
import dev.tern.testkit.history.ObservedAnswer;
import dev.tern.testkit.history.Operation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Promise 3. Within one client or socket, no update of a multi-instance actor is applied after a
 * later one, in the confirmed order or in any view, however often either was sent. And none is
 * rejected as lost or overtaken unless a fault has befallen that very update.
 */
final class SubmissionOrder implements Invariant {
  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(4);

  private record Submitted(Update update, int stream, int rank) {}

  @Override
  public void check(ActorHistory actor, History history) {
    if (!actor.subject().multi()) {
      return;
    }
    Map<Long, Submitted> submitted = new HashMap<>();
    for (Update update : actor.updates().values()) {
      int stream = update.first().stream();
      // A key that another client repeats may be applied in that client's order.
      if (stream != 0 && appends(update).stream().allMatch(it -> it.stream() == stream)) {
        submitted.put(update.append().tag(), new Submitted(update, stream, submitted.size()));
      }
      checkLossHasACause(update, history);
    }
    checkLog(actor.order(), submitted, "the confirmed order");
    for (Operation operation : actor.operations()) {
      for (ObservedAnswer heard : operation.heard()) {
        if (heard.answer() instanceof Answer.Tentative && heard.sight() != null) {
          checkLog(heard.sight().log(), submitted, operation);
        }
      }
    }
  }

  private void checkLog(List<Long> log, Map<Long, Submitted> submitted, Object source) {
    Map<Integer, Submitted> latestOfStream = new HashMap<>();
    for (long tag : log) {
      Submitted it = submitted.get(tag);
      Submitted before = it == null ? null : latestOfStream.put(it.stream(), it);
      if (before != null) {
        require(
            before.rank() < it.rank(),
            "%s has %s after its client's later %s",
            source,
            it.update(),
            before.update());
      }
    }
  }

  private void checkLossHasACause(Update update, History history) {
    for (Operation operation : update.operations()) {
      for (ObservedAnswer heard : operation.heard()) {
        if (heard.answer() instanceof Answer.Rejected it && it.lost()) {
          require(
              (struck(update.first(), heard.nanos(), history)
                      && befell(update, heard.nanos(), history))
                  || appends(update).stream().anyMatch(SubmissionOrder::overloaded),
              "%s was lost or overtaken, though no fault befell it",
              update);
        }
      }
    }
  }

  /**
   * Trouble in the update's own region counts however long ago it was. A fence that it held up may
   * have ended an idle shard's epoch, and only the next commit finds that out.
   */
  private static boolean struck(Operation first, long untilNanos, History history) {
    return !history.spared(first.startNanos() - RECOVERY_NANOS, untilNanos, _ -> true)
        || !history.spared(
            0,
            untilNanos,
            it -> it.kind() == Disturbance.Kind.MISHAPS || it.place().startsWith(first.region()));
  }

  /**
   * An update is lost if the epoch that accepted it has ended. It is overtaken if the network held
   * it up, or if an attempt failed, which needs a recent fault or a new epoch of its shard.
   */
  private static boolean befell(Update update, long untilNanos, History history) {
    Operation first = update.first();
    List<EpochGrant> grants =
        history.grants().stream()
            .filter(it -> it.subject().equals(first.subject()) && it.nanos() <= untilNanos)
            .filter(it -> it.region().equals(first.region()))
            .toList();
    long latestEpoch = grants.stream().mapToLong(EpochGrant::epoch).max().orElse(0);
    boolean unsettled =
        grants.stream().anyMatch(it -> it.nanos() >= first.startNanos())
            || !history.spared(first.startNanos() - RECOVERY_NANOS, untilNanos, _ -> true);
    for (Operation append : appends(update)) {
      boolean failed = append.attemptFailed() || append.heard(Answer.Refused.class).isPresent();
      boolean epochEnded =
          append.heard().stream()
              .anyMatch(it -> it.answer() instanceof Answer.Tentative t && t.epoch() < latestEpoch);
      if (epochEnded || (failed && unsettled)) {
        return true;
      }
    }
    // An update that a host accepted has not been overtaken.
    return first.heard(Answer.Tentative.class).isEmpty()
        && !history.spared(
            first.startNanos(), untilNanos, it -> it.kind() == Disturbance.Kind.MISHAPS);
  }

  /** A key that was turned away for load, and is repeated after later updates, is overtaken. */
  private static boolean overloaded(Operation append) {
    return append.heard().stream()
        .anyMatch(
            it ->
                it.answer() instanceof Answer.Refused refusal
                    && refusal.cause() == Answer.Cause.OVERLOADED);
  }

  private static List<Operation> appends(Update update) {
    return update.operations().stream().filter(it -> it.intent() instanceof Intent.Append).toList();
  }
}
