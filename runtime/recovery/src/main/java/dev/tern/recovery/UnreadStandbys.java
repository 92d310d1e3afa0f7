package dev.tern.recovery;

import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import java.util.List;

/**
 * The standbys of lost regions that a restore was not given. One that could not be promoted is
 * still later than any backup, and no later restore can add to one that has ended.
 */
public final class UnreadStandbys {
  private UnreadStandbys() {}

  /** Throws unless each lost region that had a standby has a copy of it among the backups. */
  public static void requireNone(Topology topology, List<BackupManifest> backups) {
    for (Topology.Region lost : LostRegions.open(topology)) {
      if (hadStandby(lost) && backups.stream().noneMatch(it -> isStandbyOf(lost, it))) {
        throw new RecoveryFailed(
            "%s had a standby%s, which is later than any backup. Nothing was changed. Stop a store node there, save it with 'tern backup --stopped NODE.toml --guest guest-%d-site-...', and add that with --from. If it is destroyed, or was never filled, repeat tern restore with --without-standby."
                .formatted(lost.name(), place(topology, lost.standby()), lost.id()));
      }
    }
  }

  private static boolean hadStandby(Topology.Region region) {
    return region.standby().phase() != Standby.Phase.OFF && region.standby().groups() > 0;
  }

  /** Of all stopped disks, only a standby's hold nothing that is unshipped. */
  private static boolean isStandbyOf(Topology.Region region, BackupManifest backup) {
    return backup.stopped()
        && backup.regions().contains(region.id())
        && !backup.unshipped().contains(region.id());
  }

  private static String place(Topology topology, Standby plan) {
    return topology.region(plan.region()) instanceof Topology.Region it ? " in " + it.name() : "";
  }
}
