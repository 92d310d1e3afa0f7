package dev.tern.transport;

import dev.tern.core.port.Loop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Closes one loop's WebSockets a few at a time, so that a crowd that hangs up at once does not hold
 * up those who stayed. Use it only on its loop.
 */
public final class PacedQueue {
  public static final long ROUND_MS = 2;

  private final Loop loop;
  private final int mostARound;

  /** No more than the loop has connections, since the work of one that closes is withdrawn. */
  private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();

  private int begun;

  public PacedQueue(Loop loop, int mostARound) {
    this.loop = loop;
    this.mostARound = mostARound;
  }

  /** Runs it now if this round has room. */
  public void submit(Runnable work) {
    waiting.add(work);
    runSome();
  }

  public void withdraw(Runnable work) {
    waiting.remove(work);
  }

  private void runSome() {
    while (begun < mostARound && !waiting.isEmpty()) {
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
