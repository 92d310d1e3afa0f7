package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.Check;
import dev.tern.core.Limits;
import dev.tern.core.link.CommitMark;
import dev.tern.core.port.CutNumber;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Cuts;
import dev.tern.core.store.Store;
import dev.tern.store.raft.group.ReplicatedStateMachine;
import dev.tern.store.raft.table.AtomicFolders;
import dev.tern.store.raft.table.Tables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * A group's machine: its {@link GroupRules} applied to {@link Tables}, whose checkpoints are its
 * snapshots.
 */
public final class TableMachine implements ReplicatedStateMachine {
  /** Opens the tables kept in a folder. */
  public interface Storage {
    Tables open(Path folder) throws IOException;
  }

  /** Reads the tables. */
  interface Reading<T> {
    T from(Tables tables) throws IOException;
  }

  /**
   * No table has a row that was replaced before an erasure mark.
   *
   * @param index the log up to here may have, and so may a snapshot that is not beyond it
   */
  public record Compacted(long mark, long index) {}

  private static final int PAGE_BYTES = 1 << 20;

  private final Path live;
  private final GroupRules rules;
  private final Storage storage;
  private final CutNumber node;

  /** Shared by readers and snapshots, and taken whole to close the tables under them. */
  private final ReadWriteLock inUse = new ReentrantReadWriteLock();

  private volatile @Nullable Tables tables;

  /** Those of the tables that were opened last. */
  private volatile MachineCuts cuts;

  private volatile boolean halfApplied;

  final List<ShardExport> exports = new CopyOnWriteArrayList<>();

  /** By shard, for the present tables. A snapshot from another replica brings its own files. */
  private final Map<Integer, Compacted> compacted = new ConcurrentHashMap<>();

  /** For one that serves nobody. */
  public TableMachine(Path folder, GroupRules rules, Storage storage) throws IOException {
    this(folder, rules, storage, new CutNumber());
  }

  public TableMachine(Path folder, GroupRules rules, Storage storage, CutNumber node)
      throws IOException {
    this.node = node;
    this.live = Files.createDirectories(folder).resolve("tables");
    this.rules = rules;
    this.storage = storage;
    AtomicFolders.sweep(live);
    openTables();
  }

  /** The node has the tables' number before anyone can read them. */
  private void openTables() throws IOException {
    Tables opened = storage.open(live);
    try {
      cuts = new MachineCuts(node, rules, opened);
    } catch (IOException e) {
      opened.close();
      throw e;
    }
    tables = opened;
  }

  @Override
  public long appliedIndex() {
    Tables open = tables;
    return open == null ? 0 : open.appliedIndex();
  }

  @Override
  public synchronized byte[] apply(long index, long term, Input entry) throws IOException {
    Tables open = open();
    Check.that(index > open.appliedIndex(), "an entry would be applied twice, or out of order");
    Tables.Changes<byte[]> byRules = writer -> applyRules(index, term, entry, open, writer);
    int start = entry.position();
    int length = entry.remaining();
    byte[] result =
        CutEntries.isNext(entry) ? cuts.apply(index, entry, byRules) : open.apply(index, byRules);
    for (ShardExport export : exports) {
      export.applied(new Input(entry.array(), start, length));
    }
    return result;
  }

  @Override
  public Preview preview() {
    return rules instanceof RegionRules ? new StandbyPreview(this) : _ -> null;
  }

  /** The form in which a leader must log an entry that it has been sent. */
  public byte[] toLog(byte[] entry) {
    return cuts.toLog(entry);
  }

  public boolean hasViews() {
    return cuts.hasViews();
  }

  /** Counts a second against the leases of the views. It may wait for a read of the disk. */
  public void ageViews() {
    cuts.age(1);
  }

  GroupRules rules() {
    return rules;
  }

  @Override
  public byte[] coldStart(long id) {
    return rules.coldStart(id);
  }

  private byte[] applyRules(long index, long term, Input entry, Tables open, Tables.Writer writer)
      throws IOException {
    boolean whole = false;
    try {
      byte[] result = rules.apply(index, term, entry, open, writer);
      whole = true;
      return result;
    } catch (Malformed e) {
      throw Check.failed("an entry that was validated cannot be applied", e);
    } finally {
      // Before the tables let a reader see the part of it that was written.
      halfApplied = halfApplied || !whole;
    }
  }

  /** As {@link GroupRules#check}, or null if the machine is closed or has failed. */
  public byte @Nullable [] check(long term, Input question) {
    Tables open = tables;
    byte[] stale = open == null ? null : rules.check(term, question, open);
    return halfApplied ? null : stale;
  }

  /** As {@link GroupRules#answer}. A machine that is closed, or has failed, is behind. */
  public GroupRules.Standing answer(Input question, Output answer) throws IOException {
    inUse.readLock().lock();
    try {
      Tables open = tables;
      GroupRules.Standing standing =
          open == null
              ? GroupRules.Standing.BEHIND
              : CutEntries.isNext(question)
                  ? cuts.answer(question, answer)
                  : rules.answer(question, open, answer);
      return halfApplied ? GroupRules.Standing.BEHIND : standing;
    } finally {
      inUse.readLock().unlock();
    }
  }

