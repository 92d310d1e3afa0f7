package dev.tern.recovery;

import dev.tern.core.Limits;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.store.StoppedStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Accounts for each shard of the lost regions' last copies: their standbys, and their own stopped
 * disks. Those are later than any backup, and no restore can add to one that has ended. So each
 * shard must be in a copy that is used, or be given up by name. A copy of a standby must be proved
 * to reach as far as the standby does. It reads nothing and changes nothing.
 */
public final class RestoreAccount {
  /** What an operator may give up. */
  public enum Waiver {
    /** Whatever a lost region's standby or spare holds, and no copy of the standby does. */
    STANDBY,
    /** Only what its spare holds beyond the standby, whose copies must still be whole. */
    SPARE,
    /** The shards that saves of stopped disks lack, or hold only as they were earlier. */
    MISSING_SHARDS
  }

  /** A backup of stopped disks that the restore uses. */
  public record StoppedSource(Path path, int region, DiskContents disks) {}

  private RestoreAccount() {}

  /** Throws, and names all that is unaccounted for, unless the restore may go on. */
  static void require(Topology topology, BackupSelection backups, Set<Waiver> waived) {
    List<StoppedSource> stopped =
        backups.used().stream()
            .filter(it -> it.manifest().stopped() && backups.givenUpIn(it.manifest()).isEmpty())
            .map(
                it ->
                    new StoppedSource(
                        it.folder().path(), it.manifest().regions().getFirst(), it.disks()))
            .toList();
    List<String> open = new ArrayList<>();
    for (Topology.Region lost : LostRegions.open(topology)) {
      open.addAll(objections(topology, lost, stopped, waived));
    }
    if (!open.isEmpty()) {
      throw new RecoveryFailed(String.join("\n", open) + "\nNothing was changed.");
    }
  }

  /** A sentence for each thing that a restore of one region would give up unasked. */
  public static List<String> objections(
      Topology topology, Topology.Region lost, List<StoppedSource> sources, Set<Waiver> waived) {
    List<StoppedSource> own = sources.stream().filter(it -> it.region() == lost.id()).toList();
    List<String> found = new ArrayList<>();
    Standby plan = lost.standby();
    boolean hadStandby = plan.phase() != Standby.Phase.OFF && plan.groups() > 0;
    if (hadStandby && !waived.contains(Waiver.STANDBY)) {
      List<StoppedSource> copies = own.stream().filter(it -> isLastStandby(it, plan)).toList();
      if (gapsIn(copies) > 0) {
        found.add(unreadStandby(topology, lost, copies.isEmpty() ? 0 : gapsIn(copies)));
      } else if (unprovedIn(copies, plan) > 0) {
        found.add(unprovedStandby(lost, copies));
      }
      if (lost.lastCopies().spare() && !waived.contains(Waiver.SPARE)) {
        found.add(
            "The spare of %s may hold updates that 'tern lose' could not pass on to the standby, since one of the two did not answer. No restore can read a spare. Give them up with --without-spare."
                .formatted(lost.name()));
      }
    }
    if (lost.lastCopies().disks()
        && own.stream().allMatch(it -> it.disks().standby() != null)
        && !waived.contains(Waiver.MISSING_SHARDS)) {
      found.add(
          "'tern lose' was told of stopped disks of %s, which may hold its last updates, and no backup here is of them. Save them with 'tern backup --stopped NODE.toml%s', and add that with --from. If they are gone, repeat the command with --without-missing-shards."
              .formatted(lost.name(), Leftovers.guestOption(lost)));
    }
    // What a standby's copy lacks has been asked about above.
    boolean anyOther = own.stream().anyMatch(it -> it.disks().standby() == null || !hadStandby);
    if (anyOther && gapsIn(own) > 0 && !waived.contains(Waiver.MISSING_SHARDS)) {
      found.add(
          "The stopped disks in %s may lack %d of the %d shards, or their last updates. Those would go back to an earlier backup, or start afresh. If other nodes have replicas, save them too. If none has, repeat the command with --without-missing-shards."
              .formatted(
                  own.stream().map(StoppedSource::path).toList(), gapsIn(own), Limits.SHARDS));
    }
    return found;
  }

  /** How many shards are whole in none of them. */
  private static int gapsIn(List<StoppedSource> sources) {
    Set<Integer> gaps = new HashSet<>(IntStream.range(0, Limits.SHARDS).boxed().toList());
    sources.forEach(it -> gaps.retainAll(it.disks().gaps()));
    return gaps.size();
  }

  /** How many shards none of these copies is proved to hold as the standby last did. */
  private static int unprovedIn(List<StoppedSource> copies, Standby plan) {
    Set<Integer> proved = new HashSet<>();
    for (StoppedSource source : copies) {
      StoppedStore.StandbyCopy copy = Objects.requireNonNull(source.disks().standby());
      Set<Integer> last = new HashSet<>(copy.complete());
      // A promotion adds the spare's entries after its seal.
      if (plan.phase() != Standby.Phase.PROMOTING) {
        last.addAll(copy.sealed());
      }
      last.removeAll(source.disks().gaps());
      proved.addAll(last);
    }
    return Limits.SHARDS - proved.size();
  }

  private static String unprovedStandby(Topology.Region lost, List<StoppedSource> copies) {
    return "The copies of the standby of %s in %s may end before it does, in %d of the shards: they were taken before 'tern lose', or from a node that was behind, or that command did not reach the standby. Save it again with 'tern backup --stopped NODE.toml --guest %s', from a node that ran during 'tern lose', and add that with --from. If that is refused too, name most of each group's nodes in one such command. Each must have run since the loss. If that cannot be done, add a new copy from every node that is left, and give up anything later with --without-standby."
        .formatted(
            lost.name(),
            copies.stream().map(StoppedSource::path).toList(),
            unprovedIn(copies, lost.standby()),
            folderOf(lost));
  }

  private static String folderOf(Topology.Region lost) {
    Standby plan = lost.standby();
    return "guest-%d-site-%s"
        .formatted(
            lost.id(),
            plan.region() == 0 ? "..." : (plan.siteTerm() + 1) + "-since-" + plan.regionSince());
  }

  /**
   * A standby that its region has given up keeps its copy, and the term in which it was last fed.
   */
  private static boolean isLastStandby(StoppedSource source, Standby plan) {
    return source.disks().standby() instanceof StoppedStore.StandbyCopy copy
        && (plan.region() == 0 || copy.since() == plan.regionSince())
        && (plan.phase() == Standby.Phase.FILLING || copy.term() == plan.term());
  }

  private static String unreadStandby(Topology topology, Topology.Region lost, int lacking) {
    Standby plan = lost.standby();
    return "%s had a standby%s, which is later than any backup%s. Stop a store node there for each of its groups, save them with 'tern backup --stopped NODE.toml --stopped ... --guest %s', and add that with --from. If it is destroyed, or was never filled, repeat the command with --without-standby."
        .formatted(
            lost.name(),
            topology.region(plan.region()) instanceof Topology.Region it ? " in " + it.name() : "",
            lacking == 0 ? "" : ", and the copies of it lack " + lacking + " of the shards",
            folderOf(lost));
  }
}
