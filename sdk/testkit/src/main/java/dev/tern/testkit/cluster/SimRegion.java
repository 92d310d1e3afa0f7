package dev.tern.testkit.cluster;

import dev.tern.core.access.VerifiedToken;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.testkit.world.SimGuestStore;
import dev.tern.testkit.world.SimStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** One region: its store, its nodes and its clients. */
public final class SimRegion {
  private static final int SEEDS = 3;

  final SimCluster cluster;
  final RegionShape shape;
  final int port;
  boolean storeIsApart;
  private final SimStore store;
  private final SimRegion machines;
  private final List<SimNode> nodes = new ArrayList<>();
  private final List<SimClient> clients = new ArrayList<>();

  SimRegion(SimCluster cluster, RegionShape shape, int port) {
    this.port = port;
    this.cluster = cluster;
    this.shape = shape;
    this.machines = this;
    this.store = new SimStore(cluster.world, cluster.links, shape.name(), shape.groups());
    for (int i = 1; i <= shape.nodes(); i++) {
      nodes.add(new SimNode(this, shape.name() + "-" + i, "zone-" + i % 3));
    }
  }

  /** A region that has been promoted. Its nodes share the ports of those that stood by for it. */
  SimRegion(SimRegion site, String name, SimGuestStore disks, Standby plan) {
    this.port = site.port;
    this.cluster = site.cluster;
    this.shape =
        new RegionShape(
            name, site.shape.nodes(), site.shape.loops(), plan.groups(), site.shape.memoryBytes());
    this.machines = site;
    this.store = SimStore.promoted(disks, name, plan);
    for (int i = 1; i <= shape.nodes(); i++) {
      nodes.add(new SimNode(this, site.name() + "-" + i, "zone-" + i % 3));
    }
  }

  /** The region on whose machines it runs, which is itself unless it has been promoted. */
  public SimRegion machines() {
    return machines;
  }

  public String name() {
    return shape.name();
  }

  public RegionShape shape() {
    return shape;
  }

  public SimStore store() {
    return store;
  }

  /** From now on its store is on other machines, and so runs on while all its hosts restart. */
  public void keepStoreApart() {
    storeIsApart = true;
  }

  public List<SimNode> nodes() {
    return nodes;
  }

  public List<SimClient> clients() {
    return clients;
  }

  public SimClient connect(CallerSettings settings) {
    return connect(settings, cluster.pass);
  }

  /** A client that holds a token, already verified. */
  public SimClient connect(CallerSettings settings, VerifiedToken pass) {
    SimClient client =
        new SimClient(this, name() + "-client-" + cluster.nextClientNumber(name()), settings, pass);
    clients.add(client);
    return client;
  }

  /** Its name's last entry in the latest topology, once it has joined. */
  public Optional<Topology.Region> entry() {
    return cluster.directory.topology().regions().reversed().stream()
        .filter(it -> it.name().equals(name()))
        .findFirst();
  }

  /** A key as this region would mint it. Regions that start together race for their ids. */
  public String mintedKey(Object name) {
    return "~" + entry().orElseThrow().id() + "~" + name;
  }

  public boolean is(Topology.Standing standing) {
    return entry().filter(it -> it.standing() == standing).isPresent();
  }

  /** Ends its nodes and clients, and deletes its store. */
  public void destroy() {
    clients.forEach(client -> client.process().kill());
    destroyServers();
  }

  /** The same, but its clients run on, and will find any namesake at the same addresses. */
  public void destroyServers() {
    nodes.forEach(SimNode::losePower);
    store.process().kill();
  }

  public boolean destroyed() {
    return !store.process().alive();
  }

  public List<Address> seeds() {
    return nodes.stream().limit(SEEDS).map(node -> node.address(0)).toList();
  }
}
