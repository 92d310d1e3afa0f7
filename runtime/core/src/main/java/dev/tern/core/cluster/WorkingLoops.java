package dev.tern.core.cluster;

import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Tells a region's working loops from its spare ones. A loop works if it is home to a quiet shard,
 * or owns a busy one, and each node has a working loop for quiet shards. A spare gets shards only
 * as an heir, or from {@link LoopPacking}. What it holds is weighed with a working loop of its
 * node, which <em>stands for</em> it. See journal/spare-loops.md.
 */
final class WorkingLoops {
  private final Map<Address, List<Address>> nodes = new LinkedHashMap<>();
  private final Map<Address, Address> standIns = new HashMap<>();
  private final List<Address> working;

  private WorkingLoops(List<Address> hosts, Set<Address> working, Comparator<Address> weight) {
    hosts.forEach(
        it -> nodes.computeIfAbsent(Member.processOf(it), _ -> new ArrayList<>()).add(it));
    this.working = hosts.stream().filter(working::contains).toList();
    for (List<Address> loops : nodes.values()) {
      Address heaviest = loops.stream().filter(working::contains).max(weight).orElseThrow();
      loops.forEach(it -> standIns.put(it, working.contains(it) ? it : heaviest));
    }
  }

  static WorkingLoops of(AssignmentDraft layout, List<Address> hosts, IntPredicate busy) {
    int[] homes = layout.homesAmong(hosts);
    int[] owners = layout.ownersAmong(hosts);
    Map<Address, Integer> quietHomes = new HashMap<>();
    Set<Address> working = new HashSet<>();
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      if (busy.test(shard) && owners[shard] != ShardMap.NONE) {
        working.add(hosts.get(owners[shard]));
      } else if (homes[shard] != ShardMap.NONE) {
        quietHomes.merge(hosts.get(homes[shard]), 1, Integer::sum);
      }
    }
    Set<Address> served = new HashSet<>();
    quietHomes.keySet().forEach(it -> served.add(Member.processOf(it)));
    for (Address host : hosts.stream().sorted(Member.ADDRESS_ORDER).toList()) {
      if (!working.contains(host) && served.add(Member.processOf(host))) {
        quietHomes.put(host, 0);
      }
    }
    working.addAll(quietHomes.keySet());
    return new WorkingLoops(
        hosts, working, Comparator.comparingInt(it -> quietHomes.getOrDefault(it, -1)));
  }

  /** Takes each loop as working, to choose among all of them. */
  static WorkingLoops all(List<Address> hosts) {
    return new WorkingLoops(hosts, Set.copyOf(hosts), Member.ADDRESS_ORDER);
  }

  List<Address> working() {
    return working;
  }

  /** The working loop that stands for each loop, which for a working loop is itself. */
  Map<Address, Address> standIns() {
    return standIns;
  }

  /** The loops of each node. */
  Collection<List<Address>> nodes() {
    return nodes.values();
  }

  List<Address> onNodeOf(Address host) {
    return Objects.requireNonNull(nodes.get(Member.processOf(host)));
  }

  boolean isSpare(Address host) {
    return !host.equals(standIns.get(host));
  }

  int workingOnNodeOf(Address host) {
    return (int) onNodeOf(host).stream().filter(it -> !isSpare(it)).count();
  }
}
