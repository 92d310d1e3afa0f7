package dev.tern.core.cluster;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;

/**
 * A coordinator, as it describes itself.
 *
 * @param epoch its epoch of the system shard or, until it has fenced, the highest it has heard of
 * @param vacancy whether any host could take the shards of one that drains
 * @param spokenAtMs its uptime when it said this
 * @param problem why the region cannot join, leave or serve, or empty
 */
record CoordinatorInfo(
    Address holder,
    long epoch,
    boolean fenced,
    boolean vacancy,
    int emptiedShards,
    long spokenAtMs,
    String problem) {
  /** No holder has it. */
  static final int NO_TAG = 1 << 14;

  /** A total order, so that of two coordinators that meet exactly one gives way. */
  boolean outranks(CoordinatorInfo other) {
    if (epoch != other.epoch) {
      return epoch > other.epoch;
    }
    // One that is still fencing is about to end the epoch that it names.
    return fenced != other.fenced
        ? !fenced
        : Member.ADDRESS_ORDER.compare(holder, other.holder) < 0;
  }

  /** Tells one holder's clock from another's, in two bytes. */
  static int tagOf(Address holder) {
    return holder.hashCode() & (NO_TAG - 1);
  }

  static CoordinatorInfo read(Input in) {
    return new CoordinatorInfo(
        Address.read(in),
        in.readVarLong(),
        in.readBoolean(),
        in.readBoolean(),
        in.readVarInt(),
        in.readVarLong(),
        in.readString());
  }

  void write(Output out) {
    holder.write(out);
    out.writeVarLong(epoch).writeBoolean(fenced).writeBoolean(vacancy);
    out.writeVarLong(emptiedShards).writeVarLong(spokenAtMs);
    out.writeString(problem);
  }
}
