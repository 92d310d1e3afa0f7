package dev.tern.server;

import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.server.config.HostConfig;
import dev.tern.server.config.NetworkConfig;
import dev.tern.server.config.NodeConfig;
import dev.tern.server.config.StoreConfig;
import dev.tern.store.raft.config.StoreSettings.Node;
import dev.tern.store.raft.identity.StoreIdentity;
import dev.tern.store.raft.placement.GuestFounders;
import dev.tern.store.raft.wire.GuestId;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The configuration of a guest's node, made from that of the node which holds it. The two share a
 * process and a port, and their addresses differ only in the region.
 *
 * @param fitToHost whether this process could run the actors. If not, it still keeps the replicas.
 */
record GuestSettings(GuestId id, Topology.Region region, NodeConfig holder, boolean fitToHost) {
  private static final long LEAST_HOST_BYTES = 16 << 20;

  /** Of what the holder's actors may take. With that, a fifth of the heap is still free. */
  private static final int HOST_MEMORY_PARTS = 4;

  /** The founders of the guest store, should it begin now. */
  List<Node> foundersAmong(GuestFounders nodes) {
    return nodes.of(id, region.standby().groups()).stream()
        .map(it -> new Node(it.name(), it.zone(), beside(it.address())))
        .toList();
  }

  static HostConfig hostsBeside(NodeConfig holder) {
    HostConfig own = holder.host();
    return own.withMemoryBytes(Math.max(LEAST_HOST_BYTES, own.memoryBytes() / HOST_MEMORY_PARTS));
  }

  int httpPort() {
    return holder.standby().httpPortOf(region, holder.network().httpPort());
  }

  List<Address> storeSeeds() {
    return holder.store().seeds().stream().map(this::beside).toList();
  }

  /** Before the store is known. A founding waits for every seed, so there are none. */
  NodeConfig founding(Path folder, List<Node> founders) {
    return config(folder, founders, List.of(), region.standby().groups());
  }

  NodeConfig memberOf(StoreIdentity store, Path folder) {
    return config(folder, store.fixed().founders(), storeSeeds(), store.fixed().groups());
  }

  private NodeConfig config(Path folder, List<Node> founders, List<Address> seeds, int groups) {
    NetworkConfig network = holder.network();
    StoreConfig store = holder.store();
    return new NodeConfig(
        holder.cluster(),
        NodeConfig.guestName(region.name(), holder.name()),
        region.name(),
        holder.zone(),
        fitToHost || holder.is(NodeConfig.Role.HOST)
            ? Set.of(NodeConfig.Role.values())
            : Set.of(NodeConfig.Role.STORE),
        folder,
        0,
        network.beside(
            httpPort(),
            Stream.concat(store.nodes().stream(), Stream.of(holder.address()))
                .map(it -> beside(it).withEndpoint(0))
                .distinct()
                .toList()),
        hostsBeside(holder),
        store.ofGuest(founders, seeds, groups),
        holder.sight(),
        holder.limits(),
        holder.fence(),
        holder.standby(),
        holder.app(),
        holder.security());
  }

  private Address beside(Address node) {
    return new Address(region.name(), node.host(), node.port(), node.endpoint());
  }
}
