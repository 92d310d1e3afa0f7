package dev.tern.core.standby;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.store.LogVector;

/**
 * A committed entry of a group's log.
 *
 * @param needs what its commit bore, or {@link LogVector#NONE} for any other entry
 * @param bytes which only the store understands
 */
public record ShippedEntry(long position, LogVector needs, byte[] bytes) {
  public static ShippedEntry read(Input in) {
    return new ShippedEntry(in.readVarLong(), LogVector.read(in), in.readBytes());
  }

  public void write(Output out) {
    needs.write(out.writeVarLong(position)).writeBytes(bytes);
  }
}
