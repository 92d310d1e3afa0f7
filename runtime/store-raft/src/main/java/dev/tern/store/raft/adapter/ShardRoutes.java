package dev.tern.store.raft.adapter;

import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.store.GroupLayout;
import dev.tern.core.store.Store;
import dev.tern.store.raft.wire.StoreMessage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;

/**
 * One loop's way to its region's groups, and its belief of which serves each shard. A wrong one
 * costs only time, since a group does nothing for a shard that it does not serve.
 */
public final class ShardRoutes {
  private static final int UNUSED = -1;

  private final RegionSeeds seeds;
  private final IntFunction<GroupClient> connect;
  private final List<GroupClient> clients = new ArrayList<>();
  private final int[] routes = new int[Limits.SHARDS];
  private GroupLayout layout;
  private BitSet hosted = new BitSet();

  /** The region was {@code founded} with so many groups. */
  public ShardRoutes(Loop loop, Network network, Address self, List<Address> given, int founded) {
    seeds = new RegionSeeds(given);
    connect = group -> new GroupClient(loop, network, self, group, seeds.nodes());
    foundedWith(founded);
  }

  /** Forgets where the shards were found. */
  public void foundedWith(int groups) {
    layout = new GroupLayout(groups, groups);
    Arrays.fill(routes, UNUSED);
    client(groups - 1);
  }

  public GroupClient client(int group) {
    while (clients.size() <= group) {
      clients.add(connect.apply(clients.size()));
    }
    return clients.get(group);
  }

  /** The store nodes that this loop has heard of. */
  public List<Address> knownNodes() {
    return clients.stream().flatMap(it -> it.knownMembers().stream()).distinct().toList();
  }

  /** Takes a message about one of the region's groups. */
  public void receive(StoreMessage.ToCaller message) {
    if (message instanceof StoreMessage.Status status) {
      seeds.heard(status);
      learn(status.openGroups());
    }
    if (message.group() < clients.size()) {
      clients.get(message.group()).receive(message);
    }
  }

  public void disconnected(Address node) {
    List.copyOf(clients).forEach(it -> it.disconnected(node));
  }

  /** Two thirds, so that leadership does not go back and forth between two nodes with half each. */
  void hostedHere(BitSet shards) {
    hosted = (BitSet) shards.clone();
    int[] counts = new int[layout.open()];
    shards.stream().forEach(shard -> counts[layout.groupOf(shard)]++);
    for (int group = 0; group < counts.length; group++) {
      client(group).hostedHere(3 * counts[group] >= 2 * Limits.SHARDS / counts.length);
    }
  }

  GroupLayout layout() {
    return layout;
  }

  /** A shard stays where it was last found, until that group names another. */
  int groupOf(int shard) {
    if (shard >= routes.length) {
      return 0;
    }
    return routes[shard] == UNUSED ? layout.groupOf(shard) : routes[shard];
  }

  void found(int shard, int group) {
    if (shard < routes.length) {
      routes[shard] = group;
      learn(GroupLayout.withGroup(layout.founded(), group).open());
    }
  }

  /** A group that does not answer may not have the shard any more, or not yet. */
  void failed(int shard, int group) {
    int place = layout.groupOf(shard);
    found(shard, group == place ? Store.groupOf(shard, layout.founded()) : place);
  }

  private void learn(int openGroups) {
    if (openGroups > layout.open()) {
      layout = GroupLayout.within(layout.founded(), openGroups);
      hostedHere(hosted);
    }
  }
}
