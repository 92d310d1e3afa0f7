package dev.tern.store.raft.table;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** A quick, seeded hash of a key, for what is kept only in memory. */
final class KeyHash {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private KeyHash() {}

  static long of(long seed, byte[] bytes, int at, int length) {
    long hash = seed + length;
    int i = 0;
    for (; i + Long.BYTES <= length; i += Long.BYTES) {
      hash = mix(hash ^ (long) LONG.get(bytes, at + i));
    }
    long rest = 0;
    for (; i < length; i++) {
      rest = rest << 8 | (bytes[at + i] & 0xFF);
    }
    return mix(mix(hash ^ rest));
  }

  private static long mix(long value) {
    return value * 0x9E3779B97F4A7C15L ^ Math.multiplyHigh(value, 0x9E3779B97F4A7C15L);
  }
}
