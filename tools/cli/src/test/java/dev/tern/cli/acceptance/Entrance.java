package dev.tern.cli.acceptance;

/** A way to call {@code SingleLog}. Each method makes one call, and blocks for its reply. */
interface Entrance {
  /** The entry is its own idempotency key. */
  Reply append(String key, String entry);

  Reply entries(String key);

  /** The node that takes the call, or a name of no node if the client chooses. */
  String name();
}
