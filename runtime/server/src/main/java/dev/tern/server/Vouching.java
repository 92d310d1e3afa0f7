package dev.tern.server;

import dev.tern.core.cluster.Membership;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Result;
import dev.tern.core.standby.StandbyGate;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Shipping;
import dev.tern.server.http.OperatorApi.Progress;
import java.util.concurrent.CompletableFuture;

/**
 * Takes an operator's word that the region's store is no old copy. That ends the wait which also
 * keeps a fenced region from confirming, so the directory is asked whether this one is lost.
 */
final class Vouching {
  private static final String LOST =
      "this region has been declared lost, and will never serve again; stop its nodes";
  private static final String MAY_BE_LOST =
      "waiting for the directory to say whether this region has been declared lost. If it has, it would confirm updates of actors that live elsewhere. If the directory stays out of reach, make sure that nobody has run 'tern lose' for this region, as by 'tern status' in another, and add --not-lost";
  private static final String MAY_BE_PROMOTED =
      "waiting for the directory to say whether this region has been promoted. Neither its standby nor its spare takes its log, and one may be serving its actors by now, so --not-lost is not enough. Mend its links to the other regions, or run 'tern promote' through one of them";

  /** The request itself must be answered within 1.5 s. */
  private static final int PATIENCE_MS = 1200;

  private final HostLoop loop;
  private final Membership host;
  private final boolean notLost;
  private boolean notPromoted;

  /**
   * @param notLost whether the operator also says that the region has not been declared lost
   */
  Vouching(HostLoop loop, boolean notLost) {
    this.loop = loop;
    this.host = loop.membership();
    this.notLost = notLost;
  }

  /** Fails with an {@link IllegalArgumentException} if the word must not be taken. */
  CompletableFuture<Progress> run() {
    return loop.endpoint().submit(this::begin).thenCompose(it -> it);
  }

  private CompletableFuture<Progress> begin() {
    Topology known = host.topology();
    refuseIfEnded(known);
    if (!host.ready()) {
      return CompletableFuture.completedFuture(
          new Progress(false, "waiting for this node to be ready"));
    }
    CompletableFuture<Result<Topology>> latest = new CompletableFuture<>();
    if (known.othersThan(host.region()).length == 0) {
      // A cluster's only region cannot be declared lost.
      latest.complete(new Result.Ok<>(known));
    } else {
      // A version that is already installed changes nothing, and is answered with the latest.
      loop.stores().directory().propose(known, latest::complete);
      loop.endpoint()
          .scheduleMs(PATIENCE_MS, () -> latest.complete(new Result.Failed<>("no answer")));
    }
    probeHolders();
    return latest.thenApply(this::finish);
  }

  private Progress finish(Result<Topology> latest) {
    refuseIfEnded(latest instanceof Result.Ok<Topology>(Topology it) ? it : host.topology());
    if (latest instanceof Result.Failed && !notPromoted) {
      return new Progress(false, MAY_BE_PROMOTED);
    }
    if (latest instanceof Result.Failed && !notLost) {
      return new Progress(false, MAY_BE_LOST);
    }
    host.vouch();
    return latest instanceof Result.Ok && host.directoryCheck().vouching()
        ? new Progress(
            false, "waiting shards confirm again; the directory has yet to take the word")
        : new Progress(true, "the shards that were waiting confirm again");
  }

  /** A promotion seals the standby and the spare, and no later commit is ever safe. */
  private void probeHolders() {
    StandbyGate gate = loop.host().standbyGate();
    notPromoted = gate.seen().term() == 0;
    if (!notPromoted) {
      loop.stores()
          .store()
          .commit(
              0,
              Commit.empty(),
              result -> {
                if (result instanceof Result.Ok) {
                  gate.whenSafe(() -> notPromoted = true, () -> {});
                }
              });
    }
  }

  private void refuseIfEnded(Topology topology) {
    if (host.storeTrust().stopped()) {
      throw new IllegalArgumentException(host.storeTrust().problem());
    }
    if (topology.lost(host.region())) {
      throw new IllegalArgumentException(LOST);
    }
    if (loop.stores().store().shipping() instanceof Shipping own
        && topology.standby(host.region()).term() > 0
        && topology.standby(host.region()).retires(own.siteTerm())) {
      throw new IllegalArgumentException(
          "this region has been promoted, and these nodes will never serve it again; stop them");
    }
  }
}
