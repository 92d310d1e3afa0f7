package dev.tern.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.core.Limits;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Standby.Lease;
import dev.tern.core.directory.Topology;
import dev.tern.core.recovery.RecoveryRequest;
import dev.tern.core.recovery.RecoveryResponse;
import dev.tern.core.store.Store;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** The changes of topology by which an operator turns standbys and leases on and off. */
public final class Standbys {
  /** Longer than the gate stalls when a standby goes away, or that would stop local calls. */
  public static final int LEAST_LEASE_S = 10;

  public static final int LONGEST_LEASE_S = 3600;

  private static final int SHARDS_AT_ONCE = 256;
  private static final int ASK_AGAIN_MS = 250;

  private Standbys() {}

  /** Has every region choose a standby, or drop it and its lease. It does not wait for that. */
  public static CompletableFuture<Topology> turn(RecoveryClient envoy, boolean on) {
    return envoy.amend(topology -> topology.withStandbys(on).regions());
  }

  /**
   * Turns them off, but not for a region whose standby may be all that is left of it. Such a region
   * drops its own once it serves again.
   */
  public static CompletableFuture<Topology> turnOffWhereServing(RecoveryClient envoy) {
    return look(envoy)
        .thenCompose(
            known ->
                ShardSweep.together(
                    known.regions().stream()
                        .filter(it -> isOn(it) && it.standby().groups() > 0)
                        .toList(),
                    it ->
                        serves(envoy, it, envoy.loop().millis() + RollCall.AWAY_AFTER_MS)
                            .thenApply(serves -> serves ? 0 : it.id())))
        .thenCompose(
            away ->
                envoy.amend(
                    topology ->
                        topology.withStandbys(false).regions().stream()
                            .map(
                                it ->
                                    away.contains(it.id())
                                        ? it.with(topology.standby(it.id()))
                                        : it)
                            .toList()));
  }

  /** Whether each of its store groups commits, and is known not to have gone back. */
  private static CompletableFuture<Boolean> serves(
      RecoveryClient envoy, Topology.Region region, long untilMs) {
    int groups = region.standby().allGroups();
    List<Integer> shards =
        IntStream.range(0, groups)
            .flatMap(
                group ->
                    IntStream.range(0, Limits.SHARDS)
                        .filter(it -> Store.groupOf(it, groups) == group)
                        .limit(1))
            .boxed()
            .toList();
    return ShardSweep.together(
            shards,
            shard ->
                envoy
                    .ask(region, shard, new RecoveryRequest.CheckCommits(true))
                    .handle(
                        (answer, _) ->
                            answer instanceof RecoveryResponse.CommitsChecked it && it.trusted()))
        .thenCompose(
            each ->
                each.contains(false) && envoy.loop().millis() < untilMs
                    ? envoy.pauseMs(ASK_AGAIN_MS).thenCompose(_ -> serves(envoy, region, untilMs))
                    : completedFuture(!each.contains(false)));
  }

  /** The latest topology that a host has. */
  public static CompletableFuture<Topology> look(RecoveryClient envoy) {
    return RetryPolicy.retry(envoy, "read the topology", envoy::look);
  }

  /**
   * Gives each region that has standbys turned on a lease, or with 0 takes it away. A promotion
   * rests on the lease only once every shard heeds it, so repeat this if it is interrupted. Until
   * then it rests on the lease before, if there was one.
   */
  public static CompletableFuture<Topology> lease(RecoveryClient envoy, int seconds) {
    if (seconds != 0 && (seconds < LEAST_LEASE_S || seconds > LONGEST_LEASE_S)) {
      return CompletableFuture.failedFuture(
          new RecoveryFailed(
              "Give a lease of %d to %d seconds, or 0 for none."
                  .formatted(LEAST_LEASE_S, LONGEST_LEASE_S)));
    }
    return envoy
        .amend(topology -> withLeases(topology, it -> it.changedTo(seconds)))
        .thenCompose(
            told ->
                seconds == 0
                    ? completedFuture(told)
                    : RetryPolicy.retry(
                        envoy,
                        "have every shard heed the lease",
                        () -> envoy.latest().thenCompose(it -> bindLeases(envoy, it))));
  }

  /**
   * Any topology in between might have had no lease, and a host might not have heard of a later.
   */
  private static CompletableFuture<Topology> bindLeases(RecoveryClient envoy, Topology told) {
    List<Topology.Region> regions = told.regions().stream().filter(Standbys::isOn).toList();
    if (regions.isEmpty()) {
      throw new RecoveryFailed("A lease is granted by a standby. Turn standbys on first.");
    }
    List<Topology.Region> bound = withLeases(told, it -> new Lease(it.seconds(), it.seconds()));
    return ShardSweep.together(regions, it -> bindShards(envoy, told, it).thenApply(_ -> it))
        .thenCompose(_ -> envoy.amend(it -> it.version() == told.version() ? bound : it.regions()))
        .thenApply(
            after -> {
              if (!after.regions().equals(bound)) {
                throw new TransientFailure("the topology keeps changing");
              }
              return after;
            });
  }

  /** Completes once each shard has saved that it opens only on a host that knows the topology. */
  static CompletableFuture<Void> bindShards(
      RecoveryClient envoy, Topology topology, Topology.Region region) {
    RecoveryRequest bind = new RecoveryRequest.Bind(topology.version(), true);
    return ShardSweep.run(
        envoy,
        "reach",
        SHARDS_AT_ONCE,
        shard -> envoy.ask(region, shard, bind).thenAccept(_ -> {}),
        _ -> {});
  }

  private static List<Topology.Region> withLeases(Topology topology, UnaryOperator<Lease> change) {
    return topology.regions().stream()
        .map(it -> isOn(it) ? it.with(it.standby().with(change.apply(it.standby().lease()))) : it)
        .toList();
  }

  private static boolean isOn(Topology.Region region) {
    Standby.Phase phase = region.standby().phase();
    return !region.standing().gone()
        && (phase == Standby.Phase.FILLING || phase == Standby.Phase.READY);
  }
}
