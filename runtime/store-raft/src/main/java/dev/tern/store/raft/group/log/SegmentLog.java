package dev.tern.store.raft.group.log;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import dev.tern.core.Check;
import dev.tern.store.raft.group.guard.GroupMembers;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.jraft.PeerIds;
import dev.tern.store.raft.group.scrub.ReadPacer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * JRaft's log, with one write and one fdatasync a batch. JRaft's disk thread is the only writer,
 * and readers never wait for it.
 */
public final class SegmentLog implements LogStorage, Closeable {
  /** Keeps what is left of a damaged log. */
  public interface Quarantine {
    /** Durably notes that the log once reached a position, and returns an empty folder. */
    Path admit(LogPosition lost) throws IOException;
  }

  private interface Change {
    void make() throws IOException;
  }

  private record Listed(long term, GroupMembers roster) {}

  /**
   * The kernel caches a file in pieces as large as the writes that first filled it, and walks a
   * whole piece for each later write and fsync within it.
   */
  static final int WRITE_BYTES = 64 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(SegmentLog.class);
  private static final long ALARMING_SYNC_MS = 1_000;

  private final Path folder;
  private final int segmentBytes;
  private final Consumer<IOException> onFailure;
  private final BackgroundJobs background;
  private final SegmentPool spares;
  private final NavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();
  private final NavigableMap<Long, Listed> rosters = new ConcurrentSkipListMap<>();
  private final RecentEntries recent = new RecentEntries();
  private final ByteBuffer staging = ByteBuffer.allocateDirect(WRITE_BYTES);

  /** Null when the next append must start a segment. */
  private @Nullable Segment tail;

  private volatile long keepFromIndex;

  /** The last entry that must go from every file, or -1. */
  private volatile long unwantedIndex = -1;

  /** The segments from here on lie in files that have never held an earlier entry. */
  private volatile long freshFromIndex;

  private volatile long purgedBelowIndex;
  private LogPosition notedCommitted = LogPosition.NONE;
  private volatile long nextIndex;
  private volatile long readerIndex = Long.MAX_VALUE;
  private volatile long readerBytes;
  private volatile LogPosition last = LogPosition.NONE;
  private volatile LogPosition applied = LogPosition.NONE;
  private volatile Consumer<LogPosition> onSynced = _ -> {};
  private volatile long writtenBytes;

  /** In all segments but the newest. Every tick asks, and a standby's log has hundreds. */
  private volatile long earlierBytes;

  private volatile long lastSyncNanos;
  private volatile long syncStartNanos;
  private volatile boolean syncing;

  /** Opens a log that carries on from a snapshot, or from {@code NONE}. */
  public SegmentLog(
      Path folder,
      LogPosition snapshot,
      int segmentBytes,
      BackgroundJobs background,
      Quarantine quarantine,
      Consumer<IOException> onFailure)
      throws IOException {
    this.folder = DurableFolders.create(folder);
    this.segmentBytes = segmentBytes;
    this.background = background;
    this.onFailure = onFailure;
    long next = snapshot.index() + 1;
    long sinceSnapshotBytes = 0;
    for (Segment segment : LogRecovery.run(folder, snapshot, quarantine, this::noteRecovered)) {
      segments.put(segment.firstIndex, segment);
      next = segment.nextIndex();
      last = segment.last();
      sinceSnapshotBytes += segment.firstIndex > snapshot.index() ? segment.usedBytes() : 0;
    }
    measureEarlier();
    nextIndex = next;
    writtenBytes = sinceSnapshotBytes;
    rosters.headMap(getFirstLogIndex()).clear();
    rosters.tailMap(next).clear();
    spares = new SegmentPool(folder, segmentBytes, background);
  }

  /** The furthest that the log in a folder is known to have reached. It is left as it is. */
  public static LogPosition furthest(Path folder) throws IOException {
    LogPosition furthest = SyncedIndexFile.read(folder);
    for (Path path : DurableFolders.list(folder)) {
      if (Segment.isSegment(path)) {
        try (Segment segment = Segment.openToRead(path)) {
          furthest = furthest.max(segment.scan(frame -> {})).max(segment.last());
        }
      }
    }
    return furthest;
  }

