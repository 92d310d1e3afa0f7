package dev.tern.core.caller;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.NumberedKey;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.CallMessage;
import org.jspecify.annotations.Nullable;

/** A question that awaits its first answer. The {@link RequestTracker} alone changes its fields. */
abstract class PendingRequest {

  final ActorId actor;

  /** Null for an inquiry. */
  final @Nullable Request request;

  /** Null unless it is an update of a multi-instance actor that has an order to keep. */
  SendOrder.@Nullable Place place;

  long serial;
  long openedMs;

  /** The date of a write, once the region's time is known. */
  long bornMs;

  /** Only for a write that was opened before then. */
  long openedWallMs;

  int attempts;
  int retries;
  int reroutes;
  boolean closed;

  /** Where the last attempt went, or was to go. */
  RequestTracker.@Nullable Link link;

  /** The id of the region that the last attempt was meant for. */
  int region;

  /** Null unless its client spelled its id in its idempotency key. */
  @Nullable NumberedKey key;

  /** For a task, the era of the latest restore that was known of at the last attempt. */
  int era;

  /** The {@link dev.tern.core.call.CallDeadline} of the last attempt. */
  long deadline;

  /** Whether a host has taken that for passed when it had not. */
  boolean misjudged;

  boolean inFlight;
  long sentNanos;

  /** While in flight: its neighbours among the link's {@link SentAttempts}. */
  @Nullable PendingRequest sentBefore;

  @Nullable PendingRequest sentAfter;

  /** While not in flight: when to try again. */
  long dueMs;

  /** Whether some attempt may have been applied. Nothing but a real answer undoes this. */
  boolean doubtful;

  /** The last answer that said so. */
  @Nullable Answer doubt;

  Answer.@Nullable Refused refusal;

  PendingRequest(ActorId actor, @Nullable Request request) {
    this.actor = actor;
    this.request = request;
  }

  boolean writes() {
    return request != null && request.method().kind() != ActorMethod.Kind.QUERY;
  }

  /** The region for the next attempt, now that the routes lead to this one. */
  final int regionFor(int routed) {
    if (key != null && request != null) {
      // A single-instance actor takes its clients along to any region.
      return Caller.mayBeTentative(request) ? key.region() : routed;
    }
    return !doubtful || outlivesRegion() ? routed : region;
  }

  /** Whether any incarnation of the region could tell a repeat from a new call. */
  boolean outlivesRegion() {
    return !writes();
  }

  /** The last doubt, if its host knows better than the caller whether a retry can help. */
  @Nullable Answer explainedDoubt() {
    return isTask() || AnswerCodec.saysForgotten(doubt) ? doubt : null;
  }

  boolean isTask() {
    return request != null && request.method().kind() == ActorMethod.Kind.TASK;
  }

  abstract CallMessage message(long ticket);

  /** Runs once, unless the exchange is closed from outside first. */
  abstract void answered(Answer answer, long issuedAtS);
}
