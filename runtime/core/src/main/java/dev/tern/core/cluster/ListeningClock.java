package dev.tern.core.cluster;

import dev.tern.core.call.LeasePlace;
import dev.tern.core.port.Loop;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Measures a watcher's silence, leaving out the times in which one loop could not have heard him.
 * Unlike a {@link PauseAwareClock} it takes moments of the loop's own clock, passes over short
 * stalls, and keeps no timer while nobody needs it.
 */
public final class ListeningClock {
  private static final long TICK_MS = 500;

  /** Turns that are shorter cannot add up to a player's time to come back. */
  private static final long STALL_MS = 1000;

  private static final int IDLE_TICKS = 30;
  private static final int MOST_GAPS = 32;
  private static final long NEVER = Long.MIN_VALUE / 2;

  private record Gap(long fromMs, long toMs) {}

  private final Loop loop;

  /** The latest first. None overlaps another. */
  private final Deque<Gap> gaps = new ArrayDeque<>(0);

  private long tickDueMs;
  private int ticksLeft;

  public ListeningClock(Loop loop) {
    this.loop = loop;
  }

  /** Has it notice stalls for the next 15 s. */
  public void keepRunning() {
    if (ticksLeft == 0) {
      tickLater();
    }
    ticksLeft = IDLE_TICKS;
  }

  /** For how long the loop has listened since a moment. */
  public long since(long thenMs) {
    long listenedMs = noteStall() - thenMs;
    if (lastGapEndMs() > thenMs) {
      for (Gap gap : gaps) {
        listenedMs -= Math.max(0, gap.toMs - Math.max(gap.fromMs, thenMs));
      }
    }
    return listenedMs;
  }

  /** For how long the loop has listened without a break. */
  public long unbrokenMs() {
    return noteStall() - lastGapEndMs();
  }

  /** Says that what was sent from a moment until now may have yet to be read. */
  public void missedSince(long fromMs) {
    long startMs = fromMs;
    while (lastGapEndMs() >= startMs) {
      startMs = Math.min(startMs, gaps.removeFirst().fromMs);
    }
    gaps.addFirst(new Gap(startMs, loop.millis()));
    if (gaps.size() > MOST_GAPS) {
      // The two oldest become one, which can only make a silence seem shorter.
      gaps.addLast(new Gap(gaps.removeLast().fromMs, gaps.removeLast().toMs));
    }
  }

  private long lastGapEndMs() {
    return gaps.isEmpty() ? NEVER : gaps.getFirst().toMs;
  }

  private long noteStall() {
    long nowMs = loop.millis();
    if (ticksLeft > 0 && nowMs - tickDueMs > STALL_MS) {
      missedSince(tickDueMs);
    }
    return nowMs;
  }

  private void tickLater() {
    tickDueMs = loop.millis() + TICK_MS;
    loop.schedule(LeasePlace.inRoundsNanos(TICK_MS, loop.nanos()), this::tick);
  }

  private void tick() {
    noteStall();
    if (--ticksLeft > 0) {
      tickLater();
    }
  }
}
