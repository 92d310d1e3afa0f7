package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.CallId;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.shard.Attempt;
import dev.tern.core.shard.Shard;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers for a copy's receipts. A verdict is given only once it is saved, so a receipt that has
 * said one never says anything else.
 *
 * @param stillQueued the answer for a numbered update that is in the journal
 */
record Inquiries(
    Shard shard,
    Receipts receipts,
    Bookkeeper numbered,
    Deliveries deliveries,
    Saves saves,
    Supplier<Answer.Tentative> stillQueued) {

  void answer(Attempt attempt, UpdateReceipt receipt) {
    CallId call = receipt.id();
    if (call.named()) {
      receipts.recall(
          call,
          memory -> tell(attempt, receipt, memory == null ? untraced(receipt) : memory.answer()));
    } else {
      numbered.lookUp(call, archived -> tell(attempt, receipt, standing(receipt, archived)));
    }
  }

  private @Nullable Answer untraced(UpdateReceipt named) {
    return Estate.recent(named.issuedAtS(), shard.clockS()) ? null : Estate.FORGOTTEN;
  }

  private @Nullable Answer standing(UpdateReceipt receipt, @Nullable Runs archived) {
    Answer.Tentative queued = stillQueued.get();
    return numbered.isQueued(receipt.id())
        ? queued
        : numbered.outcomeOf(receipt, archived, queued.version());
  }

  /** {@code standing} is null if no epoch journaled the update. */
  private void tell(Attempt attempt, UpdateReceipt receipt, @Nullable Answer standing) {
    CallId call = receipt.id();
    if (standing instanceof Answer.Tentative) {
      deliveries.watch(call, attempt.from());
      attempt.answer(standing, receipt.issuedAtS());
    } else if (standing != null && call.named()) {
      attempt.answerAfterCommit(standing);
    } else if (standing != null) {
      saves.then(() -> attempt.answer(standing));
    } else if (shard.backlog() instanceof Answer.Refused refusal) {
      attempt.answer(refusal);
    } else if (!call.named() && !numbered.admits(call.client())) {
      attempt.answer(Bookkeeper.TOO_MANY_CLIENTS);
    } else {
      receipts.lose(call, receipt.method());
      // Not paced, because a late repeat of the update must find the rejection from now on.
      saves.now();
      attempt.answerAfterCommit(VerdictRun.LOST);
    }
  }
}
