package dev.tern.core.cluster;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Who may still be giving tentative answers for shards that an assignment has taken from them.
 *
 * @param nodes the names of nodes that may do so for any length of time, since they are enough to
 *     grant each other leases. While there are any, no copy in the region answers.
 * @param leaseMs how long the leases of the others may yet last. A shard's new owner waits so long.
 */
record StaleLeaseHolders(List<String> nodes, int leaseMs) {
  static final StaleLeaseHolders NONE = new StaleLeaseHolders(List.of(), 0);

  /** Those of the assignment that follows another with this layout. */
  static StaleLeaseHolders after(
      Assignment last, LeaseQuorums voters, AssignmentDraft layout, FailureDetector roll) {
    // A host that is benched is not asked to let go, and may miss the news.
    boolean unasked =
        IntStream.range(0, Limits.SHARDS)
            .filter(layout::moved)
            .mapToObj(layout::lastOwner)
            .anyMatch(
                it ->
                    it != null
                        && roll.find(it) instanceof FailureDetector.Entry entry
                        && roll.benched(entry));
    long leaseMs =
        last.rivals().nodes().isEmpty()
            ? Math.max(roll.struckLeaseLeftMs(), unasked ? MembershipTimeouts.UNSURE_MS : 0)
            : MembershipTimeouts.LONGEST_LEASE_MS;
    return new StaleLeaseHolders(voters.unheardMajority(roll), (int) leaseMs);
  }

  /** What keeps the region's copies from answering, in words for an operator; or nothing. */
  String problem() {
    return nodes.isEmpty()
        ? ""
        : "most of this region's nodes went out of reach together, and may still be serving its"
            + " multi-instance actors; bring back "
            + String.join(", ", nodes)
            + ", or start new nodes under those names if they are gone";
  }

  static StaleLeaseHolders read(Input in) {
    return new StaleLeaseHolders(in.readList(Input::readString), in.readVarInt());
  }

  void write(Output out) {
    out.writeList(nodes, (node, to) -> to.writeString(node)).writeVarLong(leaseMs);
  }
}
