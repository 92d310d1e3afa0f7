package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.guard.GroupMembers;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.guard.PeerCommit;
import dev.tern.store.raft.group.log.BackgroundJobs;
import dev.tern.store.raft.group.log.DurableFolders;
import dev.tern.store.raft.group.log.LogSalvage;
import dev.tern.store.raft.group.log.SegmentLog;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's folder, opened and made consistent. Opening and closing block. */
final class ReplicaStorage {
  /** What the last run found out. */
  enum Doubt {
    NONE,
    /** Rebuild the machine from the snapshot and the log, if the snapshot is sound. */
    MACHINE,
    /**
     * The group has since grown from this one member, or gone on without it: set everything aside.
     */
    OUTGROWN,
    /** It has applied entries that the group lacks: keep it whole, and begin on an empty folder. */
    DIVERGED,
    /** The same, and it was of a second group, which ran in one region beside the true one. */
    RAN_APART
  }

  private interface Mark {
    void write() throws IOException;
  }

  static final String LOG_FOLDER = "log";
  static final String MACHINE_FOLDER = "machine";

  private static final Logger LOG = LoggerFactory.getLogger(ReplicaStorage.class);
  private static final String SNAPSHOTS = "snapshots";
  private static final int MAX_SEGMENT_BYTES = 8 << 20;

  final Path snapshots;
  final HardState ballot;
  final DamagedFiles damage;
  final CommitIndexFile commitMark;
  final PeerCommitFile sightings;
  final TermHistoryFile terms;
  final SnapshotRepair repair;
  final SegmentLog log;
  final ReplicatedStateMachine machine;
  private final GroupSettings settings;
  private final BackgroundJobs background;
  private final Path logFolder;
  private final Path machineFolder;
  private final LogPosition machineAtOpening;
  private volatile @Nullable SnapshotManifest snapshot;

  ReplicaStorage(
      ReplicaContext context,
      ReplicatedStateMachine.Opener opener,
      Doubt doubt,
      Consumer<IOException> onFailure)
      throws IOException {
    this(
        context.settings(),
        context.self(),
        context.background(),
        context.counters(),
        opener,
        doubt,
        onFailure);
  }

