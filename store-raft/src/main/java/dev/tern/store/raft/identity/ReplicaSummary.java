package dev.tern.store.raft.identity;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import java.util.List;

/**
 * What a node says of its replicas, to a node that is finding out where it belongs.
 *
 * @param serving whether a replica of one of the region's groups has caught up in this run. It has
 *     then passed the guard, so its store is the one that the other members have now.
 * @param asking whether a replica still waits for the guard
 * @param groups the groups of which it has a replica
 * @param members of group 0, as far as it knows
 */
public record ReplicaSummary(
    boolean serving, boolean asking, List<Integer> groups, List<Address> members) {
  public static final ReplicaSummary NONE = new ReplicaSummary(false, false, List.of(), List.of());

  static ReplicaSummary read(Input in) {
    return new ReplicaSummary(
        in.readBoolean(),
        in.readBoolean(),
        in.readList(Input::readVarInt),
        in.readList(Address::read));
  }

  void write(Output out) {
    out.writeBoolean(serving).writeBoolean(asking);
    out.writeList(groups, (group, to) -> to.writeVarLong(group));
    out.writeList(members, Address::write);
  }
}
