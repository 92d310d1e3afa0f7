package dev.tern.core.call;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Packs a value by its likeness to the one before. Results of one method have the same field tags
 * in the same places, and numbers that differ in a byte or two. So each word of their beginnings is
 * written as one byte that says which of its bytes are new, and those bytes.
 */
final class ResultDeltaCodec {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Further in, values are seldom in step, and the masks would only add an eighth. */
  private static final int COMPARED_BYTES = 96;

  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

  private ResultDeltaCodec() {}

  static void write(byte[] value, byte[] previous, Output out) {
    int compared = comparedBytes(value.length, previous);
    int at = out.writeVarLong(value.length).extend(compared + compared / Long.BYTES);
    byte[] packed = out.array();
    for (int i = 0; i < compared; i += Long.BYTES) {
      long word = (long) WORD.get(value, i);
      long difference = word ^ (long) WORD.get(previous, i);
      // The high bit of each byte that is not zero.
      long changed = (((difference & ~HIGH_BITS) + ~HIGH_BITS) | difference) & HIGH_BITS;
      packed[at] = (byte) Long.compress(changed, HIGH_BITS);
      WORD.set(packed, at + 1, Long.compress(word, (changed >>> 7) * 0xFF));
      at += 1 + Long.bitCount(changed);
    }
    out.truncate(at).writeRaw(value, compared, value.length - compared);
  }

  static byte[] read(byte[] previous, Input in) {
    int length = in.readVarInt();
    int compared = comparedBytes(length, previous);
    if (length - compared > in.remaining()) {
      throw new Malformed("a packed value ends early");
    }
    byte[] value = new byte[length];
    System.arraycopy(previous, 0, value, 0, compared);
    for (int i = 0; i < compared; i += Long.BYTES) {
      int changed = in.readByte();
      for (int at = in.skip(Integer.bitCount(changed)); changed != 0; changed &= changed - 1) {
        value[i + Integer.numberOfTrailingZeros(changed)] = in.array()[at++];
      }
    }
    System.arraycopy(in.array(), in.skip(length - compared), value, compared, length - compared);
    return value;
  }

  private static int comparedBytes(int length, byte[] previous) {
    return Math.min(Math.min(length, previous.length), COMPARED_BYTES) & -Long.BYTES;
  }
}
