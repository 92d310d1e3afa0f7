package dev.tern.server;

import static java.util.Objects.requireNonNull;

import dev.tern.core.Limits;
import dev.tern.core.cluster.MembershipStatus;
import dev.tern.core.directory.SiteDuties;
import dev.tern.core.directory.Topology;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.port.Address;
import dev.tern.core.port.Result;
import dev.tern.server.http.OperatorApi.Progress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts this region's leave, or reports on it. It keeps no state, so any host of the region gives
 * the same account, also after a restart.
 */
record RegionLeave(HostLoop host, String name) {
  private static final long HEARD_WITHIN_MS = 1000;
  private static final long AWAITED_FOR_MS = 60_000;

  CompletableFuture<Progress> advance(@Nullable String heir) {
    return host.endpoint().submit(() -> step(heir)).thenCompose(progress -> progress);
  }

  private CompletableFuture<Progress> step(@Nullable String heir) {
    MembershipStatus status = host.membership().status();
    Topology.Region own = status.topology().region(status.region());
    if (own == null) {
      throw new IllegalStateException("this node does not know its region yet");
    }
    return switch (own.standing()) {
      case ACTIVE ->
          brieflySilentWard(status, own)
              .map(
                  it ->
                      CompletableFuture.completedFuture(
                          new Progress(
                              false,
                              "waiting for " + it + ", which relies on this region, to answer")))
              .orElseGet(() -> begin(status.topology(), heir));
      case LEAVING ->
          CompletableFuture.completedFuture(
              new Progress(
                  false,
                  status.emptiedShards()
                      + " of "
                      + Limits.SHARDS
                      + " shards handed over"
                      + (status.problem() == null ? "" : ". " + status.problem())));
      case FENCING, LOST, RECOVERING, RECOVERED ->
          throw new IllegalArgumentException(name + " has been declared lost; stop its nodes");
      case LEFT ->
          ask(host.stores()::directoryMembers)
              .thenApply(members -> afterLeaving(members, own, status.topology()));
    };
  }

  /** Its silence would have the leave refused, though it may only be restarting. */
  private Optional<String> brieflySilentWard(MembershipStatus status, Topology.Region own) {
    List<Integer> wards =
        new SiteDuties(status.topology(), own).wards().stream().map(Topology.Region::id).toList();
    return status.links().stream()
        .filter(it -> wards.contains(it.region()))
        .filter(it -> !it.answeredWithin(HEARD_WITHIN_MS) && it.silenceMs() < AWAITED_FOR_MS)
        .filter(it -> !host.membership().answersAnother(it.region()))
        .map(MembershipStatus.Link::name)
        .findFirst();
  }

  private CompletableFuture<Progress> begin(Topology topology, @Nullable String heir) {
    List<String> heirs =
        topology.regions().stream()
            .filter(region -> region.standing() == Standing.ACTIVE && !region.name().equals(name))
            .map(Topology.Region::name)
            .toList();
    if (heirs.isEmpty()) {
      throw new IllegalArgumentException(name + " is the last region; join another first");
    }
    if (heir != null && !heirs.contains(heir)) {
      throw new IllegalArgumentException(heir + " cannot be the heir; use one of " + heirs);
    }
    return RegionLeave.<Topology>ask(done -> host.membership().requestLeave(heir, done))
        .thenApply(_ -> new Progress(false, "marking the region as leaving"));
  }

  private Progress afterLeaving(
      List<Address> directoryMembers, Topology.Region own, Topology topology) {
    SiteDuties duties = new SiteDuties(topology, own);
    if (duties.beforeDestruction().orElse(null) instanceof String duty) {
      return new Progress(false, name + " has left, but keep its nodes running: " + duty);
    }
    return directoryMembers.stream().anyMatch(member -> member.region().equals(name))
        ? new Progress(false, "moving the directory's replica to another region")
        : new Progress(
            true,
            "%s has left, and %s is its heir; %s"
                .formatted(name, heirOf(own, topology), duties.fateOfMachines()));
  }

  private static String heirOf(Topology.Region own, Topology topology) {
    return requireNonNull(topology.region(own.heir())).name();
  }

  private static <T> CompletableFuture<T> ask(Consumer<Consumer<Result<T>>> request) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    request.accept(
        result -> {
          switch (result) {
            case Result.Ok<T> ok -> answer.complete(ok.value());
            case Result.Failed<T> failed ->
                answer.completeExceptionally(
                    failed.forGood()
                        ? new IllegalArgumentException(failed.reason())
                        : new IllegalStateException(failed.reason()));
          }
        });
    return answer;
  }
}
