package dev.tern.store.raft.standby;

import dev.tern.core.port.Address;
import dev.tern.core.store.DiskRoom;
import dev.tern.store.raft.wire.GuestId;
import dev.tern.store.raft.wire.ReplicaReply;
import java.util.List;

/** Takes what is shipped to this node. It is called on the standby loop. */
public interface GuestDesk {
  /** Takes an answer, on any thread. */
  interface Answer {
    /** With {@code ELSEWHERE}, the others are the group's leader, or else the nodes to ask. */
    void give(ReplicaReply reply, List<Address> others, DiskRoom room);
  }

  /** Has a group of a guest store log an entry, if this node leads it. */
  void log(GuestId guest, int group, long id, byte[] entry, Answer answer);

  /** Why this node could not run the actors of a region that is promoted here, or nothing. */
  String objectionToHosting();
}
