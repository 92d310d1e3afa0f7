package dev.tern.api.spi.codec;

import java.nio.ByteBuffer;
import java.util.function.Supplier;

/**
 * Strings with half of a surrogate pair, which UTF-8 cannot hold. Only bytes that never leave their
 * process may have them, as a mark and then the string's chars.
 */
public final class HalfCharacters {
  /** No UTF-8 has this byte. */
  static final byte MARK = (byte) 0xFF;

  private static final ScopedValue<Boolean> KEPT = ScopedValue.newInstance();

  private HalfCharacters() {}

  /** Runs codecs, which write and read such strings exactly if {@code kept}. */
  public static <T> T keptIf(boolean kept, Supplier<T> coding) {
    return kept ? ScopedValue.where(KEPT, true).call(coding::get) : coding.get();
  }

  static boolean kept() {
    return KEPT.isBound();
  }

  static byte[] encode(String text) {
    if (!kept()) {
      throw new IllegalArgumentException(
          "a string has half of a character, such as an emoji; cut strings by code points");
    }
    ByteBuffer bytes = ByteBuffer.allocate(1 + Character.BYTES * text.length());
    bytes.put(MARK).asCharBuffer().put(text);
    return bytes.array();
  }

  static String decode(byte[] bytes, int offset, int length) {
    return ByteBuffer.wrap(bytes, offset + 1, length - 1).asCharBuffer().toString();
  }
}
