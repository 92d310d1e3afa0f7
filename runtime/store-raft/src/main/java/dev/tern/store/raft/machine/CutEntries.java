package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/**
 * The log entries and questions of cuts. Their first bytes lie beyond those of any {@link
 * GroupRules}, and are on disk.
 */
public final class CutEntries {
  /**
   * The group passes the cut, or renews its view. Answered with a {@link Cuts.Status}, and how many
   * groups were open at the cut.
   */
  static final byte PIN = -1;

  /** Answered likewise. */
  static final byte RELEASE = -2;

  /** The group passes the cut, and then applies the entry that follows the number. */
  static final byte AFTER = -3;

  /** A question. It is answered with true and {@link Cuts.Rows}, or false and the group to ask. */
  static final byte SCAN = -1;

  private static final int HEAD_BYTES = 1 + Long.BYTES;

  private CutEntries() {}

  public static byte[] pin(long cut) {
    return new Output(HEAD_BYTES).writeByte(PIN).writeLong(cut).toBytes();
  }

  public static byte[] release(long cut) {
    return new Output(HEAD_BYTES).writeByte(RELEASE).writeLong(cut).toBytes();
  }

  /** A sealed shard is read only once its target is known not to have taken it. */
  public static byte[] scan(long cut, int shard, byte[] from, boolean evenIfSealed) {
    return new Output()
        .writeByte(SCAN)
        .writeLong(cut)
        .writeVarLong(shard)
        .writeBytes(from)
        .writeBoolean(evenIfSealed)
        .toBytes();
  }

  /** Whether it is a {@link #pin} or a {@link #release}, which need no further check. */
  public static boolean isStep(byte[] entry) {
    return entry.length == HEAD_BYTES && (entry[0] == PIN || entry[0] == RELEASE);
  }

  static byte[] after(long cut, byte[] entry) {
    return new Output(HEAD_BYTES + entry.length)
        .writeByte(AFTER)
        .writeLong(cut)
        .writeRaw(entry)
        .toBytes();
  }

  /** Whether the entry or question at hand is one of these. Nothing is read. */
  static boolean isNext(Input in) {
    return in.remaining() > 0 && in.array()[in.position()] < 0;
  }

  /** Leaves what the rules are to apply, which may be nothing. */
  static void skip(Input entry) {
    if (isNext(entry)) {
      entry.skip(HEAD_BYTES);
    }
  }
}
