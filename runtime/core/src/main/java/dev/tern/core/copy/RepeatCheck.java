package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.CallId;
import dev.tern.core.NumberedKey;
import dev.tern.core.Pooling;
import dev.tern.core.call.CallDates;
import dev.tern.core.call.StreamPosition;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.OutcomeStore;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoredOutcome;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds what an earlier attempt at an update came to, in memory or in the store, and then passes
 * the update on in its stream's turn.
 */
record RepeatCheck(
    Shard shard,
    Copy copy,
    Subscription subscription,
    VerdictStore numbered,
    Receipts receipts,
    StreamQueues queues,
    CopyCallHandler teller) {
  /** For a pooled call whose repeat came first. Only its gateway hears it, and repeats the key. */
  private static final Answer NOT_POOLED =
      new Answer.Rejected("this update cannot be pooled; send it under its key", true);

  void check(CallAttempt attempt) {
    CallId call = attempt.call().id();
    StreamPosition position = attempt.call().position();
    if (attempt.answered()) {
      return;
    }
    if (!call.named() && numbered.refusalOfLookUp(call) instanceof Answer refusal) {
      attempt.answer(refusal);
    } else if (!call.named() && attempt.call().pooling() instanceof Pooling.Page page) {
      queueWithPage(attempt, page, position == null ? call.client() : position.stream());
    } else if (mayHaveAlias(call)) {
      long stream = position == null ? call.client() : position.stream();
      queues.add(stream, attempt, stepWithAlias(attempt, stream));
    } else if (position == null && call.named()) {
      receipts.recall(attempt.call(), memory -> updateNamed(attempt, memory));
    } else if (position == null) {
      numbered.lookUp(call, archived -> updateNumbered(attempt, archived));
    } else if (call.named()) {
      queues.add(position.stream(), attempt, namedStep(attempt, position.stream()));
    } else if (queues.isEmpty(position.stream()) && numbered.atHand(call)) {
      updateNumbered(attempt, null);
    } else {
      queues.add(
          position.stream(),
          attempt,
          numberedStep(
              attempt, call, position.stream(), archived -> updateNumbered(attempt, archived)));
    }
  }

  /** The lookup starts at once, so that a stream's lookups are under way side by side. */
  private StreamQueues.Step namedStep(CallAttempt attempt, long stream) {
    OutcomeStore.Lookup lookup =
        shard
            .outcomes()
            .lookUp(receipts.key(attempt.call().id()), receipts.unheardOf(attempt.call()));
    if (!lookup.known()) {
      lookup.whenKnown(copy.pinned(() -> queues.resume(stream, copy)));
    }
    return new StreamQueues.Step() {
      @Override
      public boolean tryServe() {
        if (lookup.known()) {
          updateNamed(attempt, lookup.memory());
        }
        return lookup.known();
      }

      @Override
      public void end() {
        lookup.close();
      }
    };
  }

  /** A copy that was closed may have opened again, but its shard stays sealed. */
  private boolean mayHaveAlias(CallId call) {
    return NumberedKey.spells(call) && shard.sealed();
  }

  /** Looks for an update under its number and under its {@linkplain NumberedKey#aliasOf alias}. */
  private StreamQueues.Step stepWithAlias(CallAttempt attempt, long stream) {
    CallId call = attempt.call().id();
    OutcomeStore.Lookup alias = shard.outcomes().lookUp(receipts.key(NumberedKey.aliasOf(call)));
    if (!alias.known()) {
      alias.whenKnown(copy.pinned(() -> queues.resume(stream, copy)));
    }
    StreamQueues.Step byNumber =
        numberedStep(
            attempt,
            call,
            stream,
            archived -> {
              if (alias.memory() instanceof StoredOutcome memory) {
                repeatOfAlias(attempt, memory);
              } else {
                updateNumbered(attempt, archived);
              }
            });
    return new StreamQueues.Step() {
      @Override
      public boolean tryServe() {
        return alias.known() && byNumber.tryServe();
      }

      @Override
      public void end() {
        alias.close();
      }
    };
  }

  /** Looks for a key among the pooled ones, and failing that as for any other. */
  private void queueWithPage(CallAttempt attempt, Pooling.Page name, long stream) {
    if (!(numbered.openPage(name) instanceof PooledKeys.Lookup page)) {
      attempt.answer(PooledKeys.TOO_MANY_READS);
      return;
    }
    if (!page.known()) {
      page.whenKnown(copy.pinned(() -> queues.resume(stream, copy)));
    }
    queues.add(
        stream,
        attempt,
        new StreamQueues.Step() {
          private StreamQueues.@Nullable Step next;

          @Override
          public boolean tryServe() {
            if (next == null && page.known()) {
              next = stepAfterPage(attempt, page, stream);
            }
            return next != null && next.tryServe();
          }

          @Override
          public void end() {
            page.close();
            if (next != null) {
              next.end();
            }
          }
        });
  }

  private StreamQueues.Step stepAfterPage(
      CallAttempt attempt, PooledKeys.Lookup page, long stream) {
    CallId key = attempt.call().id();
    if (page.find(key) instanceof KeyPage.Entry it) {
      return numberedStep(
          attempt, it.number(), stream, archived -> repeatOfPooled(attempt, it, archived));
    }
    // A sealed shard pools no more.
    if (mayHaveAlias(key)) {
      return stepWithAlias(attempt, stream);
    }
    return numberedStep(
        attempt,
        key,
        stream,
        archived -> {
          if (page.find(key) == null) {
            updateNumbered(attempt, archived);
          } else {
            attempt.answer(PooledKeys.POOLED_MEANWHILE);
          }
        });
  }

  private void repeatOfPooled(
      CallAttempt attempt, KeyPage.Entry first, @Nullable VerdictRuns archived) {
    CallId number = first.number();
    if (first.method() != attempt.call().method()) {
      attempt.answer(StoredOutcome.OTHER_METHOD);
    } else if (numbered.isQueued(number)) {
      receipts.watch(number, attempt.call().id(), attempt.from());
      teller.update(attempt, teller.stillQueued(), copy.usedAtS());
    } else if (numbered.account(number.client()) instanceof ClientVerdicts pool
        && pool.verdictOn(number.sequence(), archived) instanceof Answer verdict) {
      repeat(attempt, pool, number.sequence(), verdict);
    } else {
      attempt.answer(CallDates.TOO_OLD);
    }
  }

  /** It never gets a receipt, which would name a number that no journal has. */
  private void repeatOfAlias(CallAttempt attempt, StoredOutcome memory) {
    if (memory.answerTo(attempt.call()) instanceof Answer.Tentative) {
      receipts.withhold(attempt, () -> lookAgain(attempt));
    } else {
      updateNamed(attempt, memory);
    }
  }

  /** What the archive gives is soon out of date, so it is read only in the update's turn. */
  private StreamQueues.Step numberedStep(
      CallAttempt attempt, CallId call, long stream, Consumer<@Nullable VerdictRuns> serve) {
    return new StreamQueues.Step() {
      private boolean reading;
      private boolean served;

      @Override
      public boolean tryServe() {
        if (!reading && numbered.refusalOfLookUp(call) instanceof Answer refusal) {
          attempt.answer(refusal);
          return true;
        }
        if (!reading) {
          numbered.lookUp(call, this::found);
          reading = true;
        }
        return served;
      }

      private void found(@Nullable VerdictRuns archived) {
        serve.accept(archived);
        served = true;
        if (reading) {
          queues.resume(stream, copy);
        }
      }
    };
  }

  private void updateNamed(CallAttempt attempt, @Nullable StoredOutcome memory) {
    if (memory == null) {
      teller.update(attempt, null, shard.clockS());
    } else if (doubtAfterRestore(memory::outdatedIn) instanceof Answer doubt) {
      attempt.answer(doubt);
    } else {
      teller.update(attempt, memory.answerTo(attempt.call()), memory.keptAtS());
    }
  }

  /**
   * A verdict is kept here and the state elsewhere, so a restore takes back the one and not the
   * other. Null if none has, since this verdict was given.
   */
  private @Nullable Answer doubtAfterRestore(IntPredicate outdatedIn) {
    if (outdatedIn.test(subscription.sequencer().era())) {
      shard.host().stats().add(HostStats.Event.OUTCOME_OUTDATED);
      return new Answer.InDoubt(
          "this update was confirmed, and the actor has since been restored from a backup that may lack it; read the actor, and if need be submit it under a new key");
    }
    // An heir has the verdicts of a region that left, and may never have had a copy of its own.
    return !subscription.current() && outdatedIn.test(shard.host().cluster().topology().era())
        ? new Answer.InDoubt("the actor's region has yet to say whether it was restored; try again")
        : null;
  }

  private void updateNumbered(CallAttempt attempt, @Nullable VerdictRuns archived) {
    CallId call = attempt.call().id();
    if (!numbered.admits(call.client())) {
      attempt.answer(VerdictStore.TOO_MANY_CLIENTS);
      return;
    }
    ClientVerdicts account =
        numbered.hear(call.client(), attempt.call().floor(), attempt.from(), copy.usedAtS());
    account.noteDate(attempt.call().bornMs());
    Answer earlier =
        numbered.isQueued(call)
            ? teller.stillQueued()
            : VerdictStore.recall(account, call.sequence(), archived);
    if (earlier != null && account.usedForOtherMethod(call.sequence(), attempt.call().method())) {
      attempt.answer(StoredOutcome.OTHER_METHOD);
    } else if (earlier != null) {
      repeat(attempt, account, call.sequence(), earlier);
    } else if (attempt.call().pooledKey() != null && shard.sealed()) {
      // Its heir may have been given the pages. The gateway pools no more once it has heard.
      attempt.answer(Receipts.LEAVING);
    } else if (attempt.call().pooledKey() instanceof Pooling.Key key
        && numbered.mayHave(key.id())) {
      shard.host().stats().add(HostStats.Event.UPDATE_NOT_POOLED);
      attempt.answer(NOT_POOLED);
    } else {
      teller.update(attempt, null, copy.usedAtS());
    }
  }

  private void repeat(CallAttempt attempt, ClientVerdicts account, long number, Answer earlier) {
    if (earlier instanceof Answer.Confirmed
        && doubtAfterRestore(era -> account.outdatedIn(era, number)) instanceof Answer doubt) {
      attempt.answer(doubt);
    } else {
      teller.update(attempt, earlier, copy.usedAtS());
    }
  }

  void lookAgain(CallAttempt attempt) {
    CallId call = attempt.call().id();
    if (call.named()) {
      receipts.recall(call, memory -> updateNamed(attempt, memory));
    } else if (mayHaveAlias(call) || attempt.call().pooling() instanceof Pooling.Page) {
      check(attempt);
    } else {
      numbered.lookUp(call, archived -> updateNumbered(attempt, archived));
    }
  }
}
