package dev.tern.core.state;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The difference between two encodings of a state: runs of new bytes, and runs copied from the old.
 *
 * <p>Tails in the store and pushes to copies are deltas rather than updates to replay, so neither a
 * newer version of an actor nor a careless one can make two readers arrive at different states.
 */
public final class Delta {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Coprime with {@link #INDEX_STRIDE}, so a long enough match meets the index at any offset. */
  private static final int PROBE_STRIDE = 7;

  private static final int INDEX_STRIDE = 16;

  /** How many bytes must have gone unmatched before building the index pays. */
  private static final int INDEX_AFTER_BYTES = 256;

  private final byte[] from;
  private final byte[] to;
  private int @Nullable [] index;

  private Delta(byte[] from, byte[] to) {
    this.from = from;
    this.to = to;
  }

  /** A delta that turns {@code from} into {@code to}, or null if it would pass {@code maxBytes}. */
  public static byte @Nullable [] between(byte[] from, byte[] to, int maxBytes) {
    return new Delta(from, to).encode(maxBytes);
  }

  public static byte[] apply(byte[] from, Input delta) {
    int length = delta.readVarInt();
    if (length > Limits.MESSAGE_BYTES) {
      throw new Malformed("a delta yields " + length + " bytes");
    }
    byte[] to = new byte[length];
    int filled = 0;
    while (filled < length) {
      int fresh = delta.readCount();
      int freshAt = delta.skip(fresh);
      int copied = delta.readVarInt();
      int copiedAt = delta.readVarInt();
      if (copied > from.length - copiedAt || copied > length - filled - fresh) {
        throw new Malformed("a delta does not fit its base");
      }
      System.arraycopy(delta.array(), freshAt, to, filled, fresh);
      System.arraycopy(from, copiedAt, to, filled + fresh, copied);
      filled += fresh + copied;
    }
    return to;
  }

  private byte @Nullable [] encode(int maxBytes) {
    Output out = new Output(256).writeVarLong(to.length);
    int written = 0;
    int shift = 0;
    int at = 0;
    while (at + Long.BYTES <= to.length && out.size() + at - written <= maxBytes) {
      int source = find(at, shift, at - written);
      if (source < 0) {
        at += PROBE_STRIDE;
        continue;
      }
      while (at > written && source > 0 && to[at - 1] == from[source - 1]) {
        at--;
        source--;
      }
      int mismatch = Arrays.mismatch(to, at, to.length, from, source, from.length);
      int copied = mismatch < 0 ? to.length - at : mismatch;
      writeRun(to, written, at, at + copied, source, out);
      shift = source - at;
      at += copied;
      written = at;
    }
    if (out.size() + to.length - written > maxBytes) {
      return null;
    }
    if (written < to.length) {
      writeRun(to, written, to.length, to.length, 0, out);
    }
    return out.toBytes();
  }

  /**
   * New bytes from {@code fresh} on, and from {@code copied} on those of the old {@code source}.
   */
  static void writeRun(byte[] to, int fresh, int copied, int end, int source, Output out) {
    out.writeBytes(to, fresh, copied - fresh).writeVarLong(end - copied).writeVarLong(source);
  }

  /**
   * Where the word at {@code at} lies in the old bytes: in step, aligned to the end, or anywhere.
   */
  private int find(int at, int shift, int unmatched) {
    long word = (long) WORD.get(to, at);
    if (holds(at + shift, word)) {
      return at + shift;
    }
    int fromEnd = at + from.length - to.length;
    if (holds(fromEnd, word)) {
      return fromEnd;
    }
    if (index == null && unmatched < INDEX_AFTER_BYTES) {
      return -1;
    }
    int[] positions = index();
    int candidate = positions[slot(word, positions.length)];
    return holds(candidate, word) ? candidate : -1;
  }

  private boolean holds(int position, long word) {
    return position >= 0
        && position + Long.BYTES <= from.length
        && (long) WORD.get(from, position) == word;
  }

  private int[] index() {
    if (index == null) {
      index = new int[Integer.highestOneBit(from.length / INDEX_STRIDE + 1) * 2];
      for (int at = 0; at + Long.BYTES <= from.length; at += INDEX_STRIDE) {
        index[slot((long) WORD.get(from, at), index.length)] = at;
      }
    }
    return index;
  }

  private static int slot(long word, int slots) {
    return (int) ((word * 0x9E3779B97F4A7C15L) >>> 40) & (slots - 1);
  }
}
