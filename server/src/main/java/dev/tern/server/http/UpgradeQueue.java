package dev.tern.server.http;

import dev.tern.core.port.Loop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Opens one loop's WebSockets a few at a time, so that a crowd that reconnects at once does not
 * hold up those who stayed. Plain HTTP never waits here. Use it only on its loop.
 */
final class UpgradeQueue {
  static final long ROUND_MS = 2;
  static final int MOST_A_ROUND = 2;

  private final Loop loop;

  /** No more than the port has connections, since one that closes is withdrawn. */
  private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();

  private int begun;

  UpgradeQueue(Loop loop) {
    this.loop = loop;
  }

  /** Runs it now if this round has room. */
  void submit(Runnable upgrade) {
    waiting.add(upgrade);
    runSome();
  }

  void withdraw(Runnable upgrade) {
    waiting.remove(upgrade);
  }

  private void runSome() {
    while (begun < MOST_A_ROUND && !waiting.isEmpty()) {
      if (begun++ == 0) {
        loop.scheduleMs(ROUND_MS, this::nextRound);
      }
      waiting.removeFirst().run();
    }
  }

  private void nextRound() {
    begun = 0;
    runSome();
  }
}
