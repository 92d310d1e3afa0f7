package dev.tern.store.raft.wire;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What some node believes about a group.
 *
 * @param committedIndex an entry of that term which was committed when these were the members, or 0
 *     unless the view is a leader's
 */
public record GroupView(
    int group, long term, @Nullable Address leader, List<Address> members, long committedIndex) {
  /** The directory's number, which no group of a region can have. */
  public static final int DIRECTORY = Limits.SHARDS;

  public GroupView(int group, long term, @Nullable Address leader, List<Address> members) {
    this(group, term, leader, members, 0);
  }

  public static GroupView leaderless(int group, List<Address> members) {
    return new GroupView(group, 0, null, members);
  }

  /** The group's name in folders, logs and metrics. */
  public static String nameOf(int group) {
    return group == DIRECTORY ? "directory" : "shards-" + group;
  }

  /** The members, in the order in which to remove them so that there is one election at most. */
  public List<Address> leaderLast() {
    return members.stream().sorted(Comparator.comparing(member -> member.equals(leader))).toList();
  }

  public boolean isInOneRegion() {
    return members.stream().map(Address::region).distinct().count() == 1;
  }

  public boolean isAllIn(String region) {
    return members.stream().allMatch(it -> it.region().equals(region));
  }

  /** An entry that was committed while the members were in several regions, or 0. */
  public long spreadIndex() {
    return isInOneRegion() ? 0 : committedIndex;
  }

  public static GroupView read(Input in) {
    return new GroupView(
        in.readVarInt(),
        in.readVarLong(),
        readOptional(in),
        in.readList(Address::read),
        in.readVarLong());
  }

  public void write(Output out) {
    writeOptional(leader, out.writeVarLong(group).writeVarLong(term));
    out.writeList(members, Address::write).writeVarLong(committedIndex);
  }

  static @Nullable Address readOptional(Input in) {
    return in.readBoolean() ? Address.read(in) : null;
  }

  static void writeOptional(@Nullable Address address, Output out) {
    out.writeBoolean(address != null);
    if (address != null) {
      address.write(out);
    }
  }
}
