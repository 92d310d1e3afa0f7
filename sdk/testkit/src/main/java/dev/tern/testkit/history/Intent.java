package dev.tern.testkit.history;

import dev.tern.api.View;
import dev.tern.api.spi.Request;

/** What an operation asks of its actor. */
public sealed interface Intent {
  /** When an append succeeds. */
  enum Rule {
    ALWAYS,
    /** Only on a log of even length, so that its fate depends on the order. */
    IF_EVEN,
    /** It changes the state and then throws. */
    NEVER,
    /** It leaves a state that is too large to be saved. */
    TOO_LARGE
  }

  record Read(View view) implements Intent {}

  /**
   * Adds a tag to the log. Operations share a tag only if they share an idempotency key.
   *
   * @param paddingBytes how much bulk the state is to have, which decides how it is stored
   */
  record Append(long tag, Rule rule, long ifVersion, int paddingBytes) implements Intent {
    public static Append plain(long tag) {
      return new Append(tag, Rule.ALWAYS, Request.ANY_VERSION, 0);
    }

    public boolean appliesAt(long version) {
      return (ifVersion == Request.ANY_VERSION || ifVersion == version)
          && (rule == Rule.ALWAYS || (rule == Rule.IF_EVEN && version % 2 == 0));
    }
  }

  /** Asks, by its receipt, what became of an append. */
  record Inquire(long tag) implements Intent {}
}
