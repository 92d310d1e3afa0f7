package dev.tern.core;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * An update's idempotency key that spells a numbered {@link CallId}, as {@code
 * tern#REGION.STREAM.NUMBER.FLOOR}. Whoever numbers its updates so can repeat one through any node,
 * and costs an actor one record for them all. If {@code .POOL.SECOND} follows, a gateway may
 * {@linkplain Pooling pool} it, and it costs none.
 *
 * @param region the only one in which a multi-instance actor knows the number
 * @param floor every lower number of the stream has ended, at this actor
 */
public record NumberedKey(
    int region, long stream, long number, long floor, Pooling.@Nullable Page page) {
  private static final String PREFIX = "tern#";
  private static final int STREAM_DIGITS = 16;
  private static final long MOST_NUMBER = 1L << 53;

  /** Far beyond any number that a Java client or a gateway gives by itself. */
  private static final long FIRST_SEQUENCE = 1L << 48;

  /** UTF-8 never has this byte, and a subject's ids begin with another. */
  private static final int IN_NO_OTHER_NAME = 0xFE;

  public NumberedKey(int region, long stream, long number, long floor) {
    this(region, stream, number, floor, null);
  }

  /** Null unless the request is an update with such a key. Any other key is just a name. */
  public static @Nullable NumberedKey of(Request request) {
    return request.idempotencyKey() instanceof String key
            && key.startsWith(PREFIX)
            && request.method().kind() == ActorMethod.Kind.UPDATE
        ? parse(key)
        : null;
  }

  private static @Nullable NumberedKey parse(String key) {
    int streamAt = key.indexOf('.') + 1;
    int numberAt = streamAt + STREAM_DIGITS + 1;
    int floorAt = key.indexOf('.', numberAt) + 1;
    if (floorAt <= numberAt || key.charAt(numberAt - 1) != '.') {
      return null;
    }
    int poolAt = key.indexOf('.', floorAt) + 1;
    try {
      NumberedKey it =
          new NumberedKey(
              Integer.parseInt(key, PREFIX.length(), streamAt - 1, 10),
              HexFormat.fromHexDigitsToLong(key, streamAt, numberAt - 1),
              Long.parseLong(key, numberAt, floorAt - 1, 10),
              Long.parseLong(key, floorAt, poolAt == 0 ? key.length() : poolAt - 1, 10),
              poolAt == 0 ? null : parsePage(key, poolAt));
      boolean sound =
          it.region > 0 && it.floor > 0 && it.floor <= it.number && it.number < MOST_NUMBER;
      return sound ? it : null;
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  private static Pooling.Page parsePage(String key, int poolAt) {
    int secondAt = poolAt + STREAM_DIGITS + 1;
    long second =
        key.indexOf('.', poolAt) + 1 == secondAt
            ? Long.parseLong(key, secondAt, key.length(), 10)
            : -1;
    if (second < 0 || second >= Pooling.Page.MOST_SECONDS) {
      throw new IllegalArgumentException("no page");
    }
    return new Pooling.Page(HexFormat.fromHexDigitsToLong(key, poolAt, secondAt - 1), second);
  }

  public CallId id() {
    return CallId.numbered(stream, FIRST_SEQUENCE + number);
  }

  /** The floor that goes with its {@link #id}. */
  public long floorOfId() {
    return FIRST_SEQUENCE + floor;
  }

  /** Whether an id was spelled by a key, so that any caller may repeat it. */
  public static boolean spells(CallId id) {
    return !id.named() && id.sequence() >= FIRST_SEQUENCE;
  }

  /**
   * The named id under which a closed copy journals the update of such a key. The region's heir may
   * never get its verdict, but the sequencer remembers that of a named id.
   */
  public static CallId aliasOf(CallId spelled) {
    Output name = new Output().writeByte(IN_NO_OTHER_NAME);
    spelled.write(name);
    return CallId.digestOf(name.toBytes());
  }

  public NumberedKey inStream(long other) {
    return new NumberedKey(region, other, number, floor, page);
  }

  /** The key as a client sends it. */
  public String text() {
    HexFormat hex = HexFormat.of();
    String text = PREFIX + region + "." + hex.toHexDigits(stream) + "." + number + "." + floor;
    return page == null ? text : text + "." + hex.toHexDigits(page.pool()) + "." + page.second();
  }
}
