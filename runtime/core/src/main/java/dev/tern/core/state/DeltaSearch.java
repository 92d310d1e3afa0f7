package dev.tern.core.state;

import dev.tern.api.spi.Output;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A slower way to a {@link Delta}, for where its size decides an outcome. The quick one takes the
 * first match, and among records of one shape may stay a record out of step to the end. This takes
 * the match that reaches furthest.
 */
public final class DeltaSearch {
  private static final int WINDOW_BYTES = 32;
  private static final int INDEX_STRIDE = 16;
  private static final int LEAST_MATCH_BYTES = 8;

  /** Each has 64 probes. A search that gives up has then taken some tens of milliseconds. */
  private static final int MOST_STEPS = 1 << 15;

  /** The new bytes from {@code start} to {@code end} are in the old ones, {@code shift} further. */
  private record Match(int start, int end, int shift) {}

  private final ByteBuffer from;
  private final ByteBuffer to;
  private final int[] index;

  private DeltaSearch(byte[] from, byte[] to) {
    this.from = ByteBuffer.wrap(from);
    this.to = ByteBuffer.wrap(to);
    this.index = new int[Integer.highestOneBit(from.length / INDEX_STRIDE + 1) * 4];
    for (int at = from.length - WINDOW_BYTES; at >= 0; at -= INDEX_STRIDE) {
      index[slot(this.from, at)] = at;
    }
  }

  /** As {@link Delta#between}, which it tries first. */
  public static byte @Nullable [] between(byte[] from, byte[] to, int maxBytes) {
    return Delta.between(from, to, maxBytes) instanceof byte[] quick
        ? quick
        : new DeltaSearch(from, to).encode(maxBytes);
  }

  private byte @Nullable [] encode(int maxBytes) {
    Output out = new Output().writeVarLong(to.limit());
    int written = 0;
    int at = 0;
    for (int step = 0; step < MOST_STEPS && at < to.limit(); step++) {
      if (furthestNear(at, written) instanceof Match(int start, int end, int shift)) {
        Delta.writeRun(to.array(), written, start, end, start + shift, out);
        written = end;
        at = end;
      } else {
        at += WINDOW_BYTES;
      }
    }
    if (written < to.limit()) {
      Delta.writeRun(to.array(), written, to.limit(), to.limit(), 0, out);
    }
    return out.size() <= maxBytes ? out.toBytes() : null;
  }

  /** A window that covers the first byte which differs tells its record from all others. */
  private @Nullable Match furthestNear(int at, int written) {
    Match best = null;
    int last = Math.min(at + WINDOW_BYTES, to.limit() - WINDOW_BYTES);
    for (int probe = Math.max(0, at - WINDOW_BYTES + 1); probe <= last; probe++) {
      int shift = index[slot(to, probe)] - probe;
      int start = Math.max(probe, at);
      if (start + shift < from.limit() && (best == null || shift != best.shift)) {
        int end = endOfMatch(start, shift);
        if (end - start >= LEAST_MATCH_BYTES && (best == null || end > best.end)) {
          best = new Match(startOfMatch(start, shift, written), end, shift);
        }
      }
    }
    return best;
  }

  private int endOfMatch(int start, int shift) {
    int same =
        Arrays.mismatch(to.array(), start, to.limit(), from.array(), start + shift, from.limit());
    return same < 0 ? to.limit() : start + same;
  }

  private int startOfMatch(int within, int shift, int written) {
    int start = within;
    while (start > Math.max(written, -shift) && to.get(start - 1) == from.get(start + shift - 1)) {
      start--;
    }
    return start;
  }

  private int slot(ByteBuffer bytes, int at) {
    long hash = 0;
    for (int i = 0; i < WINDOW_BYTES; i += Long.BYTES) {
      hash = HashCommon.mix(hash + bytes.getLong(at + i));
    }
    return (int) hash & (index.length - 1);
  }
}