  ReplicaStorage(
      GroupSettings settings,
      Address self,
      BackgroundJobs background,
      DiskCounters counters,
      ReplicatedStateMachine.Opener opener,
      Doubt doubt,
      Consumer<IOException> onFailure)
      throws IOException {
    this.settings = settings;
    this.background = background;
    if (doubt == Doubt.RAN_APART) {
      SetAsideFiles.markRanApart(settings.folder());
    }
    if (doubt.compareTo(Doubt.DIVERGED) >= 0) {
      // An earlier run may have done so already, and then failed to open the new folder.
      SetAsideFiles.keepUnlessEmpty(settings.folder());
    }
    Path folder = DurableFolders.create(settings.folder());
    snapshots = folder.resolve(SNAPSHOTS);
    logFolder = folder.resolve(LOG_FOLDER);
    machineFolder = folder.resolve(MACHINE_FOLDER);
    ballot = new HardState(folder, background, onFailure);
    damage = new DamagedFiles(folder);
    sightings = new PeerCommitFile(folder);
    repair = new SnapshotRepair(folder, counters);
    if (doubt == Doubt.OUTGROWN || !readSnapshot(opener, doubt == Doubt.MACHINE)) {
      setEverythingAside();
    }
    DurableFolders.create(snapshots);
    log = openLog(snapshotPosition(), onFailure);
    try {
      terms = new TermHistoryFile(folder, end(), background);
      commitMark = new CommitIndexFile(folder);
      machine = openMachine(opener, doubt != Doubt.NONE);
    } catch (IOException | RuntimeException e) {
      log.close();
      throw e;
    }
    try {
      advanceSnapshot();
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
    // JRaft applies the whole of a log that lists one member, even if that is another node, which
    // may lack the end of it. Nothing from that list on counts on this replica.
    if (isLeftToOne(self) && machine.appliedIndex() < log.rosterIndex()) {
      log.truncateSuffix(log.rosterIndex() - 1);
    }
    machineAtOpening = log.positionAt(machine.appliedIndex());
  }

  /** The furthest that the log or the snapshot in a replica's folder reached. It only reads. */
  static LogPosition furthest(Path folder) throws IOException {
    return SegmentLog.furthest(folder.resolve(LOG_FOLDER))
        .max(SnapshotManifest.furthest(folder.resolve(SNAPSHOTS)));
  }

  /** Throws unless the term and the log can be read. Other readers take that for damage. */
  static void requireReadable(Path folder) throws IOException {
    for (Path part : List.of(folder, folder.resolve(LOG_FOLDER))) {
      for (Path file : DurableFolders.list(part)) {
        if (!Files.isDirectory(file)) {
          try (InputStream in = Files.newInputStream(file)) {
            in.transferTo(OutputStream.nullOutputStream());
          }
        }
      }
    }
  }

  private boolean readSnapshot(ReplicatedStateMachine.Opener opener, boolean everyByte)
      throws IOException {
    try {
      long index = SnapshotManifest.newestIndex(snapshots);
      Path folder = SnapshotManifest.folder(snapshots, index);
      snapshot =
          index == 0 ? null : everyByte ? verifyOrRenew(folder, opener) : repair.read(folder);
      return true;
    } catch (CorruptData e) {
      LOG.warn("Group {} must be copied afresh: {}", settings.name(), e.getMessage());
      return false;
    }
  }

  /** A replica whose machine and log are sound needs no old snapshot, for it can take a new one. */
  private SnapshotManifest verifyOrRenew(Path folder, ReplicatedStateMachine.Opener opener)
      throws IOException {
    SnapshotManifest saved = repair.read(folder);
    try {
      repair.verify(folder);
      return saved;
    } catch (CorruptData found) {
      try (SegmentLog entries = openLog(saved.position(), _ -> {});
          ReplicatedStateMachine tables = opener.open(DurableFolders.create(machineFolder))) {
        SnapshotManifest renewed =
            new SnapshotRenewal(snapshots, repair, entries, tables).replace(saved);
        LOG.warn("Group {} took its snapshot anew, as {}", settings.name(), found.getMessage());
        return renewed;
      } catch (IOException e) {
        throw new CorruptData(found.getMessage() + ", and no new one can be taken: " + e, e);
      }
    }
  }

  /** A log is of no use without the snapshot that it carries on from. */
  private void setEverythingAside() throws IOException {
    Path remains = damage.admit(furthest(settings.folder()));
    Path parity = settings.folder().resolve(SnapshotRepair.FOLDER);
    for (Path part : new Path[] {machineFolder, logFolder, snapshots, parity}) {
      if (Files.exists(part)) {
        Files.move(part, remains.resolve(part.getFileName()));
      }
    }
    DurableFolders.sync(remains);
    DurableFolders.sync(settings.folder());
  }

  private SegmentLog openLog(LogPosition after, Consumer<IOException> onFailure)
      throws IOException {
    int segmentBytes = Math.clamp(settings.snapshotLogBytes() / 16, 4096, MAX_SEGMENT_BYTES);
    return new SegmentLog(logFolder, after, segmentBytes, background, damage::admit, onFailure);
  }

  /**
   * Throws {@link CorruptData} for a damaged machine: it may go only once the snapshot is verified.
   */
  private ReplicatedStateMachine openMachine(ReplicatedStateMachine.Opener opener, boolean rebuild)
      throws IOException {
    LogPosition reached = damage.lost();
    if (!rebuild) {
      ReplicatedStateMachine opened = opener.open(DurableFolders.create(machineFolder));
      long appliedIndex = opened.appliedIndex();
      // If it ran ahead of the log, it holds entries that an operator may be about to give up.
      if (appliedIndex <= end().index()) {
        return opened;
      }
      opened.close();
      reached = reached.max(new LogPosition(end().term(), appliedIndex));
    }
    LOG.warn("Rebuilding the machine of group {}", settings.name());
    // Until the log has those entries again, the machine may be all that is left of them.
    if (!end().reaches(reached)
        && Files.exists(machineFolder)
        && !damage.holds(reached, machineFolder)) {
      Path remains = damage.admit(reached);
      Files.move(machineFolder, remains.resolve(machineFolder.getFileName()));
      DurableFolders.sync(remains);
    }
    // Renamed first, so that a crash cannot leave half a machine.
    Path doomed = settings.folder().resolve("machine-discarded");
    DurableFolders.delete(doomed);
    if (Files.exists(machineFolder)) {
      DurableFolders.delete(Files.move(machineFolder, doomed));
    }
    return opener.open(DurableFolders.create(machineFolder));
  }

  /**
   * A snapshot's machine may hold entries that the log lacks. They are committed, so the disk then
   * ends with them. Otherwise, if the group goes on without it, their indexes could go to new
   * entries, which this machine alone would skip.
   */
  private void advanceSnapshot() throws IOException {
    if (!(snapshot instanceof SnapshotManifest saved) || holdsSince(saved, saved.reachIndex())) {
      return;
    }
    Path folder = SnapshotManifest.folder(snapshots, saved.position().index());
    repair.verify(folder);
    machine.load(SnapshotManifest.machineFiles(folder));
    long index = machine.appliedIndex();
    if (!holdsSince(saved, index)) {
      LOG.info("The snapshot of group {} is ahead of its log, at {}", settings.name(), index);
      snapshot = saved.advanceTo(index, snapshots, repair);
      if (!log.reset(index + 1)) {
        throw new IOException("the log in " + logFolder + " could not be emptied; check the disk");
      }
    }
  }

  private boolean holdsSince(SnapshotManifest saved, long index) {
    LogPosition at = saved.position();
    return index <= at.index() || log.holds(new LogPosition(at.term(), index));
  }

  @Nullable SnapshotManifest snapshot() {
    return snapshot;
  }

  /** Notes a snapshot that has become durable. */
  synchronized void adopt(SnapshotManifest newer) {
    if (newer.position().index() > snapshotPosition().index()) {
      snapshot = newer;
    }
  }

  private LogPosition snapshotPosition() {
    SnapshotManifest newest = snapshot;
    return newest == null ? LogPosition.NONE : newest.position();
  }

  /** The last entry that the machine was given, singly or in a snapshot. */
  LogPosition applied() {
    return log.applied().max(snapshotPosition());
  }

  /** The last entry that this disk shows to have been applied, in this run or an earlier one. */
  LogPosition everApplied() {
    return applied().max(machineAtOpening).max(commitMark.position());
  }

  /** The index of an entry of this log that the disk knows to be committed, or 0. */
  long committedIndex() {
    LogPosition known = commitMark.position().max(log.notedCommitted());
    return log.holds(known) ? known.index() : 0;
  }

  /** What it has seen the other members hold, and what they may see it hold. */
  List<PeerCommit> sightingsWith(Address self) {
    PeerCommit own = new PeerCommit(self, heldCommit());
    return Stream.concat(sightings.latest().stream(), Stream.of(own)).toList();
  }

  /** The last entry that is both committed and durable here. */
  LogPosition heldCommit() {
    // An entry may be applied before it is durable here, and so may all since the end.
    LogPosition applied = everApplied();
    LogPosition end = end();
    return end.reaches(applied) ? applied : end;
  }

  /** The last entry that is durable here. */
  LogPosition end() {
    return log.last().max(snapshotPosition());
  }

  /**
   * Entries that follow a position, from the log or from what damage has left; see {@link
   * LogSalvage}.
   */
  byte[] salvage(LogPosition after) throws IOException {
    byte[] found = LogSalvage.after(after, logFolder);
    for (Path copy : damage.logs()) {
      found = found.length > 0 ? found : LogSalvage.after(after, copy);
    }
    return found;
  }

  /**
   * For a replica that has caught up. Deletes what was set aside, unless the terms have jumped
   * since. To hold its last known entry is not enough then, for damage may hide later ones. A
   * directory that spans regions is given back by them whatever it lacks.
   */
  void forgetDamage() throws IOException {
    long groupTerm = term();
    damage.forget(end -> roster().spansRegions() || !SetAsideFiles.mayBeLastCopy(end, groupTerm));
  }

  /**
   * The marks only help to judge later damage, so a disk that refuses one has not failed.
   *
   * @return why one could not be written, or empty
   */
  String markLog(LogPosition committed) {
    return write(log::markSynced, () -> commitMark.advanceTo(committed), sightings::save);
  }

  /** As {@link #markLog}, for that one mark. */
  String saveSightings() {
    return write(sightings::save);
  }

  private static String write(Mark... marks) {
    String failure = "";
    for (Mark mark : marks) {
      try {
        mark.write();
      } catch (IOException e) {
        failure = e.toString();
      }
    }
    return failure;
  }

  long term() {
    return Math.max(ballot.getTerm(), end().term());
  }

  GroupMembers roster() {
    SnapshotManifest newest = snapshot;
    GroupMembers logged = log.rosterAfter(newest == null ? 0 : newest.position().index());
    return logged.isKnown() || newest == null ? logged : newest.roster();
  }

  /** Whether the newest that this disk has ever held shows the group on other nodes. */
  boolean showsGroupWithout(Address self) {
    GroupMembers roster = roster();
    return roster.isKnown() && !roster.members().contains(self) && end().reaches(damage.lost());
  }

  /**
   * The shortest log that may have a replica's vote. That is its own, unless its own ends a change
   * that removes it. It cannot stand then, and a member that lacks the last step may need its vote.
   * The first step is committed, and whoever has that also needs a majority of the new members, who
   * hold all that was committed since.
   */
  LogPosition leastToVoteFor(Address self) {
    return beforeRemoval(self) instanceof LogPosition step && !isLeftToOne(self) ? step : end();
  }

  /**
   * Whether the log ends a change that leaves the group to one other node. Such a replica votes for
   * no shorter log, since after a restart it would apply the entries that the winner overwrites.
   */
  boolean isLeftToOne(Address self) {
    return roster().members().size() == 1 && beforeRemoval(self) != null;
  }

  private @Nullable LogPosition beforeRemoval(Address self) {
    SnapshotManifest newest = snapshot;
    LogPosition firstStep =
        newest == null
            ? log.beforeChangeEnded(LogPosition.NONE, GroupMembers.UNKNOWN)
            : log.beforeChangeEnded(newest.position(), newest.roster());
    return roster().everyone().contains(self) ? null : firstStep;
  }

  void close() throws IOException {
    background.await(ballot.saved().exceptionally(alreadyReported -> null));
    background.await(terms.saved());
    markLog(applied());
    try {
      machine.close();
    } finally {
      log.close();
    }
  }
}
