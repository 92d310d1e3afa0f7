package dev.tern.store.raft.node;

import static dev.tern.store.raft.wire.GroupView.DIRECTORY;

import dev.tern.core.port.Address;
import dev.tern.store.raft.identity.IdentityAgent;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.store.raft.wire.PlacementPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Old copies of a group's disks name only its old members, and would serve without the one that
 * came. So a group takes no member but one that the configuration names, which it would then wait
 * for. Where other regions witness the store, that is asked only of a lone replica, and not of the
 * directory's, which waits for the members of group 0 as well.
 */
final class MoveCheck {
  private MoveCheck() {}

  /** Why this node must not carry a plan out, or null if it may. */
  static @Nullable String refusal(
      PlacementPlan plan, Address self, IdentityAgent identity, boolean onlyRegion) {
    List<Address> members = plan.view().members();
    boolean lone = plan.group() != DIRECTORY && members.equals(List.of(self));
    List<Address> unnamed =
        plan.wanted().stream()
            .filter(it -> it.region().equals(self.region()) && !it.equals(self))
            .filter(it -> !members.contains(it) && !identity.isListed(it))
            .toList();
    if (unnamed.isEmpty() || !(lone || onlyRegion)) {
      return null;
    }
    return "%s%s cannot grow or move until this node's store.seeds names %s"
        .formatted(
            GroupView.nameOf(plan.group()), lone ? " has its only replica here, and" : "", unnamed);
  }
}
