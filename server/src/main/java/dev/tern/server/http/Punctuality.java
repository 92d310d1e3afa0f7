package dev.tern.server.http;

import dev.tern.core.caller.CallerSettings;
import dev.tern.core.cluster.Routes;
import dev.tern.core.port.Loop;
import java.util.function.Consumer;

/**
 * Keeps one loop's calls within their 2 s when the loop is behind, as it is under a flood or while
 * the JVM is cold. A call's own deadline starts only once it is read, so the time that it may have
 * lain in its socket is taken off here. That time is bounded by a timer, which the loop runs only
 * after it has read its sockets.
 */
final class Punctuality {
  private static final long LOOK_EVERY_MS = 50;

  /** An idle node keeps no timer. */
  private static final long LOOK_FOR_MS = 10_000;

  private static final long NEGLIGIBLE_MS = 2 * LOOK_EVERY_MS;
  private static final long DEADLINE_MS = CallerSettings.withinHost().deadlineMs() + NEGLIGIBLE_MS;
  private static final long REFUSE_FROM_MS = 750;

  private static final Response STARTING =
      Response.unavailable("this node does not know its region yet; wait for /readyz");
  private static final Response BEHIND =
      Response.overloaded("this node is too far behind to answer in time; retry shortly");
  private static final Response OUT_OF_TIME =
      Response.failure(
          504,
          "in_doubt",
          "this node is behind, and time ran out; retry with the same Idempotency-Key");

  private final Loop loop;
  private final Routes routes;
  private boolean looking;
  private long wantedAtMs;

  /** Nothing that is still unread came before this. */
  private long caughtUpToMs;

  Punctuality(Loop loop, Routes routes) {
    this.loop = loop;
    this.routes = routes;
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
   * Returns whether a call that was just read may start. If not, it has been refused. If so, it may
   * be given a response here before it has its own, and the first must stand.
   */
  boolean admits(Consumer<Response> respond) {
    expect();
    long behindMs = wantedAtMs - caughtUpToMs;
    if (routes.region() == 0 || behindMs >= REFUSE_FROM_MS) {
      respond.accept(routes.region() == 0 ? STARTING : BEHIND);
      return false;
    }
    if (behindMs > NEGLIGIBLE_MS) {
      loop.scheduleMs(DEADLINE_MS - behindMs, () -> respond.accept(OUT_OF_TIME));
    }
    return true;
  }

  private void lookAfter(long delayMs) {
    long setAtMs = loop.millis();
    loop.scheduleMs(delayMs, () -> look(setAtMs + delayMs));
  }

  private void look(long dueMs) {
    caughtUpToMs = dueMs;
    looking = loop.millis() - wantedAtMs < LOOK_FOR_MS;
    if (looking) {
      // Once behind, it looks again at once, so that fresh calls are not taken for old ones.
      lookAfter(loop.millis() - dueMs > LOOK_EVERY_MS ? 0 : LOOK_EVERY_MS);
    }
  }
}
