package dev.tern.core.ownership;

import dev.tern.api.spi.Answer;
import dev.tern.core.call.CallDates;
import dev.tern.core.call.CallMessage;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.Shard;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.StateRestore;
import dev.tern.core.state.StoredState;

/** Runs a {@link StateRestore}. The actor's letters, reminders and outcomes stay as they are. */
final class RestoreRun {
  private RestoreRun() {}

  /** Takes a call that has no stored outcome, while no other waits for the actor. */
  static void run(OwnedActor resident, Shard shard, CallAttempt attempt) {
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
    if (LiveState.isDeleted(state)) {
      outcome = LiveState.WAS_DELETED;
    } else if (version > 0
        && version == call.ifVersion()
        && StateRestore.stateAfter(state, call.arguments()) instanceof byte[] earlier) {
      resident.resetLive(earlier, version + 1);
      if (resident.live().unreadable() instanceof Answer refusal) {
        resident.decodingStopped();
        resident.revert();
        attempt.answer(refusal);
        return;
      }
      state = earlier;
      outcome = new Answer.Confirmed(version + 1, StoredState.NO_BYTES);
    } else {
      outcome = new Answer.Rejected("the actor has changed, and is at version " + version, false);
    }
    resident.remember(call, outcome);
    resident.saveLive(state, StoredState.change(resident.savedState(), state));
    attempt.expose();
    attempt.answerAfterCommit(outcome);
  }
}
