package dev.tern.core;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What makes a retry the same call. Ids are compared within one actor only.
 *
 * <p>A <em>numbered</em> id is a client and a sequence number that rises with each call to the
 * actor. Its outcome is kept until the client's floor passes it. A <em>named</em> id is the 128-bit
 * hash of an idempotency key, and its outcome is kept for a fixed time, unless a task {@linkplain
 * #awaited awaits} it.
 */
public record CallId(boolean named, long client, long sequence) {
  /** The id of a query, which needs none. */
  public static final CallId NONE = numbered(0, 0);

  /** The low bits of the sequence of a {@link #drawn} id. They leave it 88 bits of its own. */
  private static final long DRAWN_MARK = 0xD7A3B1C95EL;

  private static final int DRAWN_BITS = 40;

  /** The top bits of the client of an {@link #awaited} id. They leave it 88 bits of its own. */
  private static final long AWAITED_MARK = 0xA3A17ED5C9L;

  /** Those of an awaited id that bears a {@link #day}, which leaves it 72 bits of its own. */
  private static final long DATED_MARK = AWAITED_MARK ^ 1;

  private static final int BITS_BELOW_MARK = 24;

  public static final int DAY_BITS = 16;
  private static final int LAST_DAY = (1 << DAY_BITS) - 1;
  private static final long DAY_MS = 86_400_000;

  /** The first of January 2026. */
  private static final long DAY_0_MS = 1_767_225_600_000L;

  public static CallId numbered(long client, long sequence) {
    return new CallId(false, client, sequence);
  }

  public static CallId named(String idempotencyKey) {
    return digestOf(idempotencyKey.getBytes(StandardCharsets.UTF_8));
  }

  /** The named id that is the hash of these bytes. No choice of them makes it an awaited one. */
  public static CallId digestOf(byte[] content) {
    try {
      Input digest = new Input(MessageDigest.getInstance("SHA-256").digest(content));
      CallId id = new CallId(true, digest.readLong(), digest.readLong());
      return id.awaited() ? id.withClient(id.client ^ Long.MIN_VALUE) : id;
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }

  /** A named id: that of the key, or one that nobody else will use. */
  public static CallId namedOrRandom(@Nullable String idempotencyKey, RandomGenerator random) {
    return idempotencyKey != null
        ? named(idempotencyKey)
        : new CallId(true, random.nextLong(), random.nextLong() << DRAWN_BITS | DRAWN_MARK);
  }

  /** Whether it was drawn for one call, so that only a retry of that call can repeat it. */
  public boolean drawn() {
    return named && (sequence & ((1L << DRAWN_BITS) - 1)) == DRAWN_MARK;
  }

  /** Whether it is of a key that a caller chose, and so may repeat through any region. */
  public boolean chosen() {
    return named && !drawn() && !awaited();
  }

  public CallId withClient(long other) {
    return new CallId(named, other, sequence);
  }

  /**
   * The id of a task's {@code ordinal}th update of one callee, the same each time the task runs.
   */
  public CallId child(ActorId parent, int ordinal) {
    long derived = mix(client + ordinal);
    for (byte b : parent.bytes()) {
      derived = mix(derived + b);
    }
    // Each run of the task makes this id again, so it is not drawn.
    return new CallId(named, derived, drawn() ? ~sequence : sequence);
  }

  /** The day that a wall clock shows, or 0 if an id cannot bear it. */
  public static int dayAt(long wallMs) {
    long day = (wallMs - DAY_0_MS) / DAY_MS;
    return day > 0 && day <= LAST_DAY ? (int) day : 0;
  }

  /**
   * A named id made from this one, whose outcome is kept until its task releases it.
   *
   * @param day that on which the task began, or 0
   */
  public CallId asAwaited(int day) {
    CallId hash = digestOf(new Output().writeLong(client).writeLong(sequence).toBytes());
    long below = hash.client >>> (Long.SIZE - BITS_BELOW_MARK);
    long marked =
        day == 0
            ? AWAITED_MARK << BITS_BELOW_MARK | below
            : DATED_MARK << BITS_BELOW_MARK | (below & ~LAST_DAY) | day;
    return new CallId(true, marked, hash.sequence);
  }

  public boolean awaited() {
    return (named && client >>> BITS_BELOW_MARK == AWAITED_MARK) || day() > 0;
  }

  /** For an awaited id, the day on which its task began, if it bears one. Otherwise 0. */
  public int day() {
    return named && client >>> BITS_BELOW_MARK == DATED_MARK ? (int) (client & LAST_DAY) : 0;
  }

  public static CallId read(Input in) {
    return new CallId(in.readBoolean(), in.readLong(), in.readVarLong());
  }

  public void write(Output out) {
    out.writeBoolean(named).writeLong(client).writeVarLong(sequence);
  }

  /** The SplitMix64 step. */
  static long mix(long value) {
    long z = value + 0x9E3779B97F4A7C15L;
    z = (z ^ (z >>> 30)) * 0xBF58476D1CE4E5B9L;
    z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
    return z ^ (z >>> 31);
  }
}
