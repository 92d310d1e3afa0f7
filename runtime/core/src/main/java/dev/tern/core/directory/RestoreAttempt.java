package dev.tern.core.directory;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.List;

/**
 * One run of the command that restores lost regions. Only the latest may install anything, or end
 * the restore.
 *
 * @param era the {@link Location#era} of the actors that it puts back, which no other attempt has.
 *     What one that was cut short left behind is therefore never taken for part of a later one.
 * @param token drawn at random, so that of two that propose the same era only one has begun
 * @param backups the ids of those that it was given
 * @param origin the token of the founding region of the latest cluster whose backups it was given,
 *     or else that of the attempt before it; 0 if there has been none
 */
public record RestoreAttempt(int era, long token, List<Long> backups, long origin) {
  public static final RestoreAttempt NONE = new RestoreAttempt(0, 0, List.of(), 0);

  static RestoreAttempt read(Input in) {
    return new RestoreAttempt(
        in.readVarInt(), in.readLong(), in.readList(Input::readLong), in.readLong());
  }

  void write(Output out) {
    out.writeVarLong(era).writeLong(token).writeList(backups, (id, to) -> to.writeLong(id));
    out.writeLong(origin);
  }
}
