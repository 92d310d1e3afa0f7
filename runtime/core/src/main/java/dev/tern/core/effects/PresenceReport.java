package dev.tern.core.effects;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/**
 * Tells an actor that a {@link dev.tern.api.Presence} query of it is being watched with these
 * arguments, or is no longer. It travels as a {@link LetterBatch} does, and may be repeated at
 * will. The result is the id of the actor's region, in which the hold must then be kept alive.
 *
 * @param hold a random number; see {@link PresenceHolds}
 * @param silentMs 0 to take the hold. Otherwise it ends, and its last sign of life was so long ago.
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record PresenceReport(int query, byte[] arguments, long hold, long silentMs) {
  /** A delivery starts with the length of its sender's id, which is at least 4. */
  private static final byte TAG = 2;

  public byte[] toBytes() {
    return new Output()
        .writeByte(TAG)
        .writeInt(query)
        .writeBytes(arguments)
        .writeLong(hold)
        .writeVarLong(silentMs)
        .toBytes();
  }

  static boolean isOne(byte[] arguments) {
    return arguments.length > 0 && arguments[0] == TAG;
  }

  static PresenceReport of(byte[] arguments) {
    Input in = new Input(arguments, 1, arguments.length - 1);
    return new PresenceReport(in.readInt(), in.readBytes(), in.readLong(), in.readVarLong());
  }
}
