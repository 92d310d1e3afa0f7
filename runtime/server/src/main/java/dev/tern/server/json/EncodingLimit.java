package dev.tern.server.json;

import dev.tern.api.Invalid;
import dev.tern.api.spi.Answer.Flaw;
import dev.tern.api.spi.Output;

/**
 * Stops the encoding of a call's JSON as soon as it is too large, or out of proportion to its text.
 * As a {@code BigInteger}, the six characters of 1e9999 take 4 KiB.
 */
final class EncodingLimit {
  /** Room for the largest double, which JavaScript writes with an exponent. */
  private static final int FREE_GROWTH_BYTES = 136;

  private static final int MOST_GROWTH_BYTES = 64 << 10;

  private final int mostBytes;
  private int growthBytes;

  EncodingLimit(int mostBytes) {
    this.mostBytes = mostBytes;
  }

  void check(Output out) {
    if (out.size() > mostBytes) {
      throw new Invalid(
          Flaw.TOO_LARGE,
          "the arguments have over " + mostBytes + " bytes once encoded; send less");
    }
  }

  /** Counts a scalar, by its length as text and as it was encoded. */
  void countScalar(int chars, int bytes) {
    growthBytes += Math.max(0, bytes - 3 * chars - FREE_GROWTH_BYTES);
    if (growthBytes > MOST_GROWTH_BYTES) {
      throw new Invalid(
          Flaw.TOO_LARGE,
          "the arguments have too many whole numbers with large exponents; write out their digits");
    }
  }
}
