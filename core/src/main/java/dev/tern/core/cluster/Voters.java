package dev.tern.core.cluster;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The nodes of the last assignment that half of its predecessor's nodes are known to have had. Most
 * of them can serve copies without the store, and so without hearing of any later assignment. To
 * take their shards needs only the store, so it must be made sure that they are not doing that.
 *
 * @param nodes one host of each
 */
record Voters(List<Member> nodes) {
  static final Voters NONE = new Voters(List.of());

  /**
   * Those of the present assignment, once half of these have it. A node that drains is left out,
   * for it will not be heard of again.
   */
  Voters next(Assignment present, Roll roll) {
    if (!halfAmong(roll, entry -> entry.assignment >= present.number())) {
      return this;
    }
    Set<String> seen = new HashSet<>();
    return new Voters(
        present.members().stream()
            .filter(host -> !(roll.find(host) instanceof Roll.Entry entry && entry.draining))
            .filter(host -> seen.add(host.node()))
            .toList());
  }

  /** The names of those that have not been heard, if they are over half. */
  List<String> unheardMajority(Roll roll) {
    return halfAmong(roll, _ -> true)
        ? List.of()
        : nodes.stream().filter(it -> !isAmong(it, roll, _ -> true)).map(Member::node).toList();
  }

  private boolean halfAmong(Roll roll, Predicate<Roll.Entry> counts) {
    return 2 * nodes.stream().filter(it -> isAmong(it, roll, counts)).count() >= nodes.size();
  }

  /** A node that has another's address or name has replaced it. */
  private static boolean isAmong(Member voter, Roll roll, Predicate<Roll.Entry> counts) {
    return roll.entries().stream()
        .filter(
            entry ->
                entry.member.node().equals(voter.node())
                    || Member.sameProcess(entry.address(), voter.address()))
        .anyMatch(entry -> roll.heardLately(entry) && counts.test(entry));
  }

  static Voters read(Input in) {
    return new Voters(in.readList(Member::read));
  }

  void write(Output out) {
    out.writeList(nodes, Member::write);
  }
}
