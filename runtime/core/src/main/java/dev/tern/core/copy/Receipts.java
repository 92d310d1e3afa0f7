package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.port.Peer;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.shard.TaskKeyStamp;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Issues the receipts for a region's updates of one actor, and records how each ended. */
final class Receipts {
  static final Answer LEAVING =
      new Answer.Refused(Answer.Cause.REGION_LEAVING, "this region is leaving; call another");

  private static final int LOOK_EVERY_MS = 50;
  private static final long ANY = Long.MAX_VALUE;

  private final Shard shard;
  private final ActorId id;
  private final Copy copy;
  private final VerdictStore numbered;
  private final VerdictDelivery deliveries;
  private final TentativeAnswers answers;

  /** No update beyond this position has had a receipt. */
  private long issuedThrough = ANY;

  Receipts(Shard shard, ActorId id, Copy copy, VerdictStore numbered, VerdictDelivery deliveries) {
    this.shard = shard;
    this.id = id;
    this.copy = copy;
    this.numbered = numbered;
    this.deliveries = deliveries;
    this.answers = new TentativeAnswers(shard, id);
  }

  /** Where a named update's outcome is remembered. */
  byte[] key(CallId call) {
    return StoreKeys.memory(id, shard.host().cluster().region(), call);
  }

  /**
   * Whether no earlier epoch can have had a call's named id. Even a first attempt may come after
   * its retry, so the call must be younger than this epoch.
   */
  boolean unheardOf(CallMessage.Call call) {
    return call.id().drawn()
        && !call.repeated()
        && shard.forgotten().dateMs() - call.bornMs() < shard.outcomes().openForMs();
  }

  void recall(CallMessage.Call named, Consumer<@Nullable StoredOutcome> then) {
    shard.outcomes().recall(key(named.id()), unheardOf(named), copy.pinned(then));
  }

  void recall(CallId named, Consumer<@Nullable StoredOutcome> then) {
    shard.outcomes().recall(key(named), copy.pinned(then));
  }

  TentativeAnswers answers() {
    return answers;
  }

  /** Gives an update its tentative answer, once it would outlive this host. */
  void issue(CallAttempt attempt, Answer tentative, long issuedAtS) {
    watch(attempt.call().id(), attempt.from());
    issuedThrough = ANY;
    if (TaskKeyStamp.dayOfCallingTask(attempt.call()).isPresent()) {
      // A task may end on this answer, and nobody would then hear of a loss.
      attempt.expose();
      shard.afterCommit(() -> attempt.answer(tentative, issuedAtS));
    } else {
      answers.give(attempt, tentative, issuedAtS);
    }
  }

  /**
   * Whether a closed copy takes an update, which it then answers only with its verdict. The heir
   * would call a numbered one lost, if another attempt had got a receipt and was not journaled. And
   * only the heir could keep an outcome for as long as a task may repeat its update.
   */
  boolean canWithhold(CallAttempt attempt, long position) {
    CallMessage.Call call = attempt.call();
    if (call.id().awaited() || TaskKeyStamp.isOn(attempt)) {
      return false;
    }
    boolean noEarlierReceipts =
        shard.epoch() == 1 || shard.meta().earlierReceiptCapS() <= ReceiptAge.writtenOffS(shard);
    boolean can = call.id().named() || (noEarlierReceipts && !call.repeated());
    issuedThrough = can ? Math.min(issuedThrough, position - 1) : issuedThrough;
    return can;
  }

  /** Keeps a closed copy's caller waiting, since its heir would not know of a receipt. */
  void withhold(CallAttempt attempt, Runnable lookAgain) {
    attempt.expose();

    shard.schedule(LOOK_EVERY_MS, copy.pinned(lookAgain));
  }

  boolean noneIssuedBeyond(long position) {
    return issuedThrough <= position;
  }

  /** The verdict on a numbered update goes to its account's client anyway. */
  void watch(CallId call, Peer caller) {
    if (call.named()) {
      deliveries.watch(call, caller);
    }
  }

  /** Has the verdict on a pooled update sent to a caller that knows only its key. */
  void watch(CallId number, CallId key, Peer caller) {
    deliveries.watch(number, key, caller);
  }

  /**
   * Answers a query. A view must not show an update whose own answer waits, and may yet be retried.
   */
  void show(CallAttempt query, Answer answer) {
    if (AnswerCodec.basisOf(answer) instanceof Answer.Basis it && it.tentative()) {
      answers.give(query, answer, 0);
    } else {
      query.answer(answer);
    }
  }

  /**
   * Rejects a numbered update that no epoch journaled or may still accept, so that a late repeat of
   * it cannot be accepted either.
   */
  void lose(CallId call, int method) {
    shard.host().stats().add(HostStats.Event.UPDATE_LOST);
    decide(VerdictRun.bare(VerdictRun.Kind.LOST, call, 1), method);
  }

  /** Records the ends of some updates. The copy must be saved afterwards. */
  void decide(VerdictRun run, int method) {
    if (run.first().named()) {
      shard
          .outcomes()
          .keep(
              key(run.first()),
              new StoredOutcome(
                      shard.clockS(),
                      method,
                      run.verdictOn(run.start()),
                      copy.sequencer().era(),
                      StoredOutcome.Term.of(run.first()))
                  .bornAt(shard.forgotten().dateMs()));
      deliveries.add(run, null);
    } else {
      numbered.decide(run, copy.sequencer().era());
    }
  }
}