  /** The last fsynced entry, or {@code NONE}. */
  public LogPosition last() {
    return last;
  }

  /** The listener hears of each fsynced batch on the writer's thread, before anything counts it. */
  public void onSynced(Consumer<LogPosition> listener) {
    onSynced = listener;
  }

  /** Whether the log has this very entry, and so all that went before it in any other log. */
  public boolean holds(LogPosition entry) {
    return !entry.equals(LogPosition.NONE) && positionAt(entry.index()).equals(entry);
  }

  /** The entry that the log has at an index, or {@code NONE}. */
  public LogPosition positionAt(long index) {
    Map.Entry<Long, Segment> holder = segments.floorEntry(index);
    return holder != null && index < holder.getValue().nextIndex()
        ? holder.getValue().position(index)
        : LogPosition.NONE;
  }

  /**
   * Notes on the disk how far the log is fsynced; see {@link SyncedIndexFile}. Any thread may call
   * it.
   */
  public void markSynced() throws IOException {
    SyncedIndexFile.write(folder, last);
  }

  /** Notes an entry that is committed, and that no leader may therefore overwrite. */
  public void noteApplied(LogPosition entry) {
    applied = entry;
  }

  public LogPosition applied() {
    return applied;
  }

  /** The newest entry that a batch knew to be committed, of those found at the opening. */
  public LogPosition notedCommitted() {
    return notedCommitted;
  }

  /** The first index of each segment. */
  public List<Long> segments() {
    return List.copyOf(segments.keySet());
  }

  /** Reads a segment from the disk, and returns the index of an entry that is damaged, or 0. */
  public long scrub(long firstIndex, ReadPacer pacer) throws IOException {
    Segment segment = segments.get(firstIndex);
    if (segment == null) {
      return 0;
    }
    long damaged;
    try {
      damaged = segment.scrub(pacer);
    } catch (NoSuchFileException e) {
      damaged = firstIndex;
    }
    // Unless it has been dropped meanwhile, and its file put to other use.
    return segment.equals(segments.get(firstIndex)) ? damaged : 0;
  }

  /** The newest members named after an index. */
  public GroupMembers rosterAfter(long index) {
    Map.Entry<Long, Listed> newest = rosters.lastEntry();
    return newest == null || newest.getKey() <= index
        ? GroupMembers.UNKNOWN
        : newest.getValue().roster();
  }

  /** Where the newest list of members is, or 0. */
  public long rosterIndex() {
    Map.Entry<Long, Listed> newest = rosters.lastEntry();
    return newest == null ? 0 : newest.getKey();
  }

  /**
   * Where a change of members stood just before the newest list ended it, or null if that list ends
   * none.
   *
   * @param snapshot stands for every entry up to it
   * @param ofSnapshot the members there
   */
  public @Nullable LogPosition beforeChangeEnded(LogPosition snapshot, GroupMembers ofSnapshot) {
    Map.Entry<Long, Listed> newest = rosters.lastEntry();
    if (newest == null
        || newest.getKey() <= snapshot.index()
        || newest.getValue().roster().isChanging()) {
      return null;
    }
    Map.Entry<Long, Listed> before = rosters.lowerEntry(newest.getKey());
    if (before == null || before.getKey() <= snapshot.index()) {
      return ofSnapshot.isChanging() ? snapshot : null;
    }
    return before.getValue().roster().isChanging()
        ? new LogPosition(before.getValue().term(), before.getKey())
        : null;
  }

  /** Bytes appended since the snapshot that the log was opened with. */
  public long writtenBytes() {
    return writtenBytes;
  }

  public long sizeBytes() {
    Map.Entry<Long, Segment> newest = segments.lastEntry();
    return newest == null ? 0 : earlierBytes + newest.getValue().usedBytes();
  }

  /** Call it whenever a segment has come or gone. */
  private void measureEarlier() {
    earlierBytes =
        segments.descendingMap().values().stream().skip(1).mapToLong(Segment::usedBytes).sum();
  }

