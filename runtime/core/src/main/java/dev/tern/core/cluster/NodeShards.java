package dev.tern.core.cluster;

import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import java.util.HashSet;
import java.util.Set;

/**
 * How an assignment divides one node's shards, as one of its loops sees it.
 *
 * @param loops those that the assignment names
 * @param loopsInUse those that own a shard
 */
public record NodeShards(int loops, int loopsInUse, int ofNode, int ofLoop) {
  static NodeShards of(Assignment assignment, Address self) {
    Set<Address> inUse = new HashSet<>();
    int ofNode = 0;
    int ofLoop = 0;
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      if (assignment.ownerAddress(shard) instanceof Address it && Member.sameProcess(it, self)) {
        inUse.add(it);
        ofNode++;
        ofLoop += it.equals(self) ? 1 : 0;
      }
    }
    long loops =
        assignment.members().stream().filter(it -> Member.sameProcess(it.address(), self)).count();
    return new NodeShards((int) loops, inUse.size(), ofNode, ofLoop);
  }
}
