package dev.tern.testkit.invariant;

import dev.tern.api.spi.Answer;
import dev.tern.testkit.history.ActorHistory;
import dev.tern.testkit.history.ActorHistory.Update;
import dev.tern.testkit.history.History;
import dev.tern.testkit.history.Intent;
import dev.tern.testkit.history.Operation;

/**
 * Promise 5. Whoever heard "tentative" goes on to hear one verdict, unless the region left and took
 * the client with it. Either way the receipt gives a verdict at the end. That verdicts never change
 * follows from {@link OneOrder} and {@link DeclinedIsNeverApplied}, which judge each one heard.
 */
final class ReceiptsResolve implements Invariant {
  @Override
  public void check(ActorHistory actor, History history) {
    for (Update update : actor.updates().values()) {
      boolean hasReceipt = false;
      for (Operation operation : update.operations()) {
        boolean tentative =
            operation.intent() instanceof Intent.Append
                && operation.heard(Answer.Tentative.class).isPresent();
        hasReceipt |= tentative;
        require(operation.heard().size() <= (tentative ? 2 : 1), "%s heard too much", operation);
        require(
            !tentative || decided(operation) || history.heirs().containsKey(operation.region()),
            "%s never got its verdict",
            operation);
      }
      require(
          !hasReceipt
              || update.operations().stream()
                  .anyMatch(it -> it.intent() instanceof Intent.Inquire && decided(it)),
          "the receipt of %s never gave a verdict",
          update);
    }
  }

  private static boolean decided(Operation operation) {
    return operation.heard(Answer.Confirmed.class).isPresent()
        || operation.heard(Answer.Rejected.class).isPresent();
  }
}
