package dev.tern.core.copy;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.core.CallId;
import dev.tern.core.call.CallMessage;
import dev.tern.core.shard.Attempt;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.Stats;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.Update;
import org.jspecify.annotations.Nullable;

/** Answers a copy's callers: it runs their queries, and takes their updates into the journal. */
record Teller(
    Shard shard,
    Copy copy,
    Prefix prefix,
    Journal journal,
    TentativeView view,
    Subscription subscription,
    Bookkeeper numbered,
    Receipts receipts) {

  void serve(Attempt attempt) {
    CallId call = attempt.call().id();
    if (attempt.answered()) {
      return;
    }
    if (attempt.isQuery()) {
      receipts.show(attempt, query(attempt.call()));
    } else if (call.named()) {
      receipts.recall(
          call,
          memory -> {
            if (memory == null) {
              update(attempt, null, shard.clockS());
            } else {
              update(attempt, memory.answerTo(attempt.call()), memory.keptAtS());
            }
          });
    } else if (!numbered.admits(call.client())) {
      attempt.answer(Bookkeeper.TOO_MANY_CLIENTS);
    } else if (numbered.atHand(call)) {
      updateNumbered(attempt, null);
    } else {
      numbered.lookUp(call, archived -> updateNumbered(attempt, archived));
    }
  }

  /** The answer for a numbered update that is in the journal. */
  Answer.Tentative stillQueued() {
    return new Answer.Tentative(
        prefix.version(), null, null, shard.epoch(), 0, subscription.staleMs(), null);
  }

  private void updateNumbered(Attempt attempt, @Nullable Runs archived) {
    CallId call = attempt.call().id();
    Account account =
        numbered.hear(call.client(), attempt.call().floor(), attempt.from(), copy.usedAtS());
    boolean queued = numbered.isQueued(call);
    update(
        attempt,
        queued ? stillQueued() : Bookkeeper.recall(account, call.sequence(), archived),
        copy.usedAtS());
  }

  private Answer query(CallMessage.Call call) {
    boolean tentative = call.view() == View.TENTATIVE && !journal.isEmpty();
    LiveState source = tentative ? view.current() : prefix.live();
    Answer answer = source.unreadable();
    if (answer == null) {
      answer = source.query(call.method(), call.arguments(), shard.site().loop().wallMs());
    }
    if (!(answer instanceof Answer.Confirmed it)) {
      return answer;
    }
    return tentative
        ? tentative(it.result(), null, journal.accepted())
        : new Answer.Confirmed(prefix.version(), it.result(), subscription.staleMs());
  }

  /** {@code earlier} is what an earlier attempt at the call came to, if there was one. */
  private void update(Attempt attempt, @Nullable Answer earlier, long issuedAtS) {
    Answer answer = earlier;
    if (attempt.answered()) {
      return;
    }
    if (earlier != null) {
      shard.site().stats().add(Stats.Event.CALL_REPEATED);
    } else {
      answer = accept(Update.of(attempt.call(), shard.site().loop().wallMs()));
    }
    if (answer instanceof Answer.Tentative) {
      receipts.issue(attempt, answer, shard.clock().receiptTimeS(issuedAtS));
    } else if (earlier == null) {
      attempt.answer(answer);
    } else {
      attempt.answerAfterCommit(earlier);
    }
  }

  private Answer accept(Update update) {
    Answer refusal = journal.refusal() != null ? journal.refusal() : view.current().unreadable();
    if (refusal != null) {
      return refusal;
    }
    Answer.Tentative answer;
    switch (view.apply(update)) {
      case Answer.Confirmed it -> answer = tentative(it.result(), null, journal.accepted() + 1);
      // The view may be behind, so only the sequencer can reject for good.
      case Answer.Rejected it -> answer = tentative(null, it.reason(), journal.accepted() + 1);
      case Answer invalid -> {
        return invalid;
      }
    }
    journal.add(update, answer);
    if (update.id().named()) {
      shard.memories().keep(receipts.key(update.id()), update.method(), answer);
    }
    shard.site().stats().add(Stats.Event.UPDATE_TENTATIVE);
    copy.changed();
    return answer;
  }

  private Answer.Tentative tentative(
      byte @Nullable [] result, @Nullable String objection, long position) {
    return new Answer.Tentative(
        view.baseVersion(),
        result,
        objection,
        shard.epoch(),
        position,
        subscription.staleMs(),
        null);
  }
}
