package dev.tern.core.caller;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.call.LackOfTime;
import dev.tern.core.call.LoadShares;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the calls that a gateway has waiting for a method of one actor, while its host refuses
 * them for {@link LackOfTime}. Each call that the actor finishes then makes room for nine eighths
 * of another, and the rest are refused here. So the host is kept busy, and has little to refuse.
 *
 * <p>No size or time is assumed of an actor. One that is only far away, busy, or failing over has
 * no window, and costs nothing here. See journal/overload.md.
 */
final class ActorWindows {
  /** Room is counted in these parts of a call. */
  private static final int CALL = 8;

  /** A window closes once the host has refused so many more than one call in nine. */
  private static final int REFUSALS_TO_CLOSE = 32;

  /** A window goes once its host has refused nothing for this long. */
  private static final long LASTS_MS = 1500;

  /** Even an actor that finishes nothing is tried this often. */
  private static final long PROBE_EVERY_MS = 20;

  /** Retries are left out until no new call has been refused for this long. */
  private static final long NEW_CALLS_FIRST_MS = 250;

  /** And they leave room for so many. */
  private static final int KEPT_FOR_NEW_CALLS = 32;

  private static final int MOST_WINDOWS = 4096;

  /** An actor may refuse its updates, or its large ones, and yet answer all else. */
  private record Target(ActorId actor, int method) {}

  private static final class Window {
    Answer refusal;
    long refusedAtMs;

    /** Until it closes: the refusals, less an eighth for each call that was finished. */
    long excess;

    /** Null until it closes. */
    @Nullable LoadShares callers;

    long room;
    long probedAtMs;
    long fullAtMs;

    Window(Answer refusal) {
      this.refusal = refusal;
    }
  }

  /** The one whose last refusal is oldest comes first. */
  private final SequencedMap<Target, Window> windows = new LinkedHashMap<>(0);

  private boolean enabled;

  void enable() {
    enabled = true;
  }

  boolean isEmpty() {
    return windows.isEmpty();
  }

  /** Counts a host's refusal, and says whether the call's window is closed. */
  boolean boundsAfter(Answer.Refused refusal, PendingRequest exchange, long nowMs) {
    if (!enabled || exchange.request == null || !LackOfTime.explains(refusal)) {
      return false;
    }
    Target target = new Target(exchange.actor, exchange.request.method().id());
    Window window = find(target, nowMs) instanceof Window it ? it : new Window(refusal);
    windows.putLast(target, window);
    if (windows.size() > MOST_WINDOWS) {
      windows.pollFirstEntry();
    }
    window.refusal = refusal;
    window.refusedAtMs = nowMs;
    window.excess += CALL;
    if (window.callers == null && window.excess >= REFUSALS_TO_CLOSE * CALL) {
      window.callers = new LoadShares(nowMs * 1_000_000);
      window.probedAtMs = nowMs;
      window.fullAtMs = nowMs;
    }
    return window.callers != null;
  }

  void ended(PendingRequest exchange, Answer answer) {
    if (windows.isEmpty()
        || exchange.request == null
        || (answer instanceof Answer.Refused refusal && !isOverLimit(refusal))
        || answer instanceof Answer.InDoubt) {
      return;
    }
    Target target = new Target(exchange.actor, exchange.request.method().id());
    if (windows.get(target) instanceof Window window) {
      if (window.callers != null) {
        window.room += answer instanceof Answer.Refused ? CALL : CALL + 1;
      } else if (--window.excess <= 0) {
        windows.remove(target);
      }
    }
  }

  /** The host had time for such a call, so it gives back the room that it took. */
  private static boolean isOverLimit(Answer.Refused refusal) {
    return refusal.cause() == Answer.Cause.OVERLOADED && !LackOfTime.explains(refusal);
  }

  /** Takes room for a call and returns null, or else returns what its host has been saying. */
  @Nullable Answer admit(ActorId actor, Request request, long nowMs) {
    if (!(find(new Target(actor, request.method().id()), nowMs) instanceof Window window
        && window.callers instanceof LoadShares callers)) {
      return null;
    }
    if (window.room < CALL && nowMs - window.probedAtMs >= PROBE_EVERY_MS) {
      window.probedAtMs = nowMs;
      window.room = CALL;
    }
    callers.advanceTo(nowMs * 1_000_000);
    callers.add(actor, request.caller(), 0);
    // As at the host, those who ask little are spared where another floods.
    if (window.room >= CALL || callers.isLight(actor, request.caller())) {
      window.room -= CALL;
      return null;
    }
    window.fullAtMs = nowMs;
    return window.refusal;
  }

  /** What to tell a client's retry while new calls need all the room, or null. */
  @Nullable Answer refusalOfRetry(ActorId actor, Request request, long nowMs) {
    return find(new Target(actor, request.method().id()), nowMs) instanceof Window window
            && window.callers != null
            && (window.room <= KEPT_FOR_NEW_CALLS * CALL
                || nowMs - window.fullAtMs < NEW_CALLS_FIRST_MS)
        ? window.refusal
        : null;
  }

  private @Nullable Window find(Target target, long nowMs) {
    while (!windows.isEmpty() && nowMs - windows.firstEntry().getValue().refusedAtMs > LASTS_MS) {
      windows.pollFirstEntry();
    }
    return windows.get(target);
  }
}
