package dev.tern.core.caller;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.NumberedKey;
import dev.tern.core.call.UpdateReceipt;
import java.util.function.Consumer;

/**
 * The repeat of a multi-instance update whose key was numbered for another region. It never runs.
 */
final class ForeignKeyRepeat {
  static final Answer OTHER_REGION =
      new Answer.InDoubt(
          "this key was numbered for another region, and only that can tell whether it was applied; ask there, or read the actor");

  private static final Answer NO_VERDICT =
      new Answer.InDoubt(
          "this key was numbered for a region that has left, and no verdict on it was found here; ask that region's heir, or read the actor");

  private ForeignKeyRepeat() {}

  /** Looks for its verdict among those that the key's region bequeathed. */
  static PendingReceiptLookup atHeir(
      ActorId actor, Request request, NumberedKey key, Consumer<Answer> listener) {
    UpdateReceipt receipt =
        new UpdateReceipt(key.region(), actor, request.method().id(), key.id(), 0);
    return new PendingReceiptLookup(receipt, it -> listener.accept(settles(it) ? it : NO_VERDICT));
  }

  /**
   * An heir says "lost" of whatever left no trace, which is true only of an update that had a
   * receipt: a closed copy takes others after its bequest. And a confirmation without its result
   * may lack its exact version too.
   */
  private static boolean settles(Answer ofReceipt) {
    return switch (ofReceipt) {
      case Answer.Confirmed it -> it.result() != null;
      case Answer.Rejected it -> !it.lost();
      default -> false;
    };
  }
}
