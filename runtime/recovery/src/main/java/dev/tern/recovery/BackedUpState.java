package dev.tern.recovery;

import dev.tern.core.directory.Topology;
import dev.tern.core.recovery.LocationReport;
import dev.tern.recovery.BackupSelection.Branch;
import dev.tern.recovery.BackupSelection.Reading;
import java.util.Comparator;

/**
 * A state that an actor could go on from, and the topology under which it was read.
 *
 * @param rank that of its backup, unless it is from disks that may have gone back
 */
record BackedUpState(
    LocationReport sighting, ShardBackup snapshot, Topology then, Branch branch, int rank) {
  static final int UNKNOWN_AGE = -1;

  /** Within a generation, an actor is first handed over and only then resident. */
  static final Comparator<LocationReport> BY_MOVES =
      Comparator.<LocationReport>comparingLong(it -> it.location().generation())
          .thenComparing(LocationReport::kind);

  /** An accepted loss has taken versions back. Of two that are level, stopped disks have more. */
  private static final Comparator<BackedUpState> BY_CONTENTS =
      Comparator.<BackedUpState>comparingLong(it -> it.snapshot().acceptedLosses())
          .thenComparingLong(it -> it.snapshot().version(it.sighting().actor()))
          .thenComparingLong(it -> it.snapshot().clockS())
          .thenComparing(it -> it.rank() == BackedUpState.UNKNOWN_AGE);

  BackedUpState(LocationReport sighting, Reading in) {
    this(
        sighting,
        in.snapshot(),
        in.manifest().topology(),
        in.branch(),
        in.manifest().mayBeStale(in.region()) ? UNKNOWN_AGE : in.source().rank());
  }

  boolean isLaterThan(BackedUpState other) {
    boolean ranked = rank != UNKNOWN_AGE && other.rank != UNKNOWN_AGE;
    return Comparator.comparing(BackedUpState::sighting, BY_MOVES)
            .thenComparingInt(it -> ranked ? it.rank : 0)
            .thenComparing(BY_CONTENTS)
            .compare(this, other)
        > 0;
  }

  String regionName() {
    return then.region(sighting.location().region()) instanceof Topology.Region it ? it.name() : "";
  }
}
