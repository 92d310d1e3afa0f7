package dev.tern.core.ownership;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.TradePart;
import dev.tern.api.spi.codec.Migrations;
import dev.tern.core.CallId;
import dev.tern.core.call.CallDates;
import dev.tern.core.call.CallMessage;
import dev.tern.core.data.Erasure;
import dev.tern.core.data.StateQuery;
import dev.tern.core.effects.ActorEffects;
import dev.tern.core.effects.StoredLeases;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.state.Effect.Reminder;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.RecordedUpdate;
import dev.tern.core.state.StateRestore;
import dev.tern.core.state.StopCause;
import dev.tern.core.state.StoredState;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An operator's changes to one actor. Each is saved as an update is, at a moment when the running
 * state is the saved one. None of the actor's methods runs in it, and nothing is sent again.
 */
final class ActorRepairs {
  private static final String ERASED = "the actor has been erased, and that is final";
  private static final String HOW_TO_INSIST =
      "; to restore it all the same, give --accept-data-loss, or refuse_trades=none";

  private final OwnershipRecord home;
  private final OwnedActor resident;
  private final ClientTable clients;
  private final Shard shard;
  private @Nullable CallAttempt waiting;
  private boolean mayRun;

  /** Whether the one that waits is a restore that goes past a trade. */
  private boolean tears;

  ActorRepairs(OwnershipRecord home, OwnedActor resident, ClientTable clients, Shard shard) {
    this.clients = clients;
    this.home = home;
    this.resident = resident;
    this.shard = shard;
  }

  /** Takes a call that has no stored outcome. Only one waits, so that is still so when it runs. */
  void add(CallAttempt attempt) {
    if (waiting != null && !waiting.answered()) {
      refuse(attempt);
      return;
    }
    waiting = attempt;
    mayRun = false;
    tears = false;
    if (attempt.method() instanceof StateRestore) {
      Consumer<Optional<String>> then = home.pinned(it -> admit(attempt, it));
      long trades = home.tradesMade();
      unlessErased(then, () -> checkTrades(attempt, trades, then));
    } else {
      admit(attempt, Optional.empty());
    }
  }

  private void checkTrades(CallAttempt attempt, long trades, Consumer<Optional<String>> then) {
    StateRestore.Terms terms;
    try {
      terms = StateRestore.Terms.read(new Input(attempt.call().arguments()));
    } catch (Malformed _) {
      then.accept(Optional.of("this is no earlier state"));
      return;
    }
    boolean insists = terms.refused() == StateRestore.RefusedTrades.NONE;
    TornTradeCheck.run(
        shard,
        home.id(),
        trades,
        resident.outcomeKey(TornTradeCheck.LAST_TEAR),
        terms,
        doubt -> {
          tears |= doubt.isPresent() && !attempt.answered();
          then.accept(doubt.filter(_ -> !insists).map(it -> it + HOW_TO_INSIST));
        });
  }

  private void noteTear(Answer outcome) {
    StoredOutcome.Term term = StoredOutcome.Term.LASTING;
    shard
        .outcomes()
        .keep(
            resident.outcomeKey(TornTradeCheck.LAST_TEAR),
            new StoredOutcome(shard.clockS(), TradePart.METHOD, outcome, 0, term));
    resident.hasMemoriesUntil(shard.clockS() + term.lengthS());
  }

  private void unlessErased(Consumer<Optional<String>> object, Runnable otherwise) {
    if (!LiveState.isDeleted(resident.savedState())) {
      otherwise.run();
      return;
    }
    Consumer<Optional<byte[]>> judge =
        record -> record.ifPresentOrElse(_ -> object.accept(Optional.of(ERASED)), otherwise);
    shard.afterCommit(() -> shard.read(StoreKeys.erasure(home.id()), judge));
  }

  private void admit(CallAttempt attempt, Optional<String> objection) {
    if (attempt.answered()) {
      return;
    }
    if (!home.houses(resident)) {
      refuse(attempt);
    } else if (objection.isPresent()) {
      attempt.answer(new Answer.Invalid(Answer.Flaw.MALFORMED, objection.get()));
    } else {
      mayRun = true;
      resident.requestAttention();
    }
  }

