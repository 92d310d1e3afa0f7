package dev.tern.server.http;

import dev.tern.api.spi.Request;
import dev.tern.core.cluster.DateLeaps;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Dates a call by the time at which its client first used its idempotency key. A call that says
 * nothing of that is dated as it arrives. Nor is a UUIDv7 taken for a date unasked, since a program
 * may make one long before it first calls with it, or by a wrong clock.
 */
final class KeyDates {
  static final String HEADER = "Idempotency-Key-Date";
  static final String FIELD = "keyDate";

  private static final String FROM_KEY = "uuid";
  private static final Pattern MILLISECONDS = Pattern.compile("[1-9][0-9]{12}");
  private static final Pattern UUID_V7 =
      Pattern.compile("(?i)[0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}");

  /** The outcome would have to be kept for so much longer. */
  private static final long MOST_AHEAD_MS = 5 * 60_000;

  private KeyDates() {}

  /** The time that a client gave for a key. */
  static long parse(String given, @Nullable String key) {
    if (key == null) {
      throw BadRequest.malformed(
          "a date needs an idempotency key; give one, or leave the date out");
    }
    if (MILLISECONDS.matcher(given).matches()) {
      return Long.parseLong(given);
    }
    if (!given.equals(FROM_KEY)) {
      throw BadRequest.malformed(
          "a key's date is in milliseconds since 1970, or is \"uuid\" if the key is a UUIDv7");
    }
    if (!UUID_V7.matcher(key).matches()) {
      throw BadRequest.malformed("the key is not a UUIDv7; give its date in milliseconds");
    }
    return Math.max(1, HexFormat.fromHexDigitsToLong(key.substring(0, 8) + key.substring(9, 13)));
  }

  /** Null unless the date lies too far ahead. */
  static @Nullable String objection(long keyDateMs, long nowMs) {
    return keyDateMs - nowMs > MOST_AHEAD_MS
        ? "the key's date is %d s ahead of the region's time; take the time from GET /v1/time"
            .formatted((keyDateMs - nowMs) / 1000)
        : null;
  }

  /**
   * While the key lasts the call is as young as any other, so a repeat whose first attempt never
   * came still runs. After that it grows old, however late it arrives.
   */
  static Request dated(Request request, long keyDateMs, long nowMs) {
    return request.withBornMs(Math.clamp(nowMs, keyDateMs, keyDateMs + DateLeaps.KEY_LASTS_MS));
  }
}
