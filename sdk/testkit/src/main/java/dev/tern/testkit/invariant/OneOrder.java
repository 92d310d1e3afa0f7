package dev.tern.testkit.invariant;

import dev.tern.api.spi.Answer;
import dev.tern.testkit.history.ActorHistory;
import dev.tern.testkit.history.History;
import dev.tern.testkit.history.Intent;
import dev.tern.testkit.history.ObservedAnswer;
import dev.tern.testkit.history.Operation;
import dev.tern.testkit.probe.Sight;
import java.util.HashMap;
import java.util.Map;

/**
 * Promises 1 and 3. Every confirmed answer, in any region, shows a prefix of the one order that was
 * read back after everything had crashed. So nothing confirmed was lost, reordered or forked.
 */
final class OneOrder implements Invariant {
  @Override
  public void check(ActorHistory actor, History history) {
    Map<Long, Long> digests =
        new HashMap<>(Map.of((long) actor.order().size(), actor.last().digest()));
    for (Operation operation : actor.operations()) {
      for (ObservedAnswer heard : operation.heard()) {
        if (heard.answer() instanceof Answer.Confirmed confirmed) {
          checkVersion(actor, operation, confirmed, heard.nanos());
          Sight sight = heard.sight();
          if (sight != null) {
            require(
                sight.log().equals(actor.order().subList(0, (int) confirmed.version())),
                "%s is no prefix of %s",
                operation,
                actor.order());
            require(
                digests.computeIfAbsent(confirmed.version(), _ -> sight.digest()) == sight.digest(),
                "%s saw a state unlike another of its version",
                operation);
          }
        }
      }
    }
  }

  private void checkVersion(
      ActorHistory actor, Operation operation, Answer.Confirmed answer, long nanos) {
    long version = answer.version();
    require(version <= actor.order().size(), "%s was lost from %s", operation, actor.order());
    long applied =
        switch (operation.intent()) {
          case Intent.Append it -> actor.versionOf(it.tag());
          case Intent.Inquire it -> actor.versionOf(it.tag());
          case Intent.Read _ -> version;
        };
    // Once its client has taken the result, a receipt names only some version that has the update.
    boolean loose =
        operation.intent() instanceof Intent.Inquire(long tag)
            && answer.result() == null
            && takenBy(actor.updates().get(tag).first(), nanos);
    require(
        loose ? applied > 0 && applied <= version : applied == version,
        "%s is at version %d of %s",
        operation,
        applied,
        actor.order());
  }

  /** An update with an idempotency key has no client of its own, and keeps its outcome. */
  private static boolean takenBy(Operation append, long nanos) {
    return !append.named()
        && append.heard(Answer.Confirmed.class).filter(it -> it.nanos() <= nanos).isPresent();
  }
}