  void run() {
    if (!mayRun) {
      return;
    }
    CallAttempt attempt = waiting;
    if (attempt == null || attempt.answered() || awaitsReminders(attempt)) {
      return;
    }
    waiting = null;
    if (!home.houses(resident) || resident.isHeld() || shard.batchFull()) {
      refuse(attempt);
    } else if (shard.stoppedRuns().pauseMs(home.id(), false) > 0) {
      attempt.answer(StopCause.REFUSAL);
    } else if (attempt.method() instanceof StateRestore) {
      restore(attempt);
    } else if (attempt.method().id() == StateQuery.ERASE) {
      attempt.answerAfterCommit(erase());
    } else {
      attempt.answerAfterCommit(migrate(attempt.method().type()));
    }
  }

  /**
   * A reminder that is due would erase the restored state. Once it has run, the restore finds that
   * the actor has changed, and its caller reads it again.
   */
  private boolean awaitsReminders(CallAttempt attempt) {
    return attempt.method() instanceof StateRestore
        && home.houses(resident)
        && !resident.isHeld()
        && resident.admit() == ActorEffects.WAIT;
  }

  private static void refuse(CallAttempt attempt) {
    attempt.refuse(Answer.Cause.OVERLOADED, "the actor is busy; try again");
  }

  private Answer erase() {
    if (!LiveState.isDeleted(resident.savedState())) {
      resident.resetLive(LiveState.deletedState(), resident.nextVersion());
      resident.openAffairs().erased();
    }
    clients.dropResults();
    home.saveWholeNext();
    resident.saveAside(LiveState.deletedState());
    long family = shard.host().cluster().topology().family();
    byte[] record = new Erasure(home.id(), family, resident.savedVersion()).toBytes();
    shard.outcomes().keepErasure(StoreKeys.erasure(home.id()), record);
    return new Answer.Confirmed(resident.savedVersion(), record);
  }

  private Answer migrate(ActorType<?> type) {
    byte[] state = resident.savedState();
    if (LiveState.hasEnded(state) || Migrations.dueIn(type.state(), state).isEmpty()) {
      return new Answer.Confirmed(resident.savedVersion(), StoredState.NO_BYTES);
    }
    LiveState live = resident.live();
    Answer answer =
        live.unwritable() instanceof Answer refusal
            ? refusal
            : live.applyAndEncode(
                new RecordedUpdate(
                    CallId.NONE,
                    RecordedUpdate.REWRITE,
                    Request.ANY_VERSION,
                    0,
                    StoredState.NO_BYTES,
                    0,
                    0));
    if (answer instanceof Answer.Confirmed) {
      resident.saveAside(Objects.requireNonNull(live.encode()));
      return answer;
    }
    resident.decodingStopped();
    resident.revert();
    // To ask again would not help, and would hold up the other actors.
    return answer instanceof Answer.Refused it ? new Answer.Rejected(it.reason(), false) : answer;
  }

  private void restore(CallAttempt attempt) {
    CallMessage.Call call = attempt.call();
    if (!call.id().named()) {
      attempt.answer(
          new Answer.Invalid(Answer.Flaw.MALFORMED, "a restore needs an idempotency key"));
      return;
    }
    if (shard.forgotten().mayInclude(call.bornMs())) {
      attempt.answerAfterCommit(CallDates.TOO_OLD);
      return;
    }
    long version = resident.savedVersion();
    byte[] state = resident.savedState();
    Answer outcome;
    if (version > 0
        && version == call.ifVersion()
        && StateRestore.stateAfter(state, call.arguments()) instanceof byte[] earlier) {
      resident.eventsWentBack();
      resident.resetLive(earlier, resident.nextVersion());
      if (resident.live().unreadable() instanceof Answer refusal) {
        resident.decodingStopped();
        resident.revert();
        attempt.answer(refusal);
        return;
      }
      List<Reminder> leases = StoredLeases.read(home.id(), StateRestore.leasesIn(call.arguments()));
      if (leases == null) {
        resident.revert();
        attempt.answer(new Answer.Invalid(Answer.Flaw.MALFORMED, "that is no state of this actor"));
        return;
      }
      if (LiveState.isDeleted(state)) {
        resident.openAffairs().revived();
      }
      if (!leases.isEmpty() || resident.affairs() != null) {
        resident.openAffairs().restored(leases);
      }
      state = earlier;
      outcome = new Answer.Confirmed(resident.live().version(), StoredState.NO_BYTES);
      if (tears) {
        noteTear(outcome);
      }
    } else {
      outcome = new Answer.Rejected("the actor has changed, and is at version " + version, false);
    }
    resident.remember(call, outcome);
    resident.saveAside(state);
    attempt.expose();
    attempt.answerAfterCommit(outcome);
  }
}