  /** How long the last append took, or the one under way has taken if that is longer. */
  public long syncMs() {
    return Math.max(lastSyncNanos, syncing ? background.nanos() - syncStartNanos : 0) / 1_000_000;
  }

  public boolean isSyncing() {
    return syncing;
  }

  @Override
  public boolean init(LogStorageOptions options) {
    rosters.forEach(
        (index, listed) ->
            options
                .getConfigurationManager()
                .add(
                    new ConfigurationEntry(
                        new LogId(index, listed.term()),
                        PeerIds.configuration(listed.roster().members()),
                        PeerIds.configuration(listed.roster().former()))));
    return true;
  }

  @Override
  public long getFirstLogIndex() {
    Map.Entry<Long, Segment> first = segments.firstEntry();
    return first == null ? nextIndex : first.getKey();
  }

  @Override
  public long getLastLogIndex() {
    return nextIndex - 1;
  }

  @Override
  public @Nullable LogEntry getEntry(long index) {
    try {
      return read(index);
    } catch (IOException e) {
      onFailure.accept(e);
      return null;
    }
  }

  /** For a reader beside JRaft, under which the entry may be dropped. That is no failure. */
  public @Nullable LogEntry peek(long index) {
    try {
      return read(index);
    } catch (IOException e) {
      return null;
    }
  }

  /** Whether a log that grows has new files filled with zeros first, which writes it twice. */
  public void prepareSegments(boolean on) {
    spares.fillNew(on);
  }

  /** Drops no entry from this index on, unless the log has more bytes than this. */
  public void keepForReader(long index, long mostBytes) {
    readerBytes = mostBytes;
    readerIndex = index;
  }

  private boolean mayDrop(Segment oldest) {
    return oldest.nextIndex() <= keepFromIndex
        && (oldest.nextIndex() <= readerIndex || sizeBytes() > readerBytes);
  }

  private @Nullable LogEntry read(long index) throws IOException {
    LogEntry cached = recent.get(index);
    if (cached != null) {
      return cached;
    }
    Map.Entry<Long, Segment> holder = segments.floorEntry(index);
    if (holder == null || index >= nextIndex) {
      return null;
    }
    LogFrame frame = holder.getValue().frame(index);
    if (frame == null) {
      throw new IOException("entry " + index + " in " + holder.getValue().path + " is damaged");
    }
    return frame.toEntry();
  }

  @Override
  @Deprecated
  public long getTerm(long index) {
    LogEntry entry = getEntry(index);
    return entry == null ? 0 : entry.getId().getTerm();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    return entries.isEmpty() || attempt(() -> append(entries)) ? entries.size() : 0;
  }

  private void append(List<LogEntry> entries) throws IOException {
    List<LogFrame> frames = new ArrayList<>(entries.size());
    for (LogEntry entry : entries) {
      Check.that(
          entry.getId().getIndex() == nextIndex + frames.size(), "an append would leave a gap");
      Check.that(entry.getId().getTerm() >= last.term(), "the terms in a log fall");
      frames.add(LogFrame.of(entry, frames.isEmpty(), applied));
    }
    syncStartNanos = background.nanos();
    syncing = true;
    if (tail == null || tail.usedBytes() >= segmentBytes || purgeNeedsSegment()) {
      tail = startSegment();
    }
    int usedBefore = tail.usedBytes();
    tail.append(frames, staging);
    lastSyncNanos = background.nanos() - syncStartNanos;
    background.synced(lastSyncNanos);
    syncing = false;
    if (syncMs() >= ALARMING_SYNC_MS) {
      LOG.warn("Syncing {} took {} ms; check the disk", folder, syncMs());
    }
    frames.forEach(this::noteRoster);
    recent.addAll(entries);
    writtenBytes = writtenBytes() + tail.usedBytes() - usedBefore;
    nextIndex = tail.nextIndex();
    last = tail.last();
    onSynced.accept(last);
  }

  /**
   * Sets about having no entry up to an index in any file, and returns whether that is so. It takes
   * further entries, and snapshots. One thread at a time may ask.
   */
  public boolean purgeThrough(long index) {
    if (index > unwantedIndex) {
      unwantedIndex = index;
    }
    return purgedBelowIndex > index && spares.hasDeletedAll();
  }