  /** Entries may be applied meanwhile. */
  <T> T read(Reading<T> reading) throws IOException {
    inUse.readLock().lock();
    try {
      T found = reading.from(open());
      if (halfApplied) {
        throw new IOException("the machine has failed");
      }
      return found;
    } finally {
      inUse.readLock().unlock();
    }
  }

  /** No entry is applied meanwhile. A first reading, which holds none up, warms the caches. */
  <T> T readBetweenEntries(Reading<T> reading) throws IOException {
    return read(
        open -> {
          var _ = reading.from(open);
          synchronized (this) {
            return reading.from(open);
          }
        });
  }

  /** That of each shard's last batch. Nothing may be applied meanwhile. */
  public List<CommitMark> lastMarks() throws IOException {
    List<CommitMark> marks = new ArrayList<>();
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      byte[] row = open().get(shard, StoreKeys.lastMark());
      marks.add(row == null ? CommitMark.NONE : CommitMark.read(new Input(row)));
    }
    return marks;
  }

  /** All that a shard holds. Nothing may be applied meanwhile. */
  public List<Store.Entry> entries(int shard) throws IOException {
    List<Store.Entry> entries = new ArrayList<>();
    byte[] from = {};
    while (true) {
      Store.Page page = open().scan(shard, from, Cuts.beyondEveryKey(), PAGE_BYTES);
      entries.addAll(page.entries());
      if (!page.more()) {
        return entries;
      }
      from = StoreKeys.after(entries.getLast().key());
    }
  }

  @Override
  public void save(Path folder) throws IOException {
    inUse.readLock().lock();
    try {
      open().checkpoint(folder);
    } finally {
      inUse.readLock().unlock();
    }
  }

  /** Whether the group is known not to serve a shard. It does not block. */
  public boolean lacks(int shard) {
    return tables instanceof Tables open
        && rules instanceof RegionRules it
        && !it.serves(shard, open.state(shard));
  }

  /** As {@link Tables#mayReclaim}. A backup's view would keep the rows. */
  public boolean mayReclaim() {
    return rules instanceof RegionRules
        && tables instanceof Tables open
        && open.mayReclaim()
        && !hasViews();
  }

  /** As {@link Tables#reclaim}. */
  public boolean reclaim() throws IOException {
    return read(Tables::reclaim);
  }

  public @Nullable Compacted compacted(int shard) {
    return compacted.get(shard);
  }

  /**
   * Compacts a shard, if it has reached the erasure mark. It blocks for long. A guest store holds a
   * region's entries in the system shard, whose mark is the position through which it has let them
   * go.
   */
  public void compact(int shard, long mark) throws IOException {
    inUse.readLock().lock();
    try {
      Tables open = open();
      long reached =
          shard == Store.SYSTEM_SHARD ? StandbyRows.settled(open) : erasedThrough(shard, open);
      if (reached >= mark) {
        open.compact(shard);
        if (shard != Store.SYSTEM_SHARD && StandbyRows.settled(open) > 0) {
          open.compact(Store.SYSTEM_SHARD);
        }
        compacted.put(shard, new Compacted(reached, open.appliedIndex()));
      }
    } finally {
      inUse.readLock().unlock();
    }
  }

  /** It waits for a move of the shard to end, and for a backup that was cut before the mark. */
  private long erasedThrough(int shard, Tables open) throws IOException {
    ShardCustody custody = ShardCustody.of(shard, (RegionRules) rules, open);
    long reached =
        switch (custody.phase()) {
          case HELD ->
              open.get(shard, StoreKeys.erasureMark()) instanceof byte[] it
                  ? new Input(it).readLong()
                  : 0;
          case AWAY -> custody.erasedThrough;
          case LEAVING, SEALED, ARRIVING, RELEASED, DISCARDING -> -1;
        };
    return Math.min(reached, cuts.oldestErasureMark(shard));
  }

  @Override
  public void flush() throws IOException {
    open().flush();
  }

  @Override
  public List<Path> files() {
    inUse.readLock().lock();
    try {
      Tables open = tables;
      return open == null ? List.of() : open.files();
    } finally {
      inUse.readLock().unlock();
    }
  }

  @Override
  public void verify(Path file) throws IOException {
    open().verify(file);
  }

  @Override
  public void load(Path folder) throws IOException {
    close();
    AtomicFolders.restore(folder, live);
    openTables();
  }

  @Override
  public long sizeBytes() {
    return tables instanceof Tables open ? open.sizeBytes() : 0;
  }

  @Override
  public void hurry() {
    if (tables instanceof Tables open) {
      open.hurry();
    }
  }

  @Override
  public void close() {
    hurry();
    inUse.writeLock().lock();
    try {
      compacted.clear();
      exports.forEach(ShardExport::close);
      Tables open = tables;
      tables = null;
      if (open != null) {
        cuts.close();
        open.close();
      }
    } finally {
      inUse.writeLock().unlock();
    }
  }

  private Tables open() throws IOException {
    Tables open = tables;
    if (open == null) {
      throw new IOException("the machine is closed");
    }
    return open;
  }
}
