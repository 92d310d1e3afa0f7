package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.CallId;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.shard.Attempt;
import dev.tern.core.shard.Shard;
import org.jspecify.annotations.Nullable;

/**
 * Answers for a copy's receipts. A verdict is given only once it is saved, so a receipt that has
 * said one never says anything else.
 */
record Inquiries(
    Shard shard,
    Receipts receipts,
    Bookkeeper numbered,
    Deliveries deliveries,
    Saves saves,
    Teller teller) {

  void answer(Attempt attempt, UpdateReceipt receipt) {
    if (receipt.id().named()) {
      answerNamed(attempt, receipt, Estate.recentUntilS(shard, receipt.issuedAtS()));
    } else {
      numbered.lookUp(
          receipt.id(), archived -> tell(attempt, receipt, standing(receipt, archived)));
    }
  }

  /** Before {@code untilS}, on the shard's clock, no record means that the update was lost. */
  void answerNamed(Attempt attempt, UpdateReceipt receipt, long untilS) {
    receipts.recall(
        receipt.id(),
        memory ->
            tell(
                attempt,
                receipt,
                memory != null ? Estate.forReceipt(memory) : untraced(receipt, untilS)));
  }

  private @Nullable Answer untraced(UpdateReceipt receipt, long untilS) {
    if (shard.clockS() >= untilS) {
      return Estate.FORGOTTEN;
    }
    return shard.meta().copiesClosed() ? null : teller.withdraw(receipt.id(), receipt.method());
  }

  private @Nullable Answer standing(UpdateReceipt receipt, @Nullable Runs archived) {
    return numbered.isQueued(receipt.id())
        ? teller.stillQueued()
        : numbered.outcomeOf(receipt, archived);
  }

  /** {@code standing} is null if no epoch journaled the update. */
  private void tell(Attempt attempt, UpdateReceipt receipt, @Nullable Answer standing) {
    CallId call = receipt.id();
    if (standing instanceof Answer.Tentative) {
      deliveries.watch(call, attempt.from());
      attempt.answer(standing, receipt.issuedAtS());
    } else if (standing instanceof Answer.Refused) {
      attempt.answer(standing);
    } else if (standing != null && call.named()) {
      saves.tell(attempt, standing);
    } else if (standing != null) {
      saves.then(() -> attempt.answer(standing));
    } else if (call.named()) {
      // The heir may have the keys already, and would not know to reject a repeat of this one.
      attempt.refuse(
          Answer.Cause.REGION_LEAVING,
          "this region is leaving, and only its heir can decide this receipt; ask there once it has left");
    } else if (shard.backlog() instanceof Answer.Refused refusal) {
      attempt.answer(refusal);
    } else if (!numbered.admits(call.client())) {
      attempt.answer(Bookkeeper.TOO_MANY_CLIENTS);
    } else {
      receipts.lose(call, receipt.method());
      saves.beforeTelling();
      saves.tell(attempt, VerdictRun.LOST);
    }
  }
}
