package dev.tern.server.http;

import dev.tern.core.caller.CallerSettings;
import dev.tern.core.port.Loop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one loop's calls within their 2 s when the loop is behind, as it is under a flood or while
 * the JVM is cold. A call's own deadline starts only once it is read, so the time that it may have
 * lain in its socket is taken off here. That time is bounded by a timer, which the loop runs only
 * after it has read its sockets.
 *
 * <p>A loop that is behind is also late with its deadlines, and with the responses. So calls are
 * given up earlier, by as much as that may take.
 */
final class LoadShedder {
  private static final long LOOK_EVERY_MS = 50;

  /** An idle node keeps no timer. */
  private static final long LOOK_FOR_MS = 10_000;

  private static final long NEGLIGIBLE_MS = 2 * LOOK_EVERY_MS;
  private static final long DEADLINE_MS = CallerSettings.withinHost().deadlineMs() + NEGLIGIBLE_MS;
  static final long REFUSE_FROM_MS = 750;

  /** The same for a retry, and for any call while others are being given up. */
  private static final long STRICT_FROM_MS = 250;

  private static final int GIVEN_UP_TO_BE_STRICT = 16;

  /** How long a loop that was behind is expected to fall as far behind again. */
  private static final long REMEMBER_LAG_MS = 2000;

  private static final long MOST_SLACK_MS = 600;

  /** The first calls run cold, and are let in before the lag that they cause can be seen. */
  private static final int COLD_CALLS = 5000;

  /** Passes on a call's first response, and then holds nothing of it. */
  private static final class Watched implements Consumer<Response> {
    final long cameAtMs;

    /** By when it had been passed to the caller. */
    long madeByMs = Long.MAX_VALUE;

    private @Nullable Consumer<Response> respond;

    Watched(long cameAtMs, Consumer<Response> respond) {
      this.cameAtMs = cameAtMs;
      this.respond = respond;
    }

    @Override
    public void accept(Response response) {
      Consumer<Response> first = respond;
      respond = null;
      if (first != null) {
        first.accept(response);
      }
    }
  }

  static final Response STARTING =
      Response.unavailable("this node is starting; wait for /readyz, or call another");
  static final Response BEHIND =
      Response.shed("this node is too far behind to answer in time; retry shortly");
  private static final Response OUT_OF_TIME =
      Response.failure(
          504,
          "in_doubt",
          "this node is behind, and time ran out; retry with the same Idempotency-Key");

  private final Loop loop;
  private final BooleanSupplier started;
  private final LongConsumer stopAwaitingVerdicts;
  private boolean looking;
  private long wantedAtMs;

  /** Nothing that is still unread came before this. */
  private long caughtUpToMs;

  /** Calls that may have to be given up, oldest first. A warm loop that keeps up has none. */
  private final Queue<Watched> watched =
      new PriorityQueue<>(Comparator.comparingLong(it -> it.cameAtMs));

  private @Nullable Watched newest;
  private int coldCalls = COLD_CALLS;

  /** The worst recent lag that was not negligible, or 0. */
  private long lagMs;

  private long lagAtMs;

  /** Calls that are let in only to be given up cost their work, and then that of their repeats. */
  private long givenUpInARow;

  private long rowEndsMs = Long.MIN_VALUE;

  /** {@code stopAwaitingVerdicts} has the calls made by a time give any tentative answer now. */
  LoadShedder(Loop loop, BooleanSupplier started, LongConsumer stopAwaitingVerdicts) {
    this.stopAwaitingVerdicts = stopAwaitingVerdicts;
    this.loop = loop;
    this.started = started;
  }

  /**
   * How long a connection's first request may have lain unread, if it is read now. A loop that is
   * behind takes a turn to adopt a connection, and another to read it.
   */
  long firstWaitMs(long acceptedAtMs, long adoptedAtMs) {
    return caughtUpToMs <= adoptedAtMs ? loop.millis() - acceptedAtMs : 0;
  }

  /** Whether the node knows its region, and is past its first and slowest moments. */
  boolean started() {
    return started.getAsBoolean();
  }

