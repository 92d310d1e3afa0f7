package dev.tern.core.data;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/**
 * An actor's row as an operator keeps it, to put it back later.
 *
 * @param cluster that of the {@link Lineage} in which it was read, or 0 if that is not known
 */
public record KeptState(ActorRow row, long cluster) {
  /** Earlier releases wrote only the row. */
  public static KeptState of(byte[] bytes) {
    Input in = new Input(bytes);
    return new KeptState(ActorRow.read(in), in.remaining() > 0 ? in.readLong() : 0);
  }

  public byte[] toBytes() {
    return row.write(new Output()).writeLong(cluster).toBytes();
  }

  /**
   * The row, in the present one's era only if their versions are of one history. Two clusters that
   * were restored from one backup count their eras alike.
   */
  public ActorRow rowBeside(KeptState present) {
    return cluster == present.cluster || cluster == 0 || present.cluster == 0
        ? row
        : new ActorRow(
            row.actor(),
            row.presence(),
            row.version(),
            row.state(),
            present.row.era() + 1,
            row.leases());
  }
}
