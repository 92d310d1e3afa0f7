package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;

/** The number that starts every value but a primitive: its size plus one, or 0 for null. */
public final class Sizes {
  public static final int NULL = -1;

  /** Nested collections could each claim the whole input, so a claim reserves no more than this. */
  private static final int TRUSTED_CAPACITY = 1024;

  private Sizes() {}

  public static void write(int size, Output out) {
    out.writeVarLong(size + 1L);
  }

  /** A count of things that follow and take at least a byte each, or {@link #NULL}. */
  public static int read(Input in) {
    int size = in.readVarInt() - 1;
    if (size > in.remaining()) {
      throw new Malformed("a size of " + size + " exceeds the " + in.remaining() + " bytes left");
    }
    return size;
  }

  /** Passes over the next value if it is null, and returns whether it was. */
  public static boolean skipNull(Input in) {
    int start = in.position();
    boolean isNull = read(new Input(in.array(), start, in.remaining())) == NULL;
    if (isNull) {
      read(in);
    }
    return isNull;
  }

  static int capacityFor(int size) {
    return Math.min(size, TRUSTED_CAPACITY);
  }
}