  public boolean purgeAwaitsSnapshot() {
    return purgedBelowIndex < freshFromIndex && keepFromIndex < freshFromIndex;
  }

  private boolean purgeNeedsSegment() {
    return purgedBelowIndex < freshFromIndex
        ? getFirstLogIndex() >= freshFromIndex || mayDrop(segments.firstEntry().getValue())
        : purgeIsDue();
  }

  private boolean purgeIsDue() {
    return freshFromIndex <= unwantedIndex && unwantedIndex < nextIndex;
  }

  private Segment startSegment() throws IOException {
    while (!segments.isEmpty() && mayDrop(segments.firstEntry().getValue())) {
      Segment old = segments.pollFirstEntry().getValue();
      measureEarlier();
      rosters.headMap(old.nextIndex()).clear();
      old.close();
      if (old.firstIndex < freshFromIndex) {
        spares.delete(old.path);
      } else {
        spares.recycle(old.path);
      }
    }
    if (getFirstLogIndex() >= freshFromIndex) {
      purgedBelowIndex = freshFromIndex;
      if (purgeIsDue()) {
        spares.empty();
        freshFromIndex = nextIndex;
      }
    }
    Path path = folder.resolve(Segment.name(nextIndex, background.random().nextInt()));
    spares.moveTo(path);
    Segment segment = Segment.open(path);
    segments.put(segment.firstIndex, segment);
    measureEarlier();
    DurableFolders.sync(folder);
    return segment;
  }

  /**
   * The files go when the next segment starts. JRaft fails the whole node if an entry vanishes
   * between its check of the bounds and its read.
   */
  @Override
  public boolean truncatePrefix(long firstIndexKept) {
    keepFromIndex = firstIndexKept;
    return firstIndexKept <= nextIndex || reset(firstIndexKept);
  }

  @Override
  public boolean truncateSuffix(long lastIndexKept) {
    return lastIndexKept >= getLastLogIndex()
        || attempt(
            () -> {
              LogPosition kept = applied;
              Check.that(
                  kept.index() <= lastIndexKept || !holds(kept),
                  "a leader lacks an entry that was applied");
              cut(lastIndexKept + 1);
              // A purge under way has then lost its first fresh segment, and takes the next for it.
              freshFromIndex = Math.min(freshFromIndex, nextIndex);
            });
  }

  @Override
  public boolean reset(long nextLogIndex) {
    return attempt(
        () -> {
          cut(getFirstLogIndex());
          nextIndex = nextLogIndex;
        });
  }

  private void cut(long index) throws IOException {
    SyncedIndexFile.erase(folder);
    nextIndex = index;
    tail = null;
    recent.clear();
    rosters.tailMap(index).clear();
    for (Segment doomed : segments.tailMap(index, true).descendingMap().values()) {
      segments.remove(doomed.firstIndex);
      doomed.close();
      Files.delete(doomed.path);
    }
    measureEarlier();
    DurableFolders.sync(folder);
    Map.Entry<Long, Segment> newest = segments.lastEntry();
    if (newest != null) {
      newest.getValue().cutAt(index);
    }
    last = newest == null ? LogPosition.NONE : newest.getValue().last();
  }

  private void noteRecovered(LogFrame frame) {
    noteRoster(frame);
    notedCommitted = notedCommitted.max(frame.committed());
  }

  private void noteRoster(LogFrame frame) {
    if (frame.holdsRoster()) {
      rosters.put(frame.position().index(), new Listed(frame.position().term(), frame.roster()));
    }
  }

  private boolean attempt(Change change) {
    try {
      change.make();
      return true;
    } catch (IOException e) {
      onFailure.accept(e);
      return false;
    } catch (Check.Failed e) {
      onFailure.accept(new IOException("the log in " + folder + " broke an invariant", e));
      return false;
    }
  }

  @Override
  public void shutdown() {
    // The log outlives the JRaft node; whoever opened it closes it.
  }

  @Override
  public void close() throws IOException {
    spares.awaitIdle();
    for (Segment segment : segments.values()) {
      segment.close();
    }
  }
}
