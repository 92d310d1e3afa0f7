package dev.tern.core.cluster;

import dev.tern.core.port.Address;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * One run of a host that remembers how far the shards of its own region have committed, since its
 * memory does not go back with the store.
 */
public record LocalWitness(Address address, long run) {
  /** Every host of a store group writes to each of them, so a large region has only a few. */
  private static final int MOST = 5;

  /**
   * They are taken from each zone in turn, so that most of them outlive the loss of one; and by
   * name, so that after a restart those are asked whose disks hold the marks.
   */
  static List<LocalWitness> among(Assignment assignment) {
    return among(assignment, Comparator.comparing(Member::node));
  }

  /**
   * Those of a later founding group than the first. Each commit is told to them, so each has its
   * own, which change little as nodes come and go.
   */
  static List<LocalWitness> among(Assignment assignment, int group) {
    return among(assignment, Comparator.comparingLong(it -> rank(it.node(), group)));
  }

  private static long rank(String node, int group) {
    return new SplittableRandom((long) node.hashCode() << 32 | group).nextLong();
  }

  private static List<LocalWitness> among(Assignment assignment, Comparator<Member> order) {
    Map<String, Integer> taken = new HashMap<>();
    Map<Member, Integer> turns = new HashMap<>();
    List<Member> hosts = firstHosts(assignment).sorted(order).toList();
    for (Member host : hosts) {
      turns.put(host, taken.merge(host.zone(), 1, Integer::sum));
    }
    return hosts.stream()
        .sorted(Comparator.comparing(turns::get))
        .limit(MOST)
        .map(LocalWitness::of)
        .toList();
  }

  /** All who could be one. */
  static List<LocalWitness> ofEveryNode(Assignment assignment) {
    return firstHosts(assignment).map(LocalWitness::of).toList();
  }

  /** The same, each with the name of its node. */
  static Map<LocalWitness, String> names(Assignment assignment) {
    Map<LocalWitness, String> names = new LinkedHashMap<>();
    firstHosts(assignment).forEach(it -> names.put(of(it), it.node()));
    return names;
  }

  private static Stream<Member> firstHosts(Assignment assignment) {
    return assignment.members().stream()
        .filter(it -> it.address().equals(Member.processOf(it.address())));
  }

  private static LocalWitness of(Member host) {
    return new LocalWitness(host.address(), host.run());
  }

  boolean isIn(Assignment assignment) {
    return assignment.members().stream()
        .anyMatch(it -> it.run() == run && it.address().equals(address));
  }
}
