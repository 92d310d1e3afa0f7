package dev.tern.core.shard;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/**
 * The time after an accepted loss in which a call may still be repeated that the shard has
 * forgotten. Only a store of disk format 5 or older can have accepted one.
 *
 * @param losses how many its group had accepted when this began
 * @param untilS on the shard's clock
 */
record LossWindow(long losses, long untilS) {
  static final LossWindow NONE = new LossWindow(0, 0);

  /** The window in an epoch that follows so many losses. */
  LossWindow after(long accepted, long nowS) {
    return accepted > losses ? new LossWindow(accepted, nowS + RestoreWindow.LENGTH_S) : this;
  }

  boolean covers(long nowS) {
    return nowS < untilS;
  }

  /** Whether the window opened at this time on the shard's clock, or later. */
  boolean follows(long timeS) {
    return losses > 0 && timeS <= untilS - RestoreWindow.LENGTH_S;
  }

  static LossWindow read(Input in) {
    return new LossWindow(in.readVarLong(), in.readVarLong());
  }

  byte[] toBytes() {
    return new Output().writeVarLong(losses).writeVarLong(untilS).toBytes();
  }
}
