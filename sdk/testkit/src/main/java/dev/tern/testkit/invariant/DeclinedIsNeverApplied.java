package dev.tern.testkit.invariant;

import dev.tern.api.spi.Answer;
import dev.tern.testkit.history.ActorHistory;
import dev.tern.testkit.history.ActorHistory.Update;
import dev.tern.testkit.history.History;
import dev.tern.testkit.history.Intent;
import dev.tern.testkit.history.ObservedAnswer;
import dev.tern.testkit.history.Operation;

/** An update that anyone heard rejected, or that every sender heard refused, is not applied. */
final class DeclinedIsNeverApplied implements Invariant {
  @Override
  public void check(ActorHistory actor, History history) {
    for (long tag : actor.order()) {
      Update update = actor.updates().get(tag);
      boolean alwaysRefused = true;
      for (Operation operation : update.operations()) {
        require(
            operation.heard(Answer.Rejected.class).isEmpty(),
            "%s was applied as version %d",
            operation,
            actor.versionOf(tag));
        alwaysRefused &= operation.heard(Answer.Refused.class).isPresent();
      }
      require(!alwaysRefused, "%s was applied as version %d", update, actor.versionOf(tag));
    }
    for (Operation operation : actor.operations()) {
      if (operation.heard(Answer.Invalid.class).orElse(null) instanceof ObservedAnswer heard) {
        require(
            heard.answer() instanceof Answer.Invalid it
                && it.flaw() == Answer.Flaw.TOO_LARGE
                && operation.intent() instanceof Intent.Append append
                && append.rule() == Intent.Rule.TOO_LARGE,
            "%s is a valid call",
            operation);
      }
    }
  }
}
