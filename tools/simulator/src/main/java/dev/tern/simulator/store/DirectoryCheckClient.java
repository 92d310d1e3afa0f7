package dev.tern.simulator.store;

import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.directory.CheckAnswer;
import dev.tern.core.directory.Claim;
import dev.tern.core.directory.Directory;
import dev.tern.core.directory.DirectoryCheck;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import java.util.List;
import java.util.Map;

/** Answers the directory's check for a node's region, as that region's hosts would. */
record DirectoryCheckClient(StoreCluster cluster, String region, Loop loop, Directory directory) {
  private static final int POLL_MS = 500;

  void poll() {
    directory.check(
        result -> {
          loop.scheduleMs(POLL_MS, this::poll);
          if (result instanceof Result.Ok<DirectoryCheck>(DirectoryCheck check)
              && check.unfinished()) {
            directory.topology(topology -> identify(check, topology));
          }
        });
  }

  private void identify(DirectoryCheck check, Result<Topology> result) {
    if (result instanceof Result.Ok<Topology>(Topology told)) {
      // An empty directory is told of the regions by one that remembers them.
      Topology topology =
          told.version() == 0 ? cluster.topologies.getOrDefault(region, told) : told;
      topology.regions().stream()
          .filter(it -> it.name().equals(region) && (check.awaits(it.id()) || told.lacks(it.id())))
          .forEach(it -> refill(check, it.id(), topology));
    }
  }

  private void refill(DirectoryCheck check, int id, Topology topology) {
    cluster.answersBegun.merge(region, 1, Integer::sum);
    Map<ActorId, Claim> granted = cluster.granted.getOrDefault(region, Map.of());
    List<CheckAnswer.Name> missing =
        granted.entrySet().stream()
            .filter(it -> !check.holds(it.getValue().position()))
            .map(it -> new CheckAnswer.Name(it.getKey(), it.getValue().location()))
            .toList();
    cluster.world.trace(
        () ->
            region
                + " gives "
                + missing.size()
                + " names to "
                + check.position()
                + ", after "
                + check.earlier());
    directory.answer(
        new CheckAnswer.Names(check.round(), missing),
        result -> {
          if (result instanceof Result.Ok) {
            report(check.round(), id, topology);
          }
        });
  }

  private void report(long round, int id, Topology topology) {
    cluster.world.count("store client: the directory's check was answered");
    directory.answer(new CheckAnswer.KnownTopology(round, id, topology), _ -> {});
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      directory.answer(new CheckAnswer.ShardChecked(round, id, shard), _ -> {});
    }
  }
}
