package dev.tern.core.cluster;

import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import dev.tern.core.store.Store;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The next assignment while it is being drafted. Besides its owner each shard has a home, which a
 * failover or drain leaves alone. A host that comes back is given the very shards it had, so runs
 * that a failure broke up join again.
 */
final class AssignmentDraft {
  private final CoordinatorRecord last;

  /** Only what has been set. A draft is begun ten times a second, and seldom changes anything. */
  private final Map<Integer, @Nullable Address> owners = new HashMap<>();

  private final Map<Integer, Address> homes = new HashMap<>();

  AssignmentDraft(CoordinatorRecord last) {
    this.last = last;
  }

  @Nullable Address owner(int shard) {
    return owners.containsKey(shard) ? owners.get(shard) : last.assignment().ownerAddress(shard);
  }

  @Nullable Member lastOwner(int shard) {
    return last.assignment().owner(shard);
  }

  @Nullable Address home(int shard) {
    int position = last.homes().get(shard);
    return homes.getOrDefault(
        shard, position == ShardMap.NONE ? null : last.homeHosts().get(position));
  }

  void setOwner(int shard, @Nullable Address owner) {
    owners.put(shard, owner);
  }

  void setHome(int shard, Address home) {
    if (!home.equals(home(shard))) {
      homes.put(shard, home);
    }
  }

  /** Whether any shard has a new owner or a new home. */
  boolean changed() {
    return !homes.isEmpty() || owners.keySet().stream().anyMatch(this::moved);
  }

  boolean moved(int shard) {
    return !Objects.equals(owner(shard), last.assignment().ownerAddress(shard));
  }

  /** Whether the last assignment gave every shard to one of these. */
  boolean wasOwnedBy(Set<Address> hosts) {
    Assignment before = last.assignment();
    return before.owners().runStarts().allMatch(it -> hosts.contains(before.ownerAddress(it)));
  }

  /** Each shard's owner, as a position among the hosts. */
  int[] ownersAmong(List<Address> hosts) {
    List<Address> before = last.assignment().members().stream().map(Member::address).toList();
    return among(hosts, last.assignment().owners(), before, owners);
  }

  /** Each shard's home, as a position among the hosts. */
  int[] homesAmong(List<Address> hosts) {
    return among(hosts, last.homes(), last.homeHosts(), homes);
  }

  private static int[] among(
      List<Address> hosts,
      ShardMap before,
      List<Address> hostsBefore,
      Map<Integer, ? extends @Nullable Address> changes) {
    ToIntFunction<@Nullable Address> position = positionAmong(hosts);
    int[] positions = before.renumbered(at -> position.applyAsInt(hostsBefore.get(at)));
    changes.forEach((shard, host) -> positions[shard] = position.applyAsInt(host));
    return positions;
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
    List<Address> homeHosts =
        IntStream.range(0, Limits.SHARDS)
            .mapToObj(this::home)
            .filter(Objects::nonNull)
            .distinct()
            .toList();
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

  private static ShardMap positions(
      List<Address> hosts, IntFunction<@Nullable Address> hostOfShard) {
    ToIntFunction<@Nullable Address> position = positionAmong(hosts);
    return ShardMap.of(shard -> position.applyAsInt(hostOfShard.apply(shard)));
  }

  private static ToIntFunction<@Nullable Address> positionAmong(List<Address> hosts) {
    Map<Address, Integer> positions = new HashMap<>();
    for (int i = 0; i < hosts.size(); i++) {
      positions.put(hosts.get(i), i);
    }
    return host -> positions.getOrDefault(host, ShardMap.NONE);
  }
}
