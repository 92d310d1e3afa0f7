package dev.tern.recovery;

import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Result;
import dev.tern.core.standby.StandbyLink;
import dev.tern.core.standby.StandbyReply;
import dev.tern.core.standby.StandbyRequest;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Ends the logs of a fenced region's standby with a seal. One replica that has the seal then proves
 * that it has all the rest. A standby that does not answer is left as it is, since that may be the
 * reason for the loss, and {@link RestoreAccount} then asks for most of its replicas.
 */
final class StandbySeal {
  /** Time for a request to a dead node, and an election. */
  private static final int PATIENCE_MS = 15_000;

  private static final int PAUSE_MS = 250;

  private final RecoveryClient envoy;
  private final StandbyLink link;
  private final int holder;
  private final long untilMs;

  private StandbySeal(RecoveryClient envoy, StandbyLink link, int holder) {
    this.envoy = envoy;
    this.link = link;
    this.holder = holder;
    this.untilMs = envoy.loop().millis() + PATIENCE_MS;
  }

  static CompletableFuture<Void> attempt(
      RecoveryClient envoy, StandbySites sites, Topology topology, int id) {
    Topology.Region region = Objects.requireNonNull(topology.region(id));
    Standby plan = region.standby();
    if (region.standing() != Topology.Standing.FENCING
        || plan.region() == 0
        || topology.gone(plan.region())) {
      return CompletableFuture.allOf();
    }
    StandbySeal seal = new StandbySeal(envoy, sites.link(topology, region), plan.region());
    return ShardSweep.together(IntStream.range(0, plan.allGroups()).boxed().toList(), seal::seal)
        .thenAccept(_ -> {});
  }

  private CompletableFuture<Void> seal(int group) {
    CompletableFuture<Result<StandbyReply>> reply = new CompletableFuture<>();
    link.request(holder, group, new StandbyRequest.Seal(), reply::complete);
    return reply.thenCompose(
        result ->
            result instanceof Result.Failed<StandbyReply>(_, boolean forGood)
                    && !forGood
                    && envoy.loop().millis() < untilMs
                ? envoy.pauseMs(PAUSE_MS).thenCompose(_ -> seal(group))
                : CompletableFuture.allOf());
  }
}
