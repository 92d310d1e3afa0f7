package dev.tern.core.directory;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/**
 * One run of the command that restores lost regions. Only the latest may install anything, or end
 * the restore.
 *
 * @param era the {@link Location#era} of the actors that it puts back, which no other attempt has.
 *     What one that was cut short left behind is therefore never taken for part of a later one.
 * @param token drawn at random, so that of two that propose the same era only one has begun
 */
public record RestoreAttempt(int era, long token) {
  public static final RestoreAttempt NONE = new RestoreAttempt(0, 0);

  static RestoreAttempt read(Input in) {
    return new RestoreAttempt(in.readVarInt(), in.readLong());
  }

  void write(Output out) {
    out.writeVarLong(era).writeLong(token);
  }
}
