package dev.tern.server.http;

import dev.tern.core.port.Loop;
import java.util.Queue;

/**
 * How many requests of one connection may be open before its socket is left unread. A request that
 * lies unread has no deadline, so it must not lie there for long behind slow ones.
 */
final class PipelineLimit {
  static final int MOST_WHILE_PROMPT = 64;

  /** A socket that its client has shut is read all the same. Those beyond this many are refused. */
  static final int MOST_OPEN = 1024;

  /** With a call's own 1.5 s on top, this leaves slack in the 2 s. */
  private static final long PROMPT_MS = 150;

  private final Loop loop;
  private final Runnable askAgain;
  private boolean waiting;

  PipelineLimit(Loop loop, Runnable askAgain) {
    this.loop = loop;
    this.askAgain = askAgain;
  }

  /** {@code strict} is for a loop that is itself behind, or a connection that starts no more. */
  boolean hasRoom(Queue<OpenRequest> open, boolean strict) {
    if (open.size() < MOST_WHILE_PROMPT || open.size() >= MOST_OPEN) {
      return open.size() < MOST_OPEN;
    }
    long promptForMs = open.element().openedAtMs + PROMPT_MS - loop.millis();
    boolean room = promptForMs <= 0 && !strict;
    if (!room && !waiting) {
      waiting = true;
      loop.scheduleMs(promptForMs > 0 ? promptForMs : PROMPT_MS, this::waited);
    }
    return room;
  }

  private void waited() {
    waiting = false;
    askAgain.run();
  }
}
