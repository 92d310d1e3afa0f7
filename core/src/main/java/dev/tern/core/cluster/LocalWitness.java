package dev.tern.core.cluster;

import dev.tern.core.port.Address;
import java.util.Comparator;
import java.util.List;

/**
 * One run of a host that remembers how far the shards of its own region have committed, since its
 * memory does not go back with the store.
 */
public record LocalWitness(Address address, long run) {
  /** Every host writes to each of them, so a large region has only a few. */
  private static final int MOST = 5;

  /** The first host of each process. Runs are random, so those chosen are spread over the zones. */
  static List<LocalWitness> among(Assignment assignment) {
    return assignment.members().stream()
        .filter(it -> it.address().equals(Member.processOf(it.address())))
        .sorted(Comparator.comparingLong(Member::run))
        .limit(MOST)
        .map(it -> new LocalWitness(it.address(), it.run()))
        .toList();
  }

  boolean isIn(Assignment assignment) {
    return assignment.members().stream()
        .anyMatch(it -> it.run() == run && it.address().equals(address));
  }
}
