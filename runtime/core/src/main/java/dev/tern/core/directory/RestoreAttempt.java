package dev.tern.core.directory;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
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
 * @param cut it takes back nothing that a process had heard before it heard of this {@link
 *     dev.tern.core.port.CutNumber}. It is {@link #BEFORE_ALL_CUTS} if it may take back anything,
 *     and 0 if it ran under disk format 8.
 */
public record RestoreAttempt(int era, long token, List<Long> backups, long origin, long cut) {
  /** Below the number of any cut. */
  public static final long BEFORE_ALL_CUTS = 1;

  /** Added to a stored era if a cut follows. Disk format 8 had none. */
  private static final long HAS_CUT = 1L << 32;

  public static final RestoreAttempt NONE = new RestoreAttempt(0, 0, List.of(), 0, 0);

  static RestoreAttempt read(Input in) {
    long era = in.readVarLong();
    if (era >>> Integer.SIZE > 1 || (int) era < 0) {
      throw new Malformed("this is no era");
    }
    return new RestoreAttempt(
        (int) era,
        in.readLong(),
        in.readList(Input::readLong),
        in.readLong(),
        era < HAS_CUT ? 0 : in.readLong());
  }

  void write(Output out) {
    out.writeVarLong(era + (cut == 0 ? 0 : HAS_CUT)).writeLong(token);
    out.writeList(backups, (id, to) -> to.writeLong(id)).writeLong(origin);
    if (cut != 0) {
      out.writeLong(cut);
    }
  }
}
