package dev.tern.store.raft.group;

import dev.tern.store.raft.group.guard.Position;
import dev.tern.store.raft.group.guard.Roster;
import dev.tern.store.raft.group.log.Background;
import dev.tern.store.raft.group.log.Folders;
import dev.tern.store.raft.group.log.Salvage;
import dev.tern.store.raft.group.log.SegmentLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's folder, opened and made consistent. Opening and closing block. */
final class Disk {
  /** What the last run found out. */
  enum Doubt {
    NONE,
    /** Rebuild the machine from the snapshot and the log, if the snapshot is sound. */
    MACHINE,
    /** The group has since grown from this one member, or accepted a loss: set everything aside. */
    OUTGROWN
  }

  private static final Logger LOG = LoggerFactory.getLogger(Disk.class);
  private static final int MAX_SEGMENT_BYTES = 8 << 20;

  final Path snapshots;
  final Ballot ballot;
  final Damage damage;
  final SegmentLog log;
  final Machine machine;
  private final GroupSettings settings;
  private final Background background;
  private final Consumer<IOException> onFailure;
  private final Path logFolder;
  private final Path machineFolder;
  private volatile @Nullable Snapshot snapshot;

  Disk(
      GroupSettings settings,
      Machine.Opener opener,
      Doubt doubt,
      Background background,
      Consumer<IOException> onFailure)
      throws IOException {
    this.settings = settings;
    this.background = background;
    this.onFailure = onFailure;
    Path folder = Folders.create(settings.folder());
    snapshots = folder.resolve("snapshots");
    logFolder = folder.resolve("log");
    machineFolder = folder.resolve("machine");
    ballot = new Ballot(folder, background, onFailure);
    damage = new Damage(folder.resolve("damaged"));
    if (doubt == Doubt.OUTGROWN || !readSnapshot(doubt == Doubt.MACHINE)) {
      setEverythingAside();
    }
    Folders.create(snapshots);
    log = openLog(snapshotPosition());
    try {
      machine = openMachine(opener, doubt != Doubt.NONE);
    } catch (IOException | RuntimeException e) {
      log.close();
      throw e;
    }
  }

  private boolean readSnapshot(boolean everyByte) throws IOException {
    try {
      Snapshot newest = Snapshot.newest(snapshots);
      if (newest != null && everyByte) {
        newest.verify(Snapshot.folder(snapshots, newest.position().index()));
      }
      snapshot = newest;
      return true;
    } catch (Corrupt e) {
      LOG.warn("Group {} must be copied afresh: {}", settings.name(), e.getMessage());
      return false;
    }
  }

  /** A log is of no use without the snapshot that it carries on from. */
  private void setEverythingAside() throws IOException {
    Position end = SegmentLog.furthest(logFolder).max(Snapshot.furthest(snapshots));
    Path remains = damage.admit(end);
    for (Path part : new Path[] {machineFolder, logFolder, snapshots}) {
      if (Files.exists(part)) {
        Files.move(part, remains.resolve(part.getFileName()));
      }
    }
    Folders.sync(settings.folder());
  }

  private SegmentLog openLog(Position after) throws IOException {
    int segmentBytes = Math.clamp(settings.snapshotLogBytes() / 16, 4096, MAX_SEGMENT_BYTES);
    return new SegmentLog(logFolder, after, segmentBytes, background, damage::admit, onFailure);
  }

  private Machine openMachine(Machine.Opener opener, boolean rebuild) throws IOException {
    if (!rebuild) {
      try {
        Machine opened = opener.open(Folders.create(machineFolder));
        // If it ran ahead of the log, it holds entries that an operator may be about to give up.
        if (opened.appliedIndex() <= end().index()) {
          return opened;
        }
        opened.close();
      } catch (Corrupt e) {
        LOG.warn("Rebuilding the machine of group {}: {}", settings.name(), e.getMessage());
      }
    }
    // Renamed first, so that a crash cannot leave half a machine.
    Path doomed = settings.folder().resolve("machine-discarded");
    Folders.delete(doomed);
    if (Files.exists(machineFolder)) {
      Folders.delete(Files.move(machineFolder, doomed));
    }
    return opener.open(Folders.create(machineFolder));
  }

  @Nullable Snapshot snapshot() {
    return snapshot;
  }

  /** Notes a snapshot that has become durable. */
  synchronized void adopt(Snapshot newer) {
    if (newer.position().index() > snapshotPosition().index()) {
      snapshot = newer;
    }
  }

  private Position snapshotPosition() {
    Snapshot newest = snapshot;
    return newest == null ? Position.NONE : newest.position();
  }

  /** The last entry that is durable here. */
  Position end() {
    return log.last().max(snapshotPosition());
  }

  /**
   * Entries that follow a position, from the log or from what damage has left; see {@link Salvage}.
   */
  byte[] salvage(Position after) throws IOException {
    byte[] found = Salvage.after(after, logFolder);
    for (Path remains : damage.remains()) {
      for (Path copy : List.of(remains, remains.resolve(logFolder.getFileName()))) {
        found = found.length > 0 ? found : Salvage.after(after, copy);
      }
    }
    return found;
  }

  long term() {
    return Math.max(ballot.getTerm(), end().term());
  }

  Roster roster() {
    Snapshot newest = snapshot;
    Roster logged = log.rosterAfter(newest == null ? 0 : newest.position().index());
    return logged.isKnown() || newest == null ? logged : newest.roster();
  }

  void close() throws IOException {
    background.await(ballot.saved().exceptionally(alreadyReported -> null));
    try {
      machine.close();
    } finally {
      log.close();
    }
  }
}
