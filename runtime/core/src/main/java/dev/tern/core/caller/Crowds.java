package dev.tern.core.caller;

import dev.tern.core.ActorId;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.BitSet;

/**
 * Which multi-instance actors have lately been updated by many different players of one gateway.
 */
final class Crowds {
  /** Up to so many players, a copy's account of each is cheap, and knows more than a pool's. */
  static final int LEAST_PLAYERS = 200;

  private static final int BITS = 1024;
  private static final int MOST_ACTORS = 4096;
  private static final long PERIOD_MS = 10 * 60_000;

  private static final class Count {
    final BitSet streams = new BitSet(0);
    int players;
    long untilMs = Long.MIN_VALUE;
    boolean wasCrowd;
  }

  /** Least recently updated first. */
  private final Object2ObjectLinkedOpenHashMap<ActorId, Count> counts =
      new Object2ObjectLinkedOpenHashMap<>(0);

  private int leastPlayers = LEAST_PLAYERS;

  void beginAt(int players) {
    leastPlayers = players;
  }

  /** Counts an update, and says whether its actor had a crowd in this period or the last. */
  boolean add(ActorId actor, long stream, long nowMs) {
    Count count = counts.getAndMoveToLast(actor);
    if (count == null) {
      count = new Count();
      counts.put(actor, count);
      if (counts.size() > MOST_ACTORS) {
        counts.removeFirst();
      }
    }
    if (nowMs >= count.untilMs) {
      count.wasCrowd = count.players >= leastPlayers && nowMs < count.untilMs + PERIOD_MS;
      count.untilMs = nowMs + PERIOD_MS;
      count.players = 0;
      count.streams.clear();
    }
    int bit = (int) HashCommon.murmurHash3(stream) & (BITS - 1);
    if (!count.streams.get(bit)) {
      count.streams.set(bit);
      count.players++;
    }
    return count.wasCrowd || count.players >= leastPlayers;
  }
}
