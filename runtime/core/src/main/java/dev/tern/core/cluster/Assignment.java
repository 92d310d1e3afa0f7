package dev.tern.core.cluster;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which host should own each of a region's shards.
 *
 * @param number rises strictly within a region, across coordinators
 * @param members every live host, those without shards too
 * @param givers for each shard that this assignment moves gracefully, the member letting go of it
 * @param ownedSince for each shard, the first of the unbroken line of assignments that give it to
 *     its owner. A host that missed some learns from this whether the shard left it meanwhile.
 */
record Assignment(
    int region,
    long number,
    List<Member> members,
    ShardMap owners,
    ShardMap givers,
    ShardNumbers ownedSince,
    StaleLeaseHolders rivals) {
  static final Assignment NONE =
      new Assignment(
          0,
          0,
          List.of(),
          ShardMap.EMPTY,
          ShardMap.EMPTY,
          ShardNumbers.ZEROS,
          StaleLeaseHolders.NONE);

  @Nullable Member owner(int shard) {
    return member(owners.get(shard));
  }

  @Nullable Address ownerAddress(int shard) {
    Member owner = owner(shard);
    return owner == null ? null : owner.address();
  }

  @Nullable Member giver(int shard) {
    return member(givers.get(shard));
  }

  private @Nullable Member member(int position) {
    return position == ShardMap.NONE ? null : members.get(position);
  }

  BitSet shardsOnNodeOf(Address host) {
    BitSet shards = new BitSet(Limits.SHARDS);
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      shards.set(shard, ownerAddress(shard) instanceof Address it && Member.sameProcess(it, host));
    }
    return shards;
  }

  List<Member> membersNotIn(Assignment other) {
    Set<Member> theirs = Set.copyOf(other.members);
    return members.stream().filter(member -> !theirs.contains(member)).toList();
  }

  List<Address> processes() {
    return members.stream().map(member -> Member.processOf(member.address())).distinct().toList();
  }

  /** A later incarnation of the region's name counts from 1 again, and still comes after. */
  boolean isAfter(int otherRegion, long otherNumber) {
    return region != otherRegion ? region > otherRegion : number > otherNumber;
  }

  static Assignment read(Input in) {
    return read(in, true);
  }

  /** The first format of a charter had no rivals. */
  static Assignment read(Input in, boolean withRivals) {
    int region = in.readVarInt();
    long number = in.readVarLong();
    List<Member> members = in.readList(Member::read);
    return new Assignment(
        region,
        number,
        members,
        ShardMap.read(in, members.size()),
        ShardMap.read(in, members.size()),
        ShardNumbers.read(in, number),
        withRivals ? StaleLeaseHolders.read(in) : StaleLeaseHolders.NONE);
  }

  void write(Output out) {
    out.writeVarLong(region).writeVarLong(number).writeList(members, Member::write);
    owners.write(out);
    givers.write(out);
    ownedSince.write(out);
    rivals.write(out);
  }
}
