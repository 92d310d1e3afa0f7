package dev.tern.core.caller;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.NumberedKey;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.UpdateReceipt;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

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

  /** A repeat may be dated 15 minutes after its key's first use, and outcomes are kept for 20. */
  private static final long YOUNG_MS = 3 * 60_000;

  private ForeignKeyRepeat() {}

  /**
   * Asks for its verdict at the heir of the key's region.
   *
   * @param dateMs the region's time, or 0
   */
  static PendingReceiptLookup atHeir(
      ActorId actor,
      Request request,
      NumberedKey key,
      LongSupplier dateMs,
      Consumer<Answer> listener) {
    long bornMs = request.bornMs() != 0 ? request.bornMs() : dateMs.getAsLong();
    return new PendingReceiptLookup(
        UpdateReceipt.ofRepeat(actor, request.method().id(), key),
        answer -> {
          long nowMs = dateMs.getAsLong();
          listener.accept(
              settles(answer, nowMs != 0 && nowMs - bornMs < YOUNG_MS) ? answer : NO_VERDICT);
        });
  }

  /**
   * An heir says "lost" of whatever left no trace, and the trace of an old key may have expired.
   */
  private static boolean settles(Answer ofReceipt, boolean young) {
    return switch (ofReceipt) {
      case Answer.Confirmed _ -> true;
      case Answer.Rejected it -> young || !it.lost();
      case Answer.Invalid it -> !AnswerCodec.turnedAway(it);
      default -> false;
    };
  }
}
