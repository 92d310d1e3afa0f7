package dev.tern.recovery;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;

/** The SHA-256 of a backup's files. One that no other vouches for begins with that of the rest. */
final class Checksums {
  private static final int DIGEST_CHARS = 64;

  private Checksums() {}

  static String digest(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }

  static byte[] seal(byte[] body) {
    return new Output()
        .writeRaw(digest(body).getBytes(StandardCharsets.US_ASCII))
        .writeRaw(body)
        .toBytes();
  }

  /** The body, or empty if the file is damaged. */
  static Optional<Input> unseal(byte[] file) {
    int split = Math.min(DIGEST_CHARS, file.length);
    byte[] body = Arrays.copyOfRange(file, split, file.length);
    return digest(body).equals(new String(file, 0, split, StandardCharsets.US_ASCII))
        ? Optional.of(new Input(body))
        : Optional.empty();
  }
}
