package dev.tern.core.link;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.CallId;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Tells a copy that its actor has had the update of a {@linkplain CallId#chosen chosen} key.
 *
 * @param version the first that contains the update
 * @param ageS how long ago it was confirmed
 */
public record ConfirmedKey(long hash, long version, long ageS) {
  /** About what one takes in a message. */
  public static final int BYTES = 13;

  public static long hashOf(CallId id) {
    return HashCommon.mix(id.client()) + id.sequence();
  }

  static ConfirmedKey read(Input in) {
    return new ConfirmedKey(in.readLong(), in.readVarLong(), in.readVarLong());
  }

  void write(Output out) {
    out.writeLong(hash).writeVarLong(version).writeVarLong(ageS);
  }
}
