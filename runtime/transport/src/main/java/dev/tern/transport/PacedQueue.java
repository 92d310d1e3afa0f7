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

  /**
   * A round that was held up has room for more, at a quarter of the usual pace. Otherwise a busy
   * loop would keep its dead sockets for minutes, and they would take the room of the living.
   */
  private static final long MORE_ROOM_EVERY_MS = 4 * ROUND_MS;

  private static final int MOST_TIMES_THE_ROOM = 32;

  private final Loop loop;
  private final int mostARound;

  /** No more than the loop has connections, since the work of one that closes is withdrawn. */
  private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();

  private int begun;
  private int room;
  private long roundAtMs;

  public PacedQueue(Loop loop, int mostARound) {
    this.loop = loop;
    this.mostARound = mostARound;
    this.room = mostARound;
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
    while (begun < room && !waiting.isEmpty()) {
      if (begun++ == 0) {
        roundAtMs = loop.millis();
        loop.scheduleMs(ROUND_MS, this::nextRound);
      }
      waiting.removeFirst().run();
    }
  }

  private void nextRound() {
    begun = 0;
    long times = waiting.isEmpty() ? 1 : (loop.millis() - roundAtMs) / MORE_ROOM_EVERY_MS;
    room = mostARound * Math.clamp(times, 1, MOST_TIMES_THE_ROOM);
    runSome();
  }
}
