package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.CallMessage;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.Shard;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.StopCause;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a copy's queries, and pauses the copy after any of its runs has been stopped. */
record CopyRuns(Shard shard, ActorId id) {
  private static final int LONGEST_AWAITED_PAUSE_MS = 20;

  @Nullable Answer objectionToQuery(CallAttempt query) {
    if (shard.host().bans().objection(query) instanceof Answer banned) {
      return banned;
    }
    return paused() ? StopCause.REFUSAL : null;
  }

  /** {@code shown} makes the answer that has a result. */
  Answer query(CallAttempt query, LiveState source, Function<byte @Nullable [], Answer> shown) {
    CallMessage.Call call = query.call();
    Answer answer = source.unreadable();
    if (answer == null) {
      answer =
          source.query(
              call.method(),
              call.arguments(),
              shard.host().regionClock().nowMs(),
              shard.host().loop().random());
    }
    if (pauseIfStopped(source, query)) {
      return StopCause.REFUSAL;
    }
    return switch (answer) {
      case Answer.Confirmed it -> shown.apply(it.result());
      case Answer.Rejected it when source.stop() == null ->
          new Answer.Rejected(it.reason(), false, AnswerCodec.basisOf(shown.apply(null)));
      default -> answer;
    };
  }

  /** For how much longer calls should wait for a pause to end, and not be refused; or 0. */
  long briefPauseMs() {
    long pauseMs = shard.stoppedRuns().pauseMs(id, true);
    return pauseMs <= LONGEST_AWAITED_PAUSE_MS ? pauseMs : 0;
  }

  boolean paused() {
    return shard.stoppedRuns().pauseMs(id, true) > 0;
  }

  /** Returns whether the call was stopped and is excused. No stop here decides an update. */
  boolean pauseIfStopped(LiveState state, @Nullable CallAttempt attempt) {
    if (state.stop() instanceof StopCause stop) {
      shard.stoppedRuns().pause(id, true, stop.during() == StopCause.During.METHOD);
      if (attempt != null && stop.during() == StopCause.During.METHOD) {
        if (shard.host().bans().excuses(stop.error(), attempt.caller())) {
          return true;
        }
        shard.host().bans().stopped(attempt);
      }
    }
    return false;
  }
}
