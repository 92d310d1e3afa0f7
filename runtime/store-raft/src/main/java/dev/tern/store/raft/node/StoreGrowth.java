package dev.tern.store.raft.node;

import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.CutNumber;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.standby.GroupListing;
import dev.tern.core.store.GroupLayout;
import dev.tern.store.raft.adapter.RaftStore;
import dev.tern.store.raft.adapter.ShardRoutes;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.group.ReplicaResult;
import dev.tern.store.raft.machine.LedgerRow;
import dev.tern.store.raft.machine.RegionRequests;
import dev.tern.store.raft.machine.StandbyEntries;
import dev.tern.store.raft.machine.TableMachine;
import dev.tern.store.raft.placement.GroupCountPlanner;
import dev.tern.store.raft.standby.StandbyAgent;
import dev.tern.store.raft.wire.GroupLedger;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a store's new groups through their stages, while this node leads group 0. Each is founded,
 * then listed in the topology, and only then opened to shards. Every stage is worked out afresh
 * from group 0's log, so the next leader goes on from anywhere.
 */
final class StoreGrowth {
  private static final Logger LOG = LoggerFactory.getLogger(StoreGrowth.class);

  /**
   * @param mirror whether this is a guest store that has not been promoted
   */
  private record Logged(boolean mirror, GroupLedger ledger) {}

  private final Loop loop;
  private final DiskWorkers workers;
  private final LocalReplicas holdings;
  private final ShardRoutes routes;
  private final GroupListing listing;
  private final int founded;
  private final int siteTerm;
  private final BitSet adopted = new BitSet();
  private boolean busy;

  StoreGrowth(
      Loop loop,
      DiskWorkers workers,
      LocalReplicas holdings,
      ShardRoutes routes,
      Directory directory,
      StoreSettings settings) {
    this.loop = loop;
    this.workers = workers;
    this.holdings = holdings;
    this.routes = routes;
    founded = settings.groups();
    siteTerm = StoreSettings.siteTermOf(settings.founders());
    listing =
        new GroupListing(
            new RaftStore(loop, routes, siteTerm, new CutNumber()).shipping(), directory, founded);
  }

  /** {@code agent} has the topology, if the node has one. */
  void round(GroupCountPlanner planner, @Nullable StandbyAgent agent) {
    if (!busy
        && holdings.get(0) instanceof LocalReplica first
        && first.servingMachine() instanceof TableMachine machine) {
      busy = true;
      workers.read(
          loop,
          () ->
              new Logged(
                  siteTerm > 0 && !StandbyEntries.isPromoted(machine), LedgerRow.of(machine)),
          logged -> {
            holdings.learn(logged.ledger());
            GroupLedger next = next(planner, logged.mirror(), agent);
            busy = !next.equals(logged.ledger());
            if (busy) {
              first.propose(LedgerRow.entry(next), outcome -> logged(next, outcome));
            }
          },
          () -> busy = false);
    }
  }

  private void logged(GroupLedger next, ReplicaResult outcome) {
    busy = false;
    if (outcome instanceof ReplicaResult.Done) {
      LOG.info(
          "The store has {} groups that are open, {} that wait and {} being founded",
          next.open(),
          next.running() - next.open(),
          next.founders().size());
    }
  }

  private GroupLedger next(
      GroupCountPlanner planner, boolean mirror, @Nullable StandbyAgent agent) {
    GroupLedger known = holdings.known().ledger();
    if (mirror) {
      return planner.found(known, planner.shippedGroups());
    }
    int region = agent == null ? 0 : agent.region();
    Topology topology = agent == null ? Topology.EMPTY : agent.topology();
    if (!GroupListing.mayGrow(topology, region, siteTerm)) {
      return planner.found(known, 0);
    }
    if (areAdopted(known)) {
      listing.attempt(topology, region, GroupLayout.within(founded, known.running()).open());
    }
    int listed = topology.standby(region).grownTo();
    GroupLedger opened = listed <= known.running() ? known.merge(GroupLedger.of(listed)) : known;
    return planner.found(opened, planner.wantedGroups(loop.millis()));
  }

  /** In a promoted store, a group that was not in the cut may still be the old site's mirror. */
  private boolean areAdopted(GroupLedger known) {
    int[] left =
        IntStream.range(known.open(), known.running())
            .filter(it -> siteTerm > 0 && !adopted.get(it))
            .toArray();
    for (int group : left) {
      routes
          .client(group)
          .propose(
              RegionRequests.adopt(),
              _ -> true,
              result -> adopted.set(group, adopted.get(group) || result instanceof Result.Ok));
    }
    return left.length == 0;
  }
}
