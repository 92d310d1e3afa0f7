package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.guard.PlannedMembers;
import dev.tern.store.raft.group.guard.ReplicaStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a node's replicas ask of whoever opens them. All is called on the loop. */
public interface ReplicaOwner {
  /** For replicas that are opened by hand, and have no neighbours but their contacts. */
  ReplicaOwner NONE =
      new ReplicaOwner() {
        @Override
        public List<Address> mayHold(String group) {
          return List.of();
        }

        @Override
        public List<Address> mayHaveTaken(String group, LogPosition log) {
          return List.of();
        }

        @Override
        public List<Address> holders(String group) {
          return List.of();
        }

        @Override
        public boolean isUnwitnessed() {
          return false;
        }

        @Override
        public void needed(String group, List<Address> members, LogPosition log) {}

        @Override
        public void ranApart() {}

        @Override
        public @Nullable ReplicaStatus standingWithoutReplica(String group) {
          return null;
        }

        @Override
        public @Nullable PlannedMembers lastPlan(String group) {
          return null;
        }
      };

  /** Other nodes that may hold the group, whatever this node's disk says of its members. */
  List<Address> mayHold(String group);

  /** Other nodes onto which a full group may have moved since the end of a log. */
  List<Address> mayHaveTaken(String group, LogPosition log);

  /** Other nodes that have just said that they have a replica of the group. */
  List<Address> holders(String group);

  /** Whether it is known that no other region could tell if the group went back in time. */
  boolean isUnwitnessed();

  /**
   * A group that has no leader counts this node among its members, and it has no open replica.
   *
   * @param log where the log of the one who says so ends
   */
  void needed(String group, List<Address> members, LogPosition log);

  /** A replica here was of a second directory, and what that granted is unknown to the true one. */
  void ranApart();

  /** What to answer for a group that has no open replica here, if this node knows it elsewhere. */
  @Nullable ReplicaStatus standingWithoutReplica(String group);

  /** Of a group that has no leader, and can be rebuilt from nothing. Of any other, null. */
  @Nullable PlannedMembers lastPlan(String group);
}
