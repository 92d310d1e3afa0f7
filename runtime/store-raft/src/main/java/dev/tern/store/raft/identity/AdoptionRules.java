package dev.tern.store.raft.identity;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.guard.RejoinGuard;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Weighs what a node's neighbours say of themselves: which store a blank disk is to join, and
 * whether a disk that has a store is out of place. journal/identity.md has the argument.
 *
 * @param neighbours the recent answers of the other nodes that were asked as this region's
 */
record AdoptionRules(Address self, NodeIdentity own, Map<Address, NodeIdentity> neighbours) {
  /**
   * The store for this blank disk. One neighbour's word is not enough, unless it has passed the
   * guard: its disk may be from another cluster, or from before the region left and joined again.
   */
  Optional<StoreIdentity> storeToAdopt() {
    List<StoreIdentity> heard = stores().toList();
    FoundingDisk disk = new FoundingDisk(self, own.disk().id());
    return only(heard.stream().filter(store -> store.names(disk)))
        .or(() -> only(heard.stream().filter(this::serves)))
        .or(() -> only(heard.stream().filter(this::holdsFirstGroup)));
  }

  /** Why there is no {@link #storeToAdopt}, and what an operator can do. */
  String whyBlank() {
    List<StoreIdentity> heard = stores().toList();
    if (heard.isEmpty()) {
      return "this node's disk is empty, and no node that answers has the region's store: start the others, or, if the region is new, found it with 'tern init'";
    }
    if (heard.size() > 1) {
      return "this node's disk is empty, and its neighbours belong to different stores: "
          + heard.stream().map(store -> holdersOf(store) + " to " + store).toList()
          + "; stop those that are out of place";
    }
    return "this node's disk is empty, and only %s of the members %s can show the region's store: start the others on their own disks, or, if those are lost, %s"
        .formatted(
            holdersOf(heard.getFirst()), membersOf(heard.getFirst()), RejoinGuard.RESTORE_ADVICE);
  }

  /** The store that has taken the place of this disk's own, if the neighbours leave no doubt. */
  Optional<StoreIdentity> successor() {
    StoreIdentity mine = own.store();
    if (mine == null || own.replicas().serving()) {
      return Optional.empty();
    }
    return stores()
        .filter(other -> !other.equals(mine) && other.fixed().region().equals(self.region()))
        // The members as this node knows them may be out of date, so they are not enough.
        .filter(other -> holders(other).count() > holders(mine).count() || serves(other))
        .filter(
            other ->
                (serves(other) && keepers(other) > keepers(mine))
                    || isOnMost(own.replicas().members(), other)
                    || (keepers(other) > keepers(mine) && waitsForThisNode(other)))
        .findFirst();
  }

  /** Whether most of the store's group 0 is there and counts on this node, so may never serve. */
  private boolean waitsForThisNode(StoreIdentity store) {
    return holders(store)
        .map(node -> node.replicas().members())
        .anyMatch(members -> members.contains(self) && isOnMost(members, store));
  }

  private boolean isOnMost(List<Address> members, StoreIdentity store) {
    return countIn(members, store) * 2 > members.size();
  }

  /**
   * A store of several nodes that serves and counts this node as a member, though this disk is of a
   * store of one. That one passes its own guard, so its serving proves nothing.
   */
  Optional<StoreIdentity> claimant() {
    if (!own.replicas().members().equals(List.of(self))) {
      return Optional.empty();
    }
    return neighbours.values().stream()
        .filter(node -> node.replicas().serving() && node.replicas().members().contains(self))
        .map(NodeIdentity::store)
        .filter(Objects::nonNull)
        .filter(other -> !other.equals(own.store()))
        .findFirst();
  }

  /** Whether the store has passed the guard on this node or on a neighbour. */
  boolean serves(StoreIdentity store) {
    return holders(store).anyMatch(node -> node.replicas().serving());
  }

  /** The members of group 0 that answer with a blank disk. */
  List<Address> blankMembers() {
    return own.replicas().members().stream()
        .filter(member -> neighbours.get(member) instanceof NodeIdentity it && it.store() == null)
        .toList();
  }

  /** The neighbours that answer as members of the store. */
  List<Address> holdersOf(StoreIdentity store) {
    return neighbours.keySet().stream()
        .filter(node -> store.equals(neighbours.get(node).store()))
        .toList();
  }

  /** Whether the store is on enough of group 0's members to meet every majority of them. */
  private boolean holdsFirstGroup(StoreIdentity store) {
    return holders(store)
        .map(node -> node.replicas().members())
        .anyMatch(members -> members.size() > 1 && countIn(members, store) * 2 >= members.size());
  }

  private long countIn(List<Address> members, StoreIdentity store) {
    return holdersOf(store).stream().filter(members::contains).count();
  }

  private long keepers(StoreIdentity store) {
    return holders(store).filter(node -> !node.replicas().groups().isEmpty()).count();
  }

  private List<Address> membersOf(StoreIdentity store) {
    return holders(store).flatMap(node -> node.replicas().members().stream()).distinct().toList();
  }

  private Stream<NodeIdentity> holders(StoreIdentity store) {
    return everyone().filter(node -> store.equals(node.store()));
  }

  private Stream<StoreIdentity> stores() {
    return everyone().map(NodeIdentity::store).filter(Objects::nonNull).distinct();
  }

  private Stream<NodeIdentity> everyone() {
    return Stream.concat(Stream.of(own), neighbours.values().stream());
  }

  private static Optional<StoreIdentity> only(Stream<StoreIdentity> stores) {
    List<StoreIdentity> all = stores.toList();
    return all.size() == 1 ? Optional.of(all.getFirst()) : Optional.empty();
  }
}
