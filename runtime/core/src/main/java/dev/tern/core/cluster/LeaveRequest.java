package dev.tern.core.cluster;

import dev.tern.core.directory.Directory;
import dev.tern.core.directory.SiteDuties;
import dev.tern.core.directory.Topology;
import dev.tern.core.directory.Topology.Region;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.port.Result;
import java.util.Comparator;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An operator's request to mark this region as leaving.
 *
 * @param heirName null for the nearest region
 * @param distanceMs by region id
 * @param silent whether a region, by id, does not answer
 */
record LeaveRequest(
    Directory directory,
    ClusterView chart,
    @Nullable String heirName,
    IntToLongFunction distanceMs,
    IntPredicate silent,
    Consumer<Result<Topology>> done) {
  private static final int ATTEMPTS = 8;

  void start() {
    // A version that is already installed changes nothing, and the answer is certain to be the
    // latest.
    propose(chart.topology(), ATTEMPTS);
  }

  private void propose(Topology next, int attemptsLeft) {
    directory.propose(
        next,
        result -> {
          switch (result) {
            case Result.Ok<Topology>(Topology latest) -> {
              chart.learn(latest);
              decide(latest, attemptsLeft);
            }
            case Result.Failed<Topology>(String reason, _) ->
                fail(
                    "The directory did not answer ("
                        + reason
                        + "), so the leave may or may not have begun. Ask again.");
          }
        });
  }

  private void decide(Topology latest, int attemptsLeft) {
    Region own = latest.region(chart.region());
    Region leaving =
        latest.regions().stream()
            .filter(it -> it.standing() == Standing.LEAVING)
            .findAny()
            .orElse(null);
    Region heir = heir(latest);
    if (own == null) {
      fail("This region has not joined yet. Wait until its nodes are ready.");
    } else if (own.standing() != Standing.ACTIVE) {
      done.accept(new Result.Ok<>(latest));
    } else if (leaving != null) {
      fail(
          "Region "
              + leaving.name()
              + " is leaving, and only one may at a time. Wait until it has left.");
    } else if (!latest.guestsOf(own.id()).isEmpty()) {
      refuse(
          "%s runs on the machines of %s; have it leave first"
              .formatted(latest.guestsOf(own.id()).getFirst().name(), own.name()));
    } else if (silentWard(latest, own) instanceof Region ward) {
      refuse(
          "%s does not answer, and %s may hold the only copy of its last updates; first bring it back, promote it, or declare it lost and restore it"
              .formatted(ward.name(), own.name()));
    } else if (heir == null && heirName == null) {
      fail("This is the last region, so its actors would have nowhere to go. Join another first.");
    } else if (heir == null) {
      fail(
          "No other active region is named "
              + heirName
              + ". Name another heir, or none for the nearest.");
    } else if (attemptsLeft == 0) {
      fail("The topology kept changing. Ask again.");
    } else {
      propose(latest.with(own.with(Standing.LEAVING, heir.id())), attemptsLeft - 1);
    }
  }

  private @Nullable Region heir(Topology latest) {
    return latest.regions().stream()
        .filter(it -> it.standing() == Standing.ACTIVE && it.id() != chart.region())
        .filter(it -> heirName == null || it.name().equals(heirName))
        .min(Comparator.comparingLong(it -> distanceMs.applyAsLong(it.id())))
        .orElse(null);
  }

  private @Nullable Region silentWard(Topology latest, Region own) {
    return new SiteDuties(latest, own)
        .wards().stream()
            .filter(it -> it.standing().lost() || silent.test(it.id()))
            .findFirst()
            .orElse(null);
  }

  /** Asking again is of no use until the operator has acted. */
  private void refuse(String reason) {
    done.accept(new Result.Failed<>(reason, true));
  }

  private void fail(String reason) {
    done.accept(new Result.Failed<>(reason));
  }
}
