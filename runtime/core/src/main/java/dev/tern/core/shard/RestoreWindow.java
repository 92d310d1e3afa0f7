package dev.tern.core.shard;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/**
 * The time after a restore in which a call may still be repeated that the restored actors have
 * forgotten.
 *
 * @param fromEra the actors of this era and of later ones may have been restored lately
 * @param untilS on the shard's clock
 */
record RestoreWindow(int fromEra, long untilS) {
  /** For as long as a repeat is promised to be the same call. */
  static final long LENGTH_S = 15 * 60;

  /** A new shard took no part in any restore, and cannot tell how long ago the last one was. */
  static final RestoreWindow UNKNOWN = new RestoreWindow(1, LENGTH_S);

  /** The window once another restore has begun, which takes actors to this era or a later one. */
  RestoreWindow reopened(int era, long nowS) {
    return new RestoreWindow(nowS <= untilS ? Math.min(fromEra, era) : era, nowS + LENGTH_S);
  }

  boolean covers(int era, long nowS) {
    return era >= fromEra && nowS <= untilS;
  }

  static RestoreWindow read(Input in) {
    return new RestoreWindow(in.readVarInt(), in.readVarLong());
  }

  byte[] toBytes() {
    return new Output().writeVarLong(fromEra).writeVarLong(untilS).toBytes();
  }
}
