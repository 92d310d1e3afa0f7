package dev.tern.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Result;
import dev.tern.core.standby.StandbyHeader;
import dev.tern.core.standby.StandbyLink;
import dev.tern.core.standby.StandbyReply;
import dev.tern.core.standby.StandbyRequest;
import dev.tern.core.standby.StandbyTakeover;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Gives a fenced region's standby what only the spare holds, since no restore can read a spare, and
 * then ends its logs with a seal. One replica that has the seal proves that it has all the rest. A
 * holder that does not answer is left as it is, since that may be the reason for the loss, and
 * {@link RestoreAccount} then asks about it.
 */
final class StandbySeal {
  /** Time for a request to a dead node, and an election. */
  private static final int PATIENCE_MS = 15_000;

  private static final int PAUSE_MS = 250;

  private final RecoveryClient envoy;
  private final StandbyLink link;
  private final Standby plan;
  private final boolean spareCounts;

  private StandbySeal(RecoveryClient envoy, StandbyLink link, Standby plan, boolean spareCounts) {
    this.envoy = envoy;
    this.link = link;
    this.plan = plan;
    this.spareCounts = spareCounts;
  }

  /** Completes with whether the spare may still hold entries that the standby lacks. */
  static CompletableFuture<Boolean> attempt(
      RecoveryClient envoy, StandbySites sites, Topology topology, int id) {
    Topology.Region region = Objects.requireNonNull(topology.region(id));
    Standby plan = region.standby();
    if (region.standing() != Topology.Standing.FENCING
        || plan.region() == 0
        || topology.gone(plan.region())) {
      return completedFuture(false);
    }
    boolean spareCounts =
        Promotion.isReady(plan) && plan.hasSpare() && !topology.gone(plan.spare());
    StandbySeal seal = new StandbySeal(envoy, sites.link(topology, region), plan, spareCounts);
    return ShardSweep.together(IntStream.range(0, plan.allGroups()).boxed().toList(), seal::end)
        .thenApply(each -> each.contains(true));
  }

  private CompletableFuture<Boolean> end(int group) {
    if (!spareCounts) {
      return ask(plan.region(), group, new StandbyRequest.Seal()).thenApply(_ -> false);
    }
    return ask(plan.spare(), group, new StandbyRequest.Ask())
        .thenCompose(
            spare ->
                (holdsEntries(spare) ? emptySpare(group) : completedFuture(false))
                    .thenCompose(_ -> ask(plan.region(), group, new StandbyRequest.Seal()))
                    .thenApply(standby -> mayBeAhead(spare, standby)));
  }

  private boolean holdsEntries(Result<StandbyReply> spare) {
    return spare instanceof Result.Ok<StandbyReply>(StandbyReply(StandbyHeader it, _))
        && it.term() == plan.term()
        && it.through().position() > it.settled();
  }

  private boolean mayBeAhead(Result<StandbyReply> spare, Result<StandbyReply> standby) {
    if (!(spare instanceof Result.Ok<StandbyReply>(StandbyReply kept))) {
      return isSilent(spare);
    }
    return holdsEntries(spare)
        && (!(standby instanceof Result.Ok<StandbyReply>(StandbyReply sealed))
            || StandbyTakeover.goesOnFrom(kept.header().through(), sealed.header().through()));
  }

  private CompletableFuture<Boolean> emptySpare(int group) {
    LeftoverShipping shipping = new LeftoverShipping(plan, link, _ -> List.of());
    return patiently(
        () -> shipping.emptySpare(group).handle((_, failure) -> failure == null), done -> done);
  }

  private CompletableFuture<Result<StandbyReply>> ask(
      int holder, int group, StandbyRequest request) {
    return patiently(
        () -> {
          CompletableFuture<Result<StandbyReply>> reply = new CompletableFuture<>();
          link.request(holder, group, request, reply::complete);
          return reply;
        },
        it -> !isSilent(it));
  }

  private static boolean isSilent(Result<StandbyReply> result) {
    return result instanceof Result.Failed<StandbyReply>(_, boolean forGood) && !forGood;
  }

  private <T> CompletableFuture<T> patiently(
      Supplier<CompletableFuture<T>> step, Predicate<T> isFinal) {
    return until(envoy.loop().millis() + PATIENCE_MS, step, isFinal);
  }

  private <T> CompletableFuture<T> until(
      long endMs, Supplier<CompletableFuture<T>> step, Predicate<T> isFinal) {
    return step.get()
        .thenCompose(
            outcome ->
                isFinal.test(outcome) || envoy.loop().millis() >= endMs
                    ? completedFuture(outcome)
                    : envoy.pauseMs(PAUSE_MS).thenCompose(_ -> until(endMs, step, isFinal)));
  }
}
