package dev.tern.store.raft.group;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import dev.tern.api.spi.Input;
import dev.tern.core.port.Address;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.guard.RejoinGuard;
import dev.tern.store.raft.group.log.BackgroundJobs;
import dev.tern.store.raft.group.log.DurableFolders;
import dev.tern.store.raft.group.log.LogSalvage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica that does not run, opened in a copy so that its own folder stays as it is. Nobody can
 * say which of its last entries were committed, so all of them count. Every method blocks.
 */
public final class StoppedReplica implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StoppedReplica.class);

  private final Path copy;
  private final Address self;
  private final ReplicaStorage disk;
  private final ReplicatedStateMachine.Opener opener;

  /** Tables that reach past a gap in every log, which then carries on from them; or null. */
  private @Nullable ReplicatedStateMachine tables;

  private LogPosition tablesAt = LogPosition.NONE;
  private long replayed;

  /**
   * @param copy a folder that does not exist yet, and is deleted on closing
   */
  public StoppedReplica(
      Path replica,
      Path copy,
      Address self,
      BackgroundJobs background,
      ReplicatedStateMachine.Opener opener)
      throws IOException {
    this.copy = copy;
    this.self = self;
    this.opener = opener;
    copyTree(replica, copy);
    GroupSettings settings = GroupSettings.joining("stopped", copy, List.of(self));
    // The machine is rebuilt, since it may be damaged where only a read would find that out.
    disk =
        new ReplicaStorage(
            settings,
            self,
            background,
            new DiskCounters(),
            opener,
            ReplicaStorage.Doubt.MACHINE,
            _ -> {});
    try {
      salvageFrom(List.of(this));
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private static void copyTree(Path from, Path to) throws IOException {
    Files.createDirectories(to);
    for (Path part : DurableFolders.list(from)) {
      Path target = to.resolve(part.getFileName().toString());
      if (Files.isDirectory(part)) {
        copyTree(part, target);
      } else {
        Files.copy(part, target);
      }
    }
  }

  /**
   * Of a group's replicas, those that hold something which no other does, the furthest first. That
   * is one, unless the group went on from old disks: their later term then stands for nothing that
   * a newer disk has. Damaged logs are first mended from the others, and then from their tables.
   */
  public static List<StoppedReplica> histories(List<StoppedReplica> replicas) throws IOException {
    for (StoppedReplica replica : replicas) {
      if (replica.isCutShort()) {
        replica.mend(Stream.concat(Stream.of(replica), replicas.stream()).toList());
      }
    }
    List<StoppedReplica> histories = new ArrayList<>();
    Comparator<StoppedReplica> order =
        Comparator.comparing(StoppedReplica::end).thenComparing(StoppedReplica::knowsItsTerms);
    for (StoppedReplica replica : replicas.stream().sorted(order.reversed()).toList()) {
      if (!replica.end().equals(LogPosition.NONE)
          && histories.stream().allMatch(replica::forksFrom)) {
        histories.add(replica);
      }
    }
    return histories;
  }

  private void mend(List<StoppedReplica> sources) throws IOException {
    salvageFrom(sources);
    for (Path folder : disk.damage.machinesBeyond(end())) {
      if (goesOnFrom(folder)) {
        salvageFrom(sources);
      }
    }
  }

  /** An entry that is damaged in every log may have been applied to tables that are sound. */
  private boolean goesOnFrom(Path folder) throws IOException {
    if (!(openIfSound(folder) instanceof ReplicatedStateMachine found)) {
      return false;
    }
    long index = found.appliedIndex();
    if (index <= end().index()) {
      found.close();
      return false;
    }
    closeTables();
    tables = found;
    long term = 0;
    for (Path log : disk.damage.logs()) {
      term = Math.max(term, LogSalvage.termAt(index, log));
    }
    tablesAt = new LogPosition(term == 0 ? disk.damage.lost().term() : term, index);
    if (!disk.log.reset(index + 1)) {
      throw new IOException("cannot write to " + copy + "; check its room");
    }
    return true;
  }

  private @Nullable ReplicatedStateMachine openIfSound(Path folder) {
    ReplicatedStateMachine machine = null;
    try {
      machine = opener.open(folder);
      for (Path file : machine.files()) {
        machine.verify(file);
      }
      return machine;
    } catch (IOException e) {
      LOG.warn("The tables in {} are of no use: {}", folder, e.toString());
      if (machine != null) {
        machine.close();
      }
      return null;
    }
  }

  private void closeTables() {
    if (tables != null) {
      tables.hurry();
      tables.close();
    }
  }

  private void salvageFrom(List<StoppedReplica> sources) throws IOException {
    for (byte[] found = nextIn(sources); found.length > 0; found = nextIn(sources)) {
      if (disk.log.appendEntries(LogSalvage.entries(end(), found)) == 0) {
        throw new IOException("cannot write to " + copy + "; check its room");
      }
    }
  }

  private byte[] nextIn(List<StoppedReplica> sources) throws IOException {
    byte[] found = {};
    for (StoppedReplica source : sources) {
      found = found.length > 0 ? found : source.disk.salvage(end());
    }
    return found;
  }

  /**
   * Whether it shows that a replica which goes further lacks something that was committed here. A
   * deposed leader's last entries do not count, and nor does what an operator has given up.
   */
  private boolean forksFrom(StoppedReplica further) {
    if (RejoinGuard.predatesLoss(end(), further.end())) {
      return false;
    }
    LogPosition known = disk.everApplied().max(disk.log.notedCommitted());
    LogPosition committed = end().reaches(known) ? known : end();
    TermHistory theirs = further.disk.terms.lineage();
    return disk.terms.lineage().forksFrom(theirs, end())
        || Stream.of(
                further.end(),
                further.disk.applied(),
                further.disk.log.positionAt(committed.index()),
                theirs.nearest(committed, further.end()))
            .anyMatch(it -> committed.index() > 0 && it.term() > 0 && committed.contradicts(it));
  }

  /** A log that was mended from another may end in a term that its own lineage lacks. */
  private boolean knowsItsTerms() {
    return disk.terms.lineage().termAt(end().index()) == end().term();
  }

  /** Whether damage keeps it from reaching entries that its disk had. */
  public boolean isCutShort() {
    return !end().reaches(disk.damage.lost());
  }

  /** Whether damage has taken entries from it that none of these others reaches. */
  public boolean wentBeyond(List<StoppedReplica> others) {
    return isCutShort() && others.stream().noneMatch(it -> it.end().reaches(disk.damage.lost()));
  }

  /** The last entry that it can apply, or {@code NONE}. */
  public LogPosition end() {
    return disk.end().max(tablesAt);
  }

  /** All its entries, whether or not they were committed. */
  public CommittedLog log() {
    return new CommittedLog(disk.log, disk.log.last());
  }

  /** The last index up to which it knows its entries to be committed. */
  public long committedIndex() {
    LogPosition end = end();
    // A mark may lie beyond the end of a log that is slow or damaged.
    return Stream.of(disk.everApplied(), disk.log.notedCommitted(), tablesAt)
        .map(it -> it.term() == end.term() && it.index() > end.index() ? end : it)
        .filter(it -> it.equals(end) || disk.log.holds(it))
        .mapToLong(LogPosition::index)
        .max()
        .orElse(0);
  }

  /**
   * Whether this, the furthest of these replicas, must have every entry that the group committed.
   * They must be most of its members. One that has lost entries does not count, and nor does one
   * that never saw this log's last term, since it may be an old copy.
   */
  public boolean isFurthestOfMost(List<StoppedReplica> replicas) {
    List<Address> sound =
        replicas.stream()
            .filter(it -> !it.isCutShort() && !CatchUpMarker.isIn(it.copy))
            .filter(it -> it.disk.term() >= end().term())
            .map(it -> it.self)
            .toList();
    return disk.roster().hasMajority(sound::contains);
  }

  /** Brings the machine to the {@link #end}, and returns it. */
  public ReplicatedStateMachine replay() throws IOException {
    return replayThrough(end().index());
  }

  /** The same, as far as an index, unless it is beyond that already. */
  public ReplicatedStateMachine replayThrough(long last) throws IOException {
    ReplicatedStateMachine machine = tables == null ? disk.machine : tables;
    if (replayed == 0 && tables == null && disk.snapshot() instanceof SnapshotManifest snapshot) {
      replayed = snapshot.position().index();
      machine.load(
          SnapshotManifest.machineFiles(SnapshotManifest.folder(disk.snapshots, replayed)));
    }
    replayed = Math.max(replayed, machine.appliedIndex());
    while (replayed < last) {
      long index = ++replayed;
      if (!(disk.log.getEntry(index) instanceof LogEntry entry)) {
        throw new IOException("entry " + index + " in " + copy + " cannot be read; check the disk");
      }
      if (entry.getType() == EntryType.ENTRY_TYPE_DATA) {
        ByteBuffer data = entry.getData();
        Input body =
            new Input(data.array(), data.arrayOffset() + data.position(), data.remaining());
        machine.apply(index, entry.getId().getTerm(), body);
        machine.endBatch();
      }
    }
    return machine;
  }

  @Override
  public void close() throws IOException {
    closeTables();
    disk.machine.hurry();
    disk.close();
    DurableFolders.delete(copy);
  }
}
