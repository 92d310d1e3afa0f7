package dev.tern.store.raft.standby;

import dev.tern.core.port.Address;
import dev.tern.core.port.Network;
import dev.tern.core.standby.StandbyRequest;
import dev.tern.store.raft.machine.StandbyEntries;
import dev.tern.store.raft.wire.GuestId;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Looks for another leader of a guest's group while the node in use takes nothing. That node may
 * only be behind a slow link, so it is borne for seconds, and all that leaves the region waits
 * meanwhile. But if another node logs an entry, there is no more to wait for.
 */
final class GuestLeaderSearch {
  /** A leader that is lost has no successor sooner. */
  private static final long BEGINS_AFTER_MS = 400;

  /** By then no election is the cause, and the nodes are tried in turn. */
  private static final long ENDS_AFTER_MS = 5000;

  private static final int MOST_NODES = 32;
  private static final long NOT_WAITING = Long.MAX_VALUE;

  private final GuestId guest;
  private final int group;

  /** The one that was named last is last. */
  private final SequencedSet<Address> nodes = new LinkedHashSet<>();

  private final Map<Long, Address> asked = new HashMap<>();
  private long waitingSinceMs = NOT_WAITING;

  GuestLeaderSearch(GuestId guest, int group) {
    this.guest = guest;
    this.group = group;
  }

  /** Takes nodes that may lead the group, or know who does. */
  void learn(List<Address> named) {
    named.forEach(nodes::addLast);
    while (nodes.size() > MOST_NODES) {
      nodes.removeFirst();
    }
  }

  /** Says that a request waits for a leader. */
  void waiting(long nowMs) {
    waitingSinceMs = Math.min(waitingSinceMs, nowMs);
  }

  /** Says that a leader has answered. What was asked before may be of an earlier one. */
  void end() {
    waitingSinceMs = NOT_WAITING;
    asked.clear();
  }

  /** Has each other node try to log an entry that changes nothing, if it is time for that. */
  void askAround(Address inUse, Network network, LongSupplier ids, long nowMs) {
    if (nowMs - BEGINS_AFTER_MS < waitingSinceMs || nowMs - ENDS_AFTER_MS > waitingSinceMs) {
      return;
    }
    for (Address node : nodes) {
      if (!node.equals(inUse)) {
        long id = ids.getAsLong();
        asked.put(id, node);
        network
            .peer(node)
            .send(
                new HolderMessage.ToLog(
                    id, guest, group, out -> StandbyEntries.write(new StandbyRequest.Ask(), out)));
      }
    }
  }

  /** Returns the node that an answer is from, or null if it is to no question of this search. */
  @Nullable Address answered(long id) {
    return asked.remove(id);
  }
}
