package dev.tern.cli.recovery;

import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Result;
import dev.tern.core.standby.StandbyLink;
import dev.tern.local.LocalPromotions;
import dev.tern.recovery.StandbySites;
import dev.tern.store.raft.standby.HolderClient;
import dev.tern.transport.Endpoint;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The guest stores of real nodes, as a promotion reaches them. */
final class GuestSites implements StandbySites {
  /** One request may carry, or apply, many megabytes. */
  private static final long PATIENCE_MS = 8000;

  private static final int SEEDS = 5;

  private final HolderClient holders;
  private final @Nullable LocalPromotions local;

  /** {@code local} is told how the promotion goes, if the cluster is a local one. */
  GuestSites(Endpoint loop, @Nullable LocalPromotions local) {
    this.holders = HolderClient.on(loop, loop, PATIENCE_MS);
    this.local = local;
  }

  @Override
  public StandbyLink link(Topology topology, Topology.Region region) {
    if (local != null) {
      local.prepare(region.name(), standbyOf(topology, region).name());
    }
    return holders.link(() -> topology, region.id());
  }

  /** One node that can is enough, since the others go on as store nodes. */
  @Override
  public void askObjection(
      Topology topology, Topology.Region region, Consumer<Result<String>> done) {
    holders.link(() -> topology, region.id()).askObjection(0, done);
  }

  /** The standby's seeds are its hosts, which need not be its store nodes. */
  @Override
  public List<Address> seeds(Topology topology, Topology.Region region) {
    Topology.Region standby = standbyOf(topology, region);
    if (local != null) {
      // The standby has taken over by now, and a cut of the old site must not hold the new one.
      local.noteMoved(region.name(), standby.name());
    }
    return Stream.concat(holders.nodesInUse(standby.id()).stream(), standby.seeds().stream())
        .map(it -> new Address(region.name(), it.host(), it.port(), 0))
        .distinct()
        .limit(SEEDS)
        .toList();
  }

  private static Topology.Region standbyOf(Topology topology, Topology.Region region) {
    return Objects.requireNonNull(topology.region(region.standby().region()));
  }
}
