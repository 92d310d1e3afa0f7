package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.CallId;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.cluster.Cluster;
import dev.tern.core.shard.Attempt;
import dev.tern.core.shard.Keys;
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
    if (receipt.id().named()) {
      answerNamed(
          attempt,
          receipt,
          () ->
              Estate.recent(receipt.issuedAtS(), Estate.judgingTimeS(shard))
                  ? null
                  : Estate.FORGOTTEN);
    } else {
      numbered.lookUp(
          receipt.id(), archived -> tell(attempt, receipt, standing(receipt, archived)));
    }
  }

  /**
   * {@code untraced} gives the answer if there is no record, or null if the update is then lost.
   */
  void answerNamed(Attempt attempt, UpdateReceipt receipt, Supplier<@Nullable Answer> untraced) {
    receipts.recall(
        receipt.id(),
        memory -> tell(attempt, receipt, memory != null ? memory.answer() : untraced.get()));
  }

  private @Nullable Answer standing(UpdateReceipt receipt, @Nullable Runs archived) {
    return numbered.isQueued(receipt.id())
        ? stillQueued.get()
        : numbered.outcomeOf(receipt, archived);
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
    } else if (call.named() && shard.sealed()) {
      // The heir may have the keys already, and would not know to reject a repeat of this one.
      attempt.refuse(
          Answer.Cause.REGION_LEAVING,
          "this region is leaving, and only its heir can decide this receipt; ask there once it has left");
    } else if (shard.backlog() instanceof Answer.Refused refusal) {
      attempt.answer(refusal);
    } else if (!call.named() && !numbered.admits(call.client())) {
      attempt.answer(Bookkeeper.TOO_MANY_CLIENTS);
    } else {
      receipts.lose(call, receipt.method());
      // In each estate too, from which a later incarnation of that region will take its keys.
      Cluster cluster = shard.site().cluster();
      for (int holder : cluster.topology().keyHolders(receipt.region())) {
        boolean inherited =
            holder == receipt.region() || cluster.topology().successor(holder) == cluster.region();
        if (inherited && holder != cluster.region()) {
          byte[] key = Keys.memory(receipt.actor(), holder, call);
          shard.memories().keep(key, receipt.method(), VerdictRun.LOST);
        }
      }
      // Not paced, because a late repeat of the update must find the rejection from now on.
      saves.now();
      attempt.answerAfterCommit(VerdictRun.LOST);
    }
  }
}
