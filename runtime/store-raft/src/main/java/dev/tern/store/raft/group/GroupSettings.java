package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.scrub.ScrubSettings;
import java.nio.file.Path;
import java.util.List;

/**
 * How one replica of a group runs.
 *
 * @param name the same on every member: letters, digits, dashes and underscores
 * @param folder holds this replica's log, snapshots and machine, and nothing else
 * @param contacts whom to ask when the disk names no members
 * @param founding whether this very disk is one of those that found the group with the contacts,
 *     and has not done so yet
 * @param electionTimeoutMs the silence after which a leader is replaced
 * @param snapshotLogBytes how much the log grows between snapshots
 * @param batchGapUs the least time between a leader's rounds of entries and barriers
 */
public record GroupSettings(
    String name,
    Path folder,
    List<Address> contacts,
    boolean founding,
    int electionTimeoutMs,
    long snapshotLogBytes,
    int batchGapUs,
    ScrubSettings scrub) {
  /** How long members that have all restarted listen for nodes that may have replaced them. */
  public static final int COLD_LISTEN_MS = 800;

  private static final int REGION_ELECTION_TIMEOUT_MS = 400;
  private static final int WIDE_AREA_ELECTION_TIMEOUT_MS = 1500;
  private static final long SNAPSHOT_LOG_BYTES = 128 << 20;
  private static final int BATCH_GAP_US = 2000;

  public GroupSettings {
    if (!name.matches("[a-zA-Z][a-zA-Z0-9_-]*")) {
      throw new IllegalArgumentException(
          "name the group with letters, digits, dashes and underscores, not '" + name + "'");
    }
    if (contacts.isEmpty()) {
      throw new IllegalArgumentException("give the group " + name + " at least one member");
    }
    contacts = List.copyOf(contacts);
  }

  /**
   * One of a group's first members, on its first disk. On any other it must be {@link #joining}.
   */
  public static GroupSettings founding(String name, Path folder, List<Address> founders) {
    return new GroupSettings(
        name,
        folder,
        founders,
        true,
        REGION_ELECTION_TIMEOUT_MS,
        SNAPSHOT_LOG_BYTES,
        BATCH_GAP_US,
        ScrubSettings.DEFAULT);
  }

  /** A replica of a group that exists. If its disk is empty, it counts as having forgotten. */
  public static GroupSettings joining(String name, Path folder, List<Address> contacts) {
    return new GroupSettings(
        name,
        folder,
        contacts,
        false,
        REGION_ELECTION_TIMEOUT_MS,
        SNAPSHOT_LOG_BYTES,
        BATCH_GAP_US,
        ScrubSettings.DEFAULT);
  }

  /** For members that are hundreds of milliseconds apart. */
  public GroupSettings wideArea() {
    return withElectionTimeoutMs(WIDE_AREA_ELECTION_TIMEOUT_MS);
  }

  boolean isWideArea() {
    return electionTimeoutMs >= WIDE_AREA_ELECTION_TIMEOUT_MS;
  }

  public GroupSettings withElectionTimeoutMs(int timeoutMs) {
    return new GroupSettings(
        name, folder, contacts, founding, timeoutMs, snapshotLogBytes, batchGapUs, scrub);
  }

  public GroupSettings withSnapshotLogBytes(long bytes) {
    return new GroupSettings(
        name, folder, contacts, founding, electionTimeoutMs, bytes, batchGapUs, scrub);
  }

  public GroupSettings withBatchGapUs(int gapUs) {
    return new GroupSettings(
        name, folder, contacts, founding, electionTimeoutMs, snapshotLogBytes, gapUs, scrub);
  }

  public GroupSettings withScrub(ScrubSettings scrubbing) {
    return new GroupSettings(
        name,
        folder,
        contacts,
        founding,
        electionTimeoutMs,
        snapshotLogBytes,
        batchGapUs,
        scrubbing);
  }
}
