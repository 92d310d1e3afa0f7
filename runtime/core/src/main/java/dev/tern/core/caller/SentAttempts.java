package dev.tern.core.caller;

import org.jspecify.annotations.Nullable;

/**
 * The exchanges that are in flight to one host, in the order sent. The list runs through the
 * exchanges themselves, so that a call allocates nothing for it.
 */
final class SentAttempts {
  private @Nullable PendingRequest oldest;
  private @Nullable PendingRequest newest;

  @Nullable PendingRequest oldest() {
    return oldest;
  }

  boolean isEmpty() {
    return oldest == null;
  }

  void add(PendingRequest exchange) {
    exchange.sentBefore = newest;
    if (newest == null) {
      oldest = exchange;
    } else {
      newest.sentAfter = exchange;
    }
    newest = exchange;
  }

  void remove(PendingRequest exchange) {
    if (exchange.sentBefore == null) {
      oldest = exchange.sentAfter;
    } else {
      exchange.sentBefore.sentAfter = exchange.sentAfter;
    }
    if (exchange.sentAfter == null) {
      newest = exchange.sentBefore;
    } else {
      exchange.sentAfter.sentBefore = exchange.sentBefore;
    }
    exchange.sentBefore = null;
    exchange.sentAfter = null;
  }
}
