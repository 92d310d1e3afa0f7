package dev.tern.store.raft.group.guard;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A group's members.
 *
 * @param former the members before a change that is under way, else empty; during a change every
 *     decision takes a majority of both lists
 */
public record GroupMembers(List<Address> members, List<Address> former) {
  public static final GroupMembers UNKNOWN = of(List.of());

  public static GroupMembers of(List<Address> members) {
    return new GroupMembers(members, List.of());
  }

  public boolean isKnown() {
    return !members.isEmpty();
  }

  public boolean isChanging() {
    return !former.isEmpty();
  }

  public Set<Address> everyone() {
    Set<Address> everyone = new LinkedHashSet<>(members);
    everyone.addAll(former);
    return everyone;
  }

  public boolean spansRegions() {
    List<Address> some = members.isEmpty() ? former : members;
    return !some.isEmpty() && !isAllIn(some.getFirst().region());
  }

  public boolean isAllIn(String region) {
    return isAllIn(members, region) && isAllIn(former, region);
  }

  private static boolean isAllIn(List<Address> list, String region) {
    for (Address member : list) {
      if (!member.region().equals(region)) {
        return false;
      }
    }
    return true;
  }

  public boolean isOnly(Address member) {
    return everyone().equals(Set.of(member));
  }

  public boolean hasMajority(Predicate<Address> chosen) {
    return isMajority(members, chosen) && (former.isEmpty() || isMajority(former, chosen));
  }

  /** Whether no majority of either list can be formed without one of the chosen. */
  public boolean meetsEveryMajority(Predicate<Address> chosen) {
    return !isMajority(members, chosen.negate()) && !isMajority(former, chosen.negate());
  }

  private static boolean isMajority(List<Address> list, Predicate<Address> chosen) {
    int count = 0;
    for (Address member : list) {
      count += chosen.test(member) ? 1 : 0;
    }
    return count > list.size() / 2;
  }

  public static GroupMembers read(Input in) {
    return new GroupMembers(in.readList(Address::read), in.readList(Address::read));
  }

  public void write(Output out) {
    out.writeList(members, Address::write).writeList(former, Address::write);
  }
}
