package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.CallId;
import dev.tern.core.NumberedKey;
import dev.tern.core.Pooling;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.ShardWitnesses;
import dev.tern.core.shard.StoredOutcome;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers for a copy's receipts. A verdict is given only once it is saved, so a receipt that has
 * said one never says anything else.
 */
record ReceiptResolver(
    Shard shard,
    Receipts receipts,
    VerdictStore numbered,
    VerdictDelivery deliveries,
    CopyCheckpointer saves,
    CopyCallHandler teller) {
  private static final int LOOK_EVERY_MS = 100;
  private static final int LOOKS_FOR_A_VERDICT = 6;

  void answer(CallAttempt attempt, UpdateReceipt receipt) {
    if (receipt.id().named()) {
      answerNamed(attempt, receipt, () -> receipt.issuedAtS() > ReceiptAge.writtenOffS(shard));
    } else if (!(receipt.page() instanceof Pooling.Page name)) {
      numbered.lookUp(
          receipt.id(), archived -> answerNumbered(attempt, receipt, standing(receipt, archived)));
    } else if (numbered.openPage(name) instanceof PooledKeys.Lookup page) {
      page.whenKnown(teller.copy().pinned(() -> answerWithPage(attempt, receipt, page)));
    } else {
      attempt.answer(PooledKeys.TOO_MANY_READS);
    }
  }

  private void answerWithPage(CallAttempt attempt, UpdateReceipt receipt, PooledKeys.Lookup page) {
    KeyPage.Entry first = page.find(receipt.id());
    numbered.lookUp(
        first == null ? receipt.id() : first.number(),
        archived -> {
          if (first != null) {
            answerPooled(attempt, receipt, first.number(), archived);
          } else if (page.find(receipt.id()) == null) {
            answerNumbered(attempt, receipt, standing(receipt, archived));
          } else {
            attempt.answer(PooledKeys.POOLED_MEANWHILE);
          }
          page.close();
        });
  }

  private void answerPooled(
      CallAttempt attempt, UpdateReceipt receipt, CallId number, @Nullable VerdictRuns archived) {
    if (numbered.isQueued(number)) {
      deliveries.watch(number, receipt.id(), attempt.from());
      tellTentative(attempt, receipt, teller.stillQueued());
    } else {
      ClientVerdicts pool = numbered.account(number.client());
      tell(attempt, receipt, InheritedReceipts.outcomeOfPooled(pool, number, archived));
    }
  }

  private void answerNumbered(
      CallAttempt attempt, UpdateReceipt receipt, @Nullable Answer standing) {
    if (InheritedReceipts.FORGOTTEN.equals(standing)) {
      UntakenVerdicts.recall(
          shard, receipt, teller.copy().pinned(it -> tell(attempt, receipt, it)));
    } else {
      tell(attempt, receipt, standing);
    }
  }

  /**
   * A numbered key is looked for under its alias. {@code wouldBeKept} says whether no record still
   * means that the update was lost.
   */
  void answerNamed(CallAttempt attempt, UpdateReceipt asked, BooleanSupplier wouldBeKept) {
    UpdateReceipt receipt =
        asked.id().named() ? asked : asked.withId(NumberedKey.aliasOf(asked.id()));
    receipts.recall(
        receipt.id(),
        memory -> {
          if (memory != null
              && receipt.isOfRepeat()
              && memory.outdatedIn(shard.host().cluster().topology().era())) {
            attempt.answer(InheritedReceipts.FORGOTTEN);
          } else if (memory != null) {
            tell(attempt, receipt, InheritedReceipts.forReceipt(memory, receipt));
          } else if (!wouldBeKept.getAsBoolean()) {
            deliveries
                .unheard()
                .recall(receipt, teller.copy().pinned(it -> tell(attempt, receipt, it)));
          } else if (shard.meta().copiesClosed()) {
            tell(attempt, receipt, null);
          } else {
            Answer standing = teller.withdraw(receipt.id(), receipt.method());
            awaitVerdict(attempt, receipt, standing, LOOKS_FOR_A_VERDICT);
          }
        });
  }

  /** Whoever asks after a lost update should hear of its end, if that takes only a round trip. */
  private void awaitVerdict(
      CallAttempt attempt, UpdateReceipt receipt, Answer standing, int looks) {
    if (looks == 0
        || !(standing instanceof Answer.Tentative)
        || !teller.subscription().reachable()) {
      tell(attempt, receipt, standing);
      return;
    }
    Consumer<@Nullable StoredOutcome> then =
        it ->
            awaitVerdict(
                attempt,
                receipt,
                it == null ? standing : InheritedReceipts.forReceipt(it, receipt),
                looks - 1);
    shard.schedule(LOOK_EVERY_MS, teller.copy().pinned(() -> receipts.recall(receipt.id(), then)));
  }

  private @Nullable Answer standing(UpdateReceipt receipt, @Nullable VerdictRuns archived) {
    return numbered.isQueued(receipt.id())
        ? teller.stillQueued()
        : numbered.outcomeOf(receipt, archived);
  }

  /** That passes no fence, and a successor may have given the verdict. */
  private void tellTentative(CallAttempt attempt, UpdateReceipt receipt, Answer standing) {
    if (shard.host().cluster().mayBeReplaced()) {
      attempt.refuse(Answer.Cause.NOT_OWNER, "this host is cut off from its region; call another");
    } else if (shard.lease().uncontested()) {
      attempt.answer(standing, receipt.issuedAtS());
    } else {
      shard.afterCommit(() -> attempt.answer(standing, receipt.issuedAtS()));
    }
  }

  /** {@code standing} is null if no epoch journaled the update. */
  private void tell(CallAttempt attempt, UpdateReceipt receipt, @Nullable Answer standing) {
    CallId call = receipt.id();
    if (standing instanceof Answer.Tentative) {
      deliveries.watch(call, attempt.from());
      tellTentative(attempt, receipt, standing);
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
    } else if (!shard.witnesses().trusted()) {
      // An old store knows as little of an update that was confirmed.
      attempt.answer(ShardWitnesses.UNTRUSTED);
    } else if (shard.backlog() instanceof Answer.Refused refusal) {
      attempt.answer(refusal);
    } else if (!numbered.admits(call.client())) {
      attempt.answer(VerdictStore.TOO_MANY_CLIENTS);
    } else {
      receipts.lose(call, receipt.method());
      saves.beforeTelling();
      saves.tell(attempt, VerdictRun.LOST);
    }
  }
}
