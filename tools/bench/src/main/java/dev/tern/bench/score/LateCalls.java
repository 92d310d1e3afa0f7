package dev.tern.bench.score;

import java.util.HashMap;
import java.util.Map;

/**
 * When one region's late calls were scheduled, to a hundredth of a second. Its size is bounded by
 * the length of the run, however many are late.
 *
 * @param slots by {@link #key}, for each slot of that second: the calls, then the sum of their
 *     limits in milliseconds
 * @param lagsMs by slot of the run, the most that a call left the generator late, where that was
 *     more than its rounds explain
 */
public record LateCalls(Map<Long, long[]> slots, Map<Integer, Integer> lagsMs) {
  public static final int SLOT_MS = 10;
  private static final int SLOTS = 1000 / SLOT_MS;
  private static final int LEAST_LAG_MS = 7;

  /** Takes the late calls of one slot. */
  public interface Visitor {
    void visit(int scheduledMs, long calls, int limitMs, boolean far);
  }

  static LateCalls none() {
    return new LateCalls(new HashMap<>(), new HashMap<>());
  }

  /**
   * Notes a call that missed its limit.
   *
   * @param held what counts the calls that were asked the same
   * @param far whether the call may have waited for another region
   */
  void add(TallyKind held, int op, boolean far, int scheduledMs, double limitMs) {
    long[] second =
        slots.computeIfAbsent(key(held, op, far, scheduledMs / 1000), _ -> new long[2 * SLOTS]);
    int slot = scheduledMs % 1000 / SLOT_MS;
    second[2 * slot]++;
    second[2 * slot + 1] += (long) limitMs;
  }

  void lagged(int scheduledMs, double lagMs) {
    if (lagMs >= LEAST_LAG_MS) {
      lagsMs.merge(scheduledMs / SLOT_MS, (int) lagMs, Math::max);
    }
  }

  void add(LateCalls other) {
    other.slots.forEach(
        (key, more) -> {
          long[] sums = slots.computeIfAbsent(key, _ -> new long[2 * SLOTS]);
          for (int i = 0; i < sums.length; i++) {
            sums[i] += more[i];
          }
        });
    other.lagsMs.forEach((slot, lagMs) -> lagsMs.merge(slot, lagMs, Math::max));
  }

  public void forEach(TallyKind held, int op, int second, Visitor visitor) {
    for (boolean far : new boolean[] {false, true}) {
      long[] found = slots.get(key(held, op, far, second));
      for (int slot = 0; found != null && slot < SLOTS; slot++) {
        long calls = found[2 * slot];
        if (calls > 0) {
          visitor.visit(
              second * 1000 + slot * SLOT_MS, calls, (int) (found[2 * slot + 1] / calls), far);
        }
      }
    }
  }

  private static long key(TallyKind held, int op, boolean far, int second) {
    return (long) second << 32 | (long) op << 9 | (long) held.ordinal() << 1 | (far ? 1 : 0);
  }
}
