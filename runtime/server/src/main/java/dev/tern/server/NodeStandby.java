package dev.tern.server;

import dev.tern.core.cluster.Routes;
import dev.tern.core.directory.Topology;
import dev.tern.server.config.NodeConfig;
import dev.tern.server.http.Gateway;
import dev.tern.store.raft.StoreNode;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.standby.StandbyAgent;
import dev.tern.transport.Endpoint;
import dev.tern.transport.Transport;
import java.util.concurrent.atomic.AtomicLong;

/** A node's part in the standbys: it ships its own region's logs, and holds those of others. */
record NodeStandby(StandbyAgent agent, GuestStores guests) implements AutoCloseable {
  static NodeStandby start(
      NodeConfig config, Transport transport, NodeComponents parts, GuestHosting hosting) {
    int siteTerm = StoreSettings.siteTermOf(config.store().founders());
    GuestStores guests =
        new GuestStores(config, transport, siteTerm == 0 ? parts.store() : null, hosting);
    Endpoint loop = transport.endpoint(StandbyAgent.ENDPOINT);
    StandbyAgent agent = new StandbyAgent(loop, loop, guests);
    if (parts.store() instanceof StoreNode store) {
      store.shipWith(agent);
    }
    Gateway first = parts.gateways().getFirst();
    Routes routes = first.routes();
    AtomicLong toldVersion = new AtomicLong();
    Runnable tell =
        () -> {
          Topology topology = routes.topology();
          if (routes.region() != 0
              && toldVersion.getAndSet(topology.version()) != topology.version()) {
            agent.follow(topology, routes.region(), siteTerm);
            guests.follow(topology, routes.region());
          }
        };
    first.endpoint().execute(() -> routes.onChange(tell));
    first.endpoint().execute(tell);
    return new NodeStandby(agent, guests);
  }

  @Override
  public void close() {
    agent.close();
  }
}