  /** Whether a task that is queued now may wait long for its turn. */
  boolean lagging() {
    return looking && (lagMs > 0 || loop.millis() - caughtUpToMs > NEGLIGIBLE_MS);
  }

  /** Whether it is so far behind that it needs all its time for new calls. */
  boolean turnsRetriesAway() {
    return looking && loop.millis() - caughtUpToMs >= STRICT_FROM_MS;
  }

  /** The earliest time at which a request that is being read may have come. */
  long mayHaveComeAtMs() {
    return caughtUpToMs;
  }

  /** Says that requests are coming. */
  void expect() {
    wantedAtMs = loop.millis();
    if (!looking) {
      looking = true;
      caughtUpToMs = wantedAtMs;
      lookAfter(LOOK_EVERY_MS);
    }
  }

  /**
   * Returns how to respond to a call that was just read, or null if it has been refused.
   *
   * @param waitedMs how long the call may have waited, where more is known of it than of the rest
   */
  @Nullable Consumer<Response> admit(long waitedMs, Consumer<Response> respond) {
    expect();
    long unlookedMs = wantedAtMs - caughtUpToMs;
    if (unlookedMs > NEGLIGIBLE_MS) {
      // The look waits behind the loop's tasks, but sockets are read between them.
      giveUpOldCalls(wantedAtMs, Math.max(lagMs, unlookedMs - LOOK_EVERY_MS));
    }
    long behindMs = Math.max(waitedMs, unlookedMs);
    boolean strict = wantedAtMs < rowEndsMs && givenUpInARow >= GIVEN_UP_TO_BE_STRICT;
    if (!started() || behindMs >= (strict ? STRICT_FROM_MS : REFUSE_FROM_MS)) {
      respond.accept(started() ? BEHIND : STARTING);
      return null;
    }
    if (behindMs > NEGLIGIBLE_MS || lagMs > 0 || coldCalls > 0) {
      coldCalls = Math.max(0, coldCalls - 1);
      Watched call = new Watched(wantedAtMs - behindMs, respond);
      newestIsMade(wantedAtMs);
      newest = call;
      watched.add(call);
      return call;
    }
    return respond;
  }

  /** The same response, to a call that changes nothing and so is never in doubt. */
  static Response toRead(Response response) {
    return gaveUp(response) ? BEHIND : response;
  }

  static boolean gaveUp(Response response) {
    return OUT_OF_TIME.equals(response);
  }

  private void lookAfter(long delayMs) {
    long setAtMs = loop.millis();
    loop.scheduleMs(delayMs, () -> look(setAtMs + delayMs));
  }

  private void look(long dueMs) {
    long nowMs = loop.millis();
    caughtUpToMs = dueMs;
    if (nowMs - dueMs >= lagMs || nowMs - lagAtMs > REMEMBER_LAG_MS) {
      lagMs = nowMs - dueMs > NEGLIGIBLE_MS ? nowMs - dueMs : 0;
      lagAtMs = nowMs;
    }
    looking = nowMs - wantedAtMs < LOOK_FOR_MS;
    if (looking) {
      // Once behind, it looks again at once, so that fresh calls are not taken for old ones.
      lookAfter(loop.millis() - dueMs > LOOK_EVERY_MS ? 0 : LOOK_EVERY_MS);
    }
    giveUpOldCalls(nowMs, lagMs);
  }

  private void giveUpOldCalls(long nowMs, long expectedLagMs) {
    // One lag may pass before the next look, and another before the client has the response.
    long oldestMs = nowMs - DEADLINE_MS + Math.min(2 * expectedLagMs, MOST_SLACK_MS);
    newestIsMade(nowMs);
    while (watched.peek() instanceof Watched call && call.cameAtMs <= oldestMs) {
      watched.remove();
      if (call.respond != null) {
        stopAwaitingVerdicts.accept(call.madeByMs);
        call.accept(OUT_OF_TIME);
        givenUpInARow = nowMs < rowEndsMs ? givenUpInARow + 1 : 1;
        rowEndsMs = nowMs + REMEMBER_LAG_MS;
      }
    }
  }

  private void newestIsMade(long nowMs) {
    if (newest != null) {
      newest.madeByMs = nowMs;
      newest = null;
    }
  }
}
