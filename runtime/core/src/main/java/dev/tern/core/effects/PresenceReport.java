package dev.tern.core.effects;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/**
 * Tells an actor that a {@link dev.tern.api.Presence} query of it is being watched with these
 * arguments. It travels as a {@link LetterBatch} does, and may be repeated at will.
 *
 * @param silentMs how long ago a watcher last showed life
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record PresenceReport(int query, byte[] arguments, long silentMs) {
  /** A delivery starts with the length of its sender's id, which is at least 4. */
  private static final byte TAG = 2;

  public byte[] toBytes() {
    return new Output()
        .writeByte(TAG)
        .writeInt(query)
        .writeBytes(arguments)
        .writeVarLong(silentMs)
        .toBytes();
  }

  static boolean isOne(byte[] arguments) {
    return arguments.length > 0 && arguments[0] == TAG;
  }

  static PresenceReport of(byte[] arguments) {
    Input in = new Input(arguments, 1, arguments.length - 1);
    return new PresenceReport(in.readInt(), in.readBytes(), in.readVarInt());
  }
}
