package dev.tern.core.watch;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The watches whose values take most of a budget. When it is full they are ended for the sake of
 * much smaller ones, so that one client's large values cannot keep everybody else's out.
 *
 * @param <W> a watch
 */
public final class LargeValues<W> {
  /** A player's allowance has room for too few of this size to fill a budget. */
  private static final int SMALL_BYTES = 4 << 10;

  private final Map<W, Integer> bytesOf = new LinkedHashMap<>();
  private final Consumer<W> end;
  private long totalBytes;

  /** {@code end} must give the watch's bytes back at once. */
  public LargeValues(Consumer<W> end) {
    this.end = end;
  }

  /** Notes the size of a watch's value, which is 0 once it has ended. */
  public void note(W watch, int bytes) {
    Integer before = bytes > SMALL_BYTES ? bytesOf.put(watch, bytes) : bytesOf.remove(watch);
    totalBytes += (bytes > SMALL_BYTES ? bytes : 0) - (before == null ? 0 : before);
  }

  long totalBytes() {
    return totalBytes;
  }

  /** Ends the largest of over twice this size until there is room, and says whether there is. */
  public boolean makeRoom(int forBytes, BooleanSupplier full) {
    while (full.getAsBoolean()) {
      var largest = bytesOf.entrySet().stream().max(Map.Entry.comparingByValue()).orElse(null);
      if (largest == null || largest.getValue() <= 2L * forBytes) {
        return false;
      }
      W watch = largest.getKey();
      note(watch, 0);
      end.accept(watch);
    }
    return true;
  }
}
