package dev.tern.testkit.invariant;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.testkit.history.ActorHistory;
import dev.tern.testkit.history.ActorHistory.Update;
import dev.tern.testkit.history.History;
import dev.tern.testkit.history.Intent;
import dev.tern.testkit.history.ObservedAnswer;
import dev.tern.testkit.history.Operation;
import java.util.ArrayList;
import java.util.List;

/**
 * Promise 2. Each call on a single-instance actor, and each update and latest read of a
 * multi-instance one, takes effect at an instant between its start and its answer. The order of
 * updates is known, so there is nothing to search: each call need only fall within its bounds.
 */
final class Linearizable implements Invariant {
  private record Seen(long nanos, long version, Operation by) {}

  @Override
  public void check(ActorHistory actor, History history) {
    List<Seen> seen = new ArrayList<>();
    for (Operation operation : actor.operations()) {
      for (ObservedAnswer heard : operation.heard()) {
        if (heard.answer() instanceof Answer.Confirmed it) {
          seen.add(new Seen(heard.nanos(), it.version(), operation));
          require(
              it.version() <= newestPossible(actor, heard.nanos()),
              "%s saw an update that had not been sent",
              operation);
        }
      }
    }
    for (Operation operation : actor.operations()) {
      if (operation.intent() instanceof Intent.Read(View view)
          && (view == View.LATEST || !actor.subject().multi())) {
        operation
            .heard(Answer.Confirmed.class)
            .ifPresent(
                heard ->
                    requireNoOlder(operation, ((Answer.Confirmed) heard.answer()).version(), seen));
        require(
            operation.heard(Answer.Tentative.class).isEmpty(),
            "%s asked for the latest state",
            operation);
      }
    }
    for (Update update : actor.updates().values()) {
      int version = actor.versionOf(update.append().tag());
      if (version > 0) {
        requireNoOlder(update.first(), version - 1, seen);
      }
      for (Operation operation : update.operations()) {
        for (ObservedAnswer heard : operation.heard()) {
          if (heard.answer() instanceof Answer.Rejected it && !it.lost()) {
            requireGrounds(update, newestPossible(actor, heard.nanos()), seen);
          }
        }
      }
    }
  }

  private void requireNoOlder(Operation operation, long version, List<Seen> seen) {
    for (Seen it : seen) {
      if (it.nanos() < operation.startNanos() && it.version() > version) {
        require(
            false, "%s ran on version %d, although it began after %s", operation, version, it.by());
      }
    }
  }

  /**
   * A rejection needs a version, current at some time during the call, on which the update fails.
   */
  private void requireGrounds(Update update, long newest, List<Seen> seen) {
    long version =
        seen.stream()
            .filter(it -> it.nanos() < update.first().startNanos())
            .mapToLong(Seen::version)
            .max()
            .orElse(0);
    while (version <= newest && update.append().appliesAt(version)) {
      version++;
    }
    require(
        version <= newest,
        "%s was rejected, although it applies on every version it can have met",
        update);
  }

  private static long newestPossible(ActorHistory actor, long nanos) {
    int version = 0;
    while (version < actor.order().size()
        && actor.updates().get(actor.order().get(version)).first().startNanos() < nanos) {
      version++;
    }
    return version;
  }
}
