package dev.tern.simulator.store;

import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Result;
import dev.tern.core.store.DiskRoom;
import dev.tern.store.raft.StoreNode;
import dev.tern.store.raft.standby.GuestDesk;
import dev.tern.store.raft.standby.StandbyAgent;
import dev.tern.store.raft.wire.GuestId;
import dev.tern.store.raft.wire.ReplicaReply;
import java.util.List;
import java.util.concurrent.Executor;

/** A simulated machine's {@link StandbyAgent}, with what a real node's other parts do for it. */
final class SimStandbyLoop implements GuestDesk {
  private static final int POLL_MS = 400;

  private final Loop loop;
  private final StoreNode node;
  private final String site;
  private final StandbyAgent agent;
  private long version;

  SimStandbyLoop(Loop loop, Network network, Executor reader, StoreNode node, String site) {
    this.loop = loop;
    this.node = node;
    this.site = site;
    agent = new StandbyAgent(loop, network, this, reader);
    node.shipWith(agent);
  }

  static Topology.Region entryOf(Topology topology, String name) {
    return topology.regions().stream()
        .filter(it -> it.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  void follow(Directory directory, int siteTerm) {
    directory.topology(
        result -> {
          if (result instanceof Result.Ok<Topology>(Topology it)
              && it.version() > version
              && it.regions().stream().anyMatch(own -> own.name().equals(StoreCluster.REGION))) {
            version = it.version();
            agent.follow(it, entryOf(it, StoreCluster.REGION).id(), siteTerm);
          }
          loop.scheduleMs(POLL_MS, () -> follow(directory, siteTerm));
        });
  }

  @Override
  public void log(GuestId guest, int group, long id, byte[] entry, Answer answer) {
    Answer renaming =
        (reply, others, room) ->
            answer.give(
                reply,
                others.stream().map(it -> new Address(site, it.host(), it.port(), 0)).toList(),
                room);
    if (!node.logShipped(group, id, entry, renaming)) {
      answer.give(
          ReplicaReply.refusal(id, ReplicaReply.Verdict.ELSEWHERE, "it has no store"),
          List.of(),
          DiskRoom.AMPLE);
    }
  }

  @Override
  public String objectionToHosting() {
    return "";
  }
}
