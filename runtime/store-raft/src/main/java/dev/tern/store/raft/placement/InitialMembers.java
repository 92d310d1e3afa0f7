package dev.tern.store.raft.placement;

import dev.tern.core.port.Address;
import dev.tern.store.raft.config.StoreSettings.Node;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Each group's first members. Every founder works them out alone, so this may never change. */
public final class InitialMembers {
  public static final int REPLICAS = 3;

  private InitialMembers() {}

  /** Spreads each group over as many zones as it can, and then the groups evenly over the nodes. */
  public static List<List<Address>> members(List<Node> founders, int groups) {
    Map<Node, Integer> held = new HashMap<>();
    List<List<Address>> members = new ArrayList<>();
    for (int group = 0; group < groups; group++) {
      List<Node> chosen = new ArrayList<>();
      Comparator<Node> best =
          Comparator.<Node>comparingLong(
                  node -> chosen.stream().filter(other -> other.zone().equals(node.zone())).count())
              .thenComparingInt(node -> held.getOrDefault(node, 0))
              .thenComparing(node -> node.address().toString());
      for (int replica = 0; replica < REPLICAS; replica++) {
        founders.stream().filter(node -> !chosen.contains(node)).min(best).ifPresent(chosen::add);
      }
      chosen.forEach(node -> held.merge(node, 1, Integer::sum));
      members.add(chosen.stream().map(Node::address).toList());
    }
    return members;
  }
}
