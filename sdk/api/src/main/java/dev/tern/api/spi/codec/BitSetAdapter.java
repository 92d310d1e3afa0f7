package dev.tern.api.spi.codec;

import dev.tern.api.Adapter;
import java.util.BitSet;

/** Stores bit {@code n} as bit {@code n % 8} of byte {@code n / 8}. */
public final class BitSetAdapter implements Adapter<BitSet, byte[]> {
  @Override
  public byte[] toStored(BitSet value) {
    if (value.getClass() != BitSet.class) {
      throw Structs.unwritable(value, BitSet.class);
    }
    return value.toByteArray();
  }

  @Override
  public BitSet fromStored(byte[] stored) {
    return BitSet.valueOf(stored);
  }

  @Override
  public boolean behavesAsLoaded() {
    return true;
  }
}
