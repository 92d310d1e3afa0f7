package dev.tern.server;

import dev.tern.core.schema.Schema;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.server.config.BadConfig;
import dev.tern.server.config.HostConfig;
import dev.tern.server.config.NodeConfig;
import java.util.function.BiFunction;

/**
 * What this process would run a promoted region's actors with.
 *
 * @param digest of its build
 * @param start makes a whole node of a guest store's node, which goes on running
 */
record GuestHosting(
    Schema schema, long digest, BiFunction<NodeConfig, GuestMirror, TernNode> start) {
  /**
   * Why such hosts could not serve, or nothing. A node with none of its own has never found out.
   */
  String objection(HostConfig hosts, SchemaHistory deployed) {
    try {
      hosts.requireFit(Runtime.getRuntime().maxMemory());
    } catch (BadConfig e) {
      return String.valueOf(e.getMessage());
    }
    return deployed.objection(schema).isEmpty()
            && deployed.objectionToServingOn(schema, digest).isEmpty()
        ? ""
        : "its build does not fit the stored actors; restart it with the hosts' host.apps";
  }
}
