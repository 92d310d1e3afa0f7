package dev.tern.local;

import dev.tern.local.ClusterState.Seat;
import java.util.List;

/** Keeps a local cluster's folder in step with the promotions of its regions. */
public final class LocalPromotions {
  private final ClusterFolder folder;
  private final LocalCluster cluster;

  LocalPromotions(LocalCluster cluster, ClusterFolder folder) {
    this.folder = folder;
    this.cluster = cluster;
  }

  /** Gives a region an HTTP port on each machine of the site where it may be about to run. */
  public void prepare(String region, String site) {
    folder.change(
        ledger -> {
          ledger.seatsOf(site).forEach(machine -> ledger.reserveGuestPort(region, machine));
          ledger.seatsOf(site).forEach(machine -> NodeConfigFile.write(folder, ledger, machine));
        });
  }

  /**
   * From now on the region's nodes are those on the site's machines. Its old ones keep their disks,
   * and {@code up} leaves them alone. It is harmless to repeat.
   */
  public void noteMoved(String region, String site) {
    if (site.equals(folder.read().sites.get(region))) {
      return;
    }
    prepare(region, site);
    folder.change(
        ledger -> {
          List<Seat> old = ledger.seatsOf(region);
          ledger.sites.put(region, site);
          ledger.retired.addAll(old);
          ledger.seats.removeAll(old);
          ledger.cuts.removeIf(it -> it.route().touches(region));
          ledger.degraded.removeIf(it -> it.route().touches(region));
          cluster.links().publish(ledger);
        });
  }

  /** Waits for those of the region's nodes whose machines run. */
  public void awaitReady(String region) {
    cluster.nodes(region).stream()
        .filter(it -> it.state() == NodeState.RUNNING)
        .forEach(it -> cluster.awaitReady(it.name()));
  }
}
