package dev.tern.core.copy;

import dev.tern.core.cluster.Cluster;
import dev.tern.core.shard.Shard;

/**
 * Tells a slow start from an outage, for a copy that has never had a prefix. A region that has just
 * started or joined asks for all its actors at once, over new connections, so a late answer says
 * nothing of the link. Only the heartbeats do.
 */
final class FirstPushWait {
  /**
   * Once a region has served for so long, a sequencer that is late is taken to have lost its store.
   */
  private static final long LASTS_MS = 10_000;

  /** For so long, a region that has never answered this host may simply not have been asked. */
  private static final long UNTRIED_MS = 3000;

  /** Longer than on any healthy link, yet a call made as a partition begins is served in time. */
  static final long SILENT_MS = 1000;

  private FirstPushWait() {}

  /**
   * Whether the sequencer's answer can still be expected. While its region is unknown, which is 0,
   * the search for it may need any region.
   */
  static boolean underWay(Shard shard, int sequencerRegion) {
    if (servedMs(shard) >= LASTS_MS) {
      return false;
    }
    var topology = shard.host().cluster().topology();
    return sequencerRegion != 0
        ? !foundDown(shard, topology.successor(sequencerRegion))
        : !directoryFails(shard)
            && topology.regions().stream()
                .noneMatch(region -> !region.standing().gone() && foundDown(shard, region.id()));
  }

  /** A region that has joined again waits even then, or it would hide its own earlier updates. */
  private static boolean directoryFails(Shard shard) {
    Cluster cluster = shard.host().cluster();
    return shard.host().ofClaims().failedLately()
        && cluster.topology().previousIncarnation(cluster.region()) == 0;
  }

  /** Neither a failover nor a host that returns to a serving region begins a new wait. */
  private static long servedMs(Shard shard) {
    return shard.host().servingTime().elapsedMs();
  }

  static boolean foundDown(Shard shard, int region) {
    Cluster cluster = shard.host().cluster();
    return cluster.silenceMs(region, shard.number()) >= SILENT_MS
        && (cluster.heardFrom(region) || servedMs(shard) >= UNTRIED_MS);
  }
}
