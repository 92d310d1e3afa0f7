package dev.tern.store.raft.group;

import dev.tern.store.raft.group.guard.LogPosition;
import java.io.IOException;

/** A replica holds entries that may have been confirmed, and that its group's log does not have. */
final class LogDiverged extends IOException {
  private static final long serialVersionUID = 1;

  LogDiverged(LogPosition applied, LogPosition ofLeader) {
    this("this replica has applied %s, and its leader has %s".formatted(applied, ofLeader));
  }

  LogDiverged(LogPosition end) {
    this(
        "this replica holds %s, and its leader knows another term of the same number as one of its own"
            .formatted(end));
  }

  static LogDiverged fromMajority(LogPosition end) {
    return new LogDiverged(
        "this replica holds %s, and a majority runs with another history".formatted(end));
  }

  static LogDiverged fromOtherRegions(LogPosition end) {
    return new LogDiverged(
        "this replica holds %s, and other regions' members have another history".formatted(end));
  }

  /** Of a log that cannot be compared with its group's. */
  static LogDiverged perhaps(LogPosition end, String why) {
    return new LogDiverged(
        "this replica holds %s, and %s".formatted(end, why),
        "nothing shows that it is of the group's history");
  }

  private LogDiverged(String finding) {
    this(finding, "the group went on from older disks and may have lost confirmed updates");
  }

  private LogDiverged(String finding, String conclusion) {
    super(
        "%s, so %s. The replica is kept aside and copied afresh: see TernDataKept in the runbooks"
            .formatted(finding, conclusion));
  }
}
