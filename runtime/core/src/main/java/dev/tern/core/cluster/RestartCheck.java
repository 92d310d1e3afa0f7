package dev.tern.core.cluster;

import dev.tern.core.port.Address;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * How a host that has lost touch learns that no node has restarted meanwhile, so that no mark is
 * lost. Most would not do: a single node can go on alone, and hand an actor over.
 */
final class RestartCheck {
  private final LocalWitness self;

  /** The shards that were vouched for before. */
  private final BitSet atStake = new BitSet();

  private final Set<LocalWitness> expected = new LinkedHashSet<>();
  private final Set<LocalWitness> unheard = new LinkedHashSet<>();

  /** Tells an answer from what was sent earlier, and has waited in a buffer. */
  private long question;

  RestartCheck(LocalWitness self) {
    this.self = self;
    this.question = self.run() | 1;
  }

  /** If one is under way, all must answer again. */
  void begin(BitSet vouched, List<LocalWitness> nodes) {
    atStake.or(vouched);
    if (!atStake.isEmpty()) {
      question += 2;
      expected.addAll(nodes);
      unheard.addAll(expected);
      unheard.remove(self);
    }
  }

  /** 0 if none is under way. */
  long question() {
    return atStake.isEmpty() ? 0 : question;
  }

  List<Address> unheard(int most) {
    return unheard.stream().limit(most).map(LocalWitness::address).toList();
  }

  void answered(LocalWitness host) {
    unheard.remove(host);
  }

  /** The shards that are vouched for again: none until all have answered, and are members. */
  BitSet regained(Assignment assignment) {
    return unheard.isEmpty() && expected.stream().allMatch(it -> it.isIn(assignment))
        ? (BitSet) atStake.clone()
        : new BitSet();
  }

  /** Says that a shard is vouched for. With the last one, the roll call ends. */
  void settle(int shard) {
    atStake.clear(shard);
    if (atStake.isEmpty()) {
      expected.clear();
      unheard.clear();
    }
  }
}
