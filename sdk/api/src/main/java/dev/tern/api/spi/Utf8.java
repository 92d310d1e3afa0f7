package dev.tern.api.spi;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Between text and bytes with nothing replaced. The JDK's own ways put a {@code ?} or U+FFFD for
 * what they cannot convert, and so make different texts equal.
 */
public final class Utf8 {
  private Utf8() {}

  /** Whether the text has no half of a surrogate pair, as a cut through an emoji leaves. */
  public static boolean canEncode(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        return text.codePoints().noneMatch(it -> Character.getType(it) == Character.SURROGATE);
      }
    }
    return true;
  }

  /** Null if the bytes are not UTF-8. */
  public static @Nullable String decode(byte[] bytes, int offset, int length) {
    String text = new String(bytes, offset, length, StandardCharsets.UTF_8);
    if (text.indexOf('\uFFFD') < 0) {
      return text;
    }
    try {
      return StandardCharsets.UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(bytes, offset, length))
          .toString();
    } catch (CharacterCodingException _) {
      return null;
    }
  }
}
