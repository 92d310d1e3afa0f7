package dev.tern.core.cluster;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The nodes of each assignment under which copies may still be served. Most of them can do that
 * without the store, and so without hearing of any later assignment. To take their shards needs
 * only the store, so it must be made sure that they are not doing that.
 *
 * @param assignment the latest that half of the voters before it are known to have had
 * @param groups one host of each of its nodes; then the same for those that have followed it
 */
record LeaseQuorums(long assignment, List<List<Member>> groups) {
  static final LeaseQuorums NONE = new LeaseQuorums(0, List.of());

  /** Whether no lease can be renewed any more under an assignment before this one. */
  boolean know(Assignment present) {
    return assignment == present.number();
  }

  /**
   * Only those of the present assignment, once half of each group have it. A node that drains is
   * left out, for it will not be heard of again.
   */
  LeaseQuorums next(Assignment present, FailureDetector roll) {
    if (know(present)) {
      return new LeaseQuorums(assignment, groups.stream().map(it -> staying(it, roll)).toList());
    }
    Predicate<FailureDetector.Entry> hasIt = entry -> entry.assignment >= present.number();
    return groups.stream().allMatch(it -> halfAmong(it, roll, hasIt))
        ? new LeaseQuorums(present.number(), List.of(staying(present.members(), roll)))
        : this;
  }

  /** Those that an assignment which replaces this one must reckon with. */
  LeaseQuorums after(Assignment last, FailureDetector roll) {
    LeaseQuorums next = next(last, roll);
    if (next.know(last) || !last.rivals().nodes().isEmpty()) {
      return next;
    }
    Stream<List<Member>> added = Stream.of(staying(last.members(), roll));
    return new LeaseQuorums(assignment, Stream.concat(groups.stream(), added).distinct().toList());
  }

  /** The names of those that have not been heard, if they are over half of their group. */
  List<String> unheardMajority(FailureDetector roll) {
    return groups.stream()
        .filter(group -> !halfAmong(group, roll, _ -> true))
        .flatMap(List::stream)
        .filter(it -> !isAmong(it, roll, _ -> true))
        .map(Member::node)
        .distinct()
        .toList();
  }

  private static List<Member> staying(List<Member> hosts, FailureDetector roll) {
    Set<String> seen = new HashSet<>();
    return hosts.stream()
        .filter(host -> !(roll.find(host) instanceof FailureDetector.Entry entry && entry.draining))
        .filter(host -> seen.add(host.node()))
        .toList();
  }

  private static boolean halfAmong(
      List<Member> group, FailureDetector roll, Predicate<FailureDetector.Entry> counts) {
    return 2 * group.stream().filter(it -> isAmong(it, roll, counts)).count() >= group.size();
  }

  /** A node that has another's address or name has replaced it. */
  private static boolean isAmong(
      Member voter, FailureDetector roll, Predicate<FailureDetector.Entry> counts) {
    return roll.entries().stream()
        .filter(
            entry ->
                entry.member.node().equals(voter.node())
                    || Member.sameProcess(entry.address(), voter.address()))
        .anyMatch(entry -> roll.heardLately(entry) && counts.test(entry));
  }

  static LeaseQuorums read(Input in) {
    return new LeaseQuorums(in.readVarLong(), in.readList(it -> it.readList(Member::read)));
  }

  /** The second format of a charter had one group, of no known assignment. */
  static LeaseQuorums readOneGroup(Input in) {
    return new LeaseQuorums(0, List.of(in.readList(Member::read)));
  }

  void write(Output out) {
    out.writeVarLong(assignment)
        .writeList(groups, (group, to) -> to.writeList(group, Member::write));
  }
}
