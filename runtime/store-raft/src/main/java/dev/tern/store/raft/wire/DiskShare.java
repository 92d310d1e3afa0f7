package dev.tern.store.raft.wire;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.store.DiskRoom;

/**
 * What else a guest store's node has on its disk.
 *
 * @param replicas of the stores that choose their nodes before this one. If each store counted all
 *     the others, two would move onto an empty node together, and then both away again.
 */
public record DiskShare(int replicas, DiskRoom room) {
  /** Of a region's own store. */
  public static final DiskShare ALONE = new DiskShare(0, DiskRoom.AMPLE);

  static DiskShare read(Input in) {
    return new DiskShare(in.readVarInt(), in.readEnum(DiskRoom.values()));
  }

  Output write(Output out) {
    return out.writeVarLong(replicas).writeByte(room.ordinal());
  }
}
