package dev.tern.core.cluster;

import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import dev.tern.core.store.Store;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The next assignment while it is being drafted. Besides its owner each shard has a home, which a
 * failover or drain leaves alone. A host that comes back is given the very shards it had, so runs
 * that a failure broke up join again.
 */
final class AssignmentDraft {
  private final CoordinatorRecord last;
  private final @Nullable Address[] owners = new Address[Limits.SHARDS];
  private final @Nullable Address[] homes = new Address[Limits.SHARDS];

  private boolean rehomed;

  AssignmentDraft(CoordinatorRecord last) {
    this.last = last;
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      int home = last.homes().get(shard);
      owners[shard] = last.assignment().ownerAddress(shard);
      homes[shard] = home == ShardMap.NONE ? null : last.homeHosts().get(home);
    }
  }

  @Nullable Address owner(int shard) {
    return owners[shard];
  }

  @Nullable Member lastOwner(int shard) {
    return last.assignment().owner(shard);
  }

  @Nullable Address home(int shard) {
    return homes[shard];
  }

  void setOwner(int shard, @Nullable Address owner) {
    owners[shard] = owner;
  }

  void setHome(int shard, Address home) {
    rehomed |= !home.equals(homes[shard]);
    homes[shard] = home;
  }

  /** Whether any shard has a new owner or a new home. */
  boolean changed() {
    return rehomed || IntStream.range(0, Limits.SHARDS).anyMatch(this::moved);
  }

  boolean moved(int shard) {
    return !Objects.equals(owners[shard], last.assignment().ownerAddress(shard));
  }

  /**
   * The charter that holds this layout as the next assignment.
   *
   * @param letsGo the members that can be trusted to release a shard and say so
   */
  CoordinatorRecord toCharter(
      int region,
      long number,
      List<Member> members,
      List<Member> letsGo,
      StaleLeaseHolders rivals) {
    List<Address> hosts = members.stream().map(Member::address).toList();
    ShardMap givers = positions(hosts, shard -> giver(shard, letsGo));
    ShardMap positions = positions(hosts, this::owner);
    ShardNumbers ownedSince =
        ShardNumbers.of(
            shard -> {
              int at = positions.get(shard);
              return ownedSince(shard, at == ShardMap.NONE ? null : members.get(at), number);
            });
    Assignment next =
        new Assignment(region, number, members, positions, givers, ownedSince, rivals);
    List<Address> homeHosts = Arrays.stream(homes).filter(Objects::nonNull).distinct().toList();
    return new CoordinatorRecord(
        last.token(),
        last.topology(),
        next,
        homeHosts,
        positions(homeHosts, this::home),
        last.voters());
  }

  /** An accepted loss may have taken assignments with it, and any shard may have moved in those. */
  private long ownedSince(int shard, @Nullable Member owner, long number) {
    Assignment before = last.assignment();
    boolean unbroken =
        Objects.equals(owner, before.owner(shard))
            && number / Store.EPOCHS_BETWEEN_LOSSES
                == before.number() / Store.EPOCHS_BETWEEN_LOSSES;
    return unbroken ? before.ownedSince().get(shard) : number;
  }

  private @Nullable Address giver(int shard, List<Member> letsGo) {
    Member giver = last.assignment().owner(shard);
    return giver != null && moved(shard) && letsGo.contains(giver) ? giver.address() : null;
  }

  static ShardMap positions(List<Address> hosts, IntFunction<@Nullable Address> hostOfShard) {
    Map<Address, Integer> positions = new HashMap<>();
    for (int i = 0; i < hosts.size(); i++) {
      positions.put(hosts.get(i), i);
    }
    return ShardMap.of(shard -> positions.getOrDefault(hostOfShard.apply(shard), ShardMap.NONE));
  }
}
