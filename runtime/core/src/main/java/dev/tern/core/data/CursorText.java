package dev.tern.core.data;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import java.util.Base64;
import java.util.Optional;
import java.util.function.Function;
import java.util.zip.CRC32C;

/** A cursor as text. Its {@code scope} names what is read, so that it is of no use for another. */
final class CursorText {
  private CursorText() {}

  static String of(int kind, byte[] scope, byte[] body) {
    // A small first byte keeps the text from starting with a dash, as an option does.
    Output all = new Output().writeByte(kind).writeInt(checksum(scope, body)).writeRaw(body);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(all.toBytes());
  }

  /** Empty unless the text came from {@link #of} with this kind and scope. */
  static <T> Optional<T> parse(String text, int kind, byte[] scope, Function<Input, T> read) {
    try {
      Input all = new Input(Base64.getUrlDecoder().decode(text));
      boolean known = all.readByte() == kind;
      int checksum = all.readInt();
      byte[] body = all.readRaw(all.remaining());
      return known && checksum == checksum(scope, body)
          ? Optional.of(read.apply(new Input(body)))
          : Optional.empty();
    } catch (Malformed | IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private static int checksum(byte[] scope, byte[] body) {
    CRC32C sum = new CRC32C();
    sum.update(scope);
    sum.update(body);
    return (int) sum.getValue();
  }
}
