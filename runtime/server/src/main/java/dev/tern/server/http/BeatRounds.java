package dev.tern.server.http;

import dev.tern.core.call.LeasePlace;
import dev.tern.core.port.Loop;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;

/**
 * The timers of one loop's sockets. Waking the loop costs more than writing to a socket, so they
 * run in batches. But a full node's would hold up its calls, so a round's batches are spread over
 * that round. A loop that is behind runs all that is overdue in one turn: with a batch a turn, its
 * pings and heartbeats would fall ever further behind, and each end would take the other for dead.
 * Use it only on its loop.
 */
final class BeatRounds {
  /** A beat comes less than this before or after its time. */
  static final long ROUND_MS = LeasePlace.ROUND_MS;

  /** About a millisecond of writing. */
  private static final int MOST_A_TURN = 64;

  /** Under the shortest time between two beats of one socket. */
  private static final long MOST_LEAD_MS = 750;

  private final Loop loop;
  private final NavigableMap<Long, Queue<Runnable>> byRound = new TreeMap<>();
  private Loop.Timer timer = () -> {};
  private long wakeAtMs = Long.MAX_VALUE;
  private long leadMs;

  BeatRounds(Loop loop) {
    this.loop = loop;
  }

  /**
   * How much earlier beats come for now, since the next turn may be as late as this one was. A
   * client whose heartbeat is late asks for one, which costs more, and then gives its socket up.
   */
  long leadMs() {
    return leadMs;
  }

  void at(long dueMs, Runnable beat) {
    long startMs = Math.floorDiv(dueMs, ROUND_MS) * ROUND_MS;
    byRound.computeIfAbsent(startMs, _ -> new ArrayDeque<>()).add(beat);
    if (startMs + ROUND_MS <= wakeAtMs) {
      wakeAt(startMs);
    }
  }

  private void runBatch() {
    long lateMs = loop.millis() - wakeAtMs;
    leadMs = lateMs > ROUND_MS ? Math.min(lateMs, MOST_LEAD_MS) : 0;
    long nowMs = loop.millis() + leadMs;
    try {
      while (!byRound.isEmpty() && byRound.firstKey() + ROUND_MS <= nowMs) {
        runFirst(byRound.firstEntry().getValue().size());
      }
      if (!byRound.isEmpty() && byRound.firstKey() <= nowMs) {
        runFirst(Math.ceilDiv(byRound.firstEntry().getValue().size(), batchesLeft()));
      }
    } finally {
      if (byRound.isEmpty()) {
        wakeAt(Long.MAX_VALUE);
      } else if (byRound.firstKey() > nowMs) {
        wakeAt(byRound.firstKey() - leadMs);
      } else {
        wakeAt(nowMs - leadMs + (byRound.firstKey() + ROUND_MS - nowMs) / (batchesLeft() + 1));
      }
    }
  }

  private int batchesLeft() {
    return Math.ceilDiv(byRound.firstEntry().getValue().size(), MOST_A_TURN);
  }

  private void runFirst(int count) {
    Map.Entry<Long, Queue<Runnable>> round = byRound.firstEntry();
    Queue<Runnable> due = round.getValue();
    try {
      for (int left = count; left > 0; left--) {
        due.remove().run();
      }
    } finally {
      if (due.isEmpty()) {
        byRound.remove(round.getKey());
      }
    }
  }

  private void wakeAt(long atMs) {
    timer.cancel();
    wakeAtMs = atMs;
    if (atMs != Long.MAX_VALUE) {
      // Never at once, so that the sockets are read between two batches.
      timer = loop.schedule(Math.max(1, atMs * 1_000_000 - loop.nanos()), this::runBatch);
    }
  }
}
