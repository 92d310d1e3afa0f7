package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Cuts;
import dev.tern.core.store.Store;
import dev.tern.store.raft.table.Tables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads a shard that is being written to: first all of it, and then the keys written since they
 * were read. Once the shard is sealed and nothing is left, the pages in order make an exact copy.
 */
public final class ShardExport implements AutoCloseable {
  /** The commits of the target's other shards wait behind a page. */
  private static final int PAGE_BYTES = 256 << 10;

  private static final int MAX_WRITTEN_KEYS = 1 << 18;

  /** Rows, and whether they were all that was left to read. */
  public record Page(List<MoveStep.Row> rows, boolean last) {}

  private final TableMachine machine;
  private final int shard;
  private final NavigableSet<byte[]> written = new TreeSet<>(Arrays::compareUnsigned);
  private byte @Nullable [] unreadFrom = {};
  private volatile boolean spoiled;

  /** It notes the writes of every entry that is applied from now on. */
  public ShardExport(TableMachine machine, int shard) {
    this.machine = machine;
    this.shard = shard;
    machine.exports.add(this);
  }

  /** It may read the disk. One thread at a time may call it. */
  public Page next() throws IOException {
    Page page =
        machine.read(
            tables -> unreadFrom instanceof byte[] from ? scan(from, tables) : reread(tables));
    if (spoiled) {
      throw new IOException("the writes to shard " + shard + " could not be followed");
    }
    return page;
  }

  /** Deletions of a shard's rows from a key on. It may read the disk. */
  public static Page leftovers(TableMachine machine, int shard, byte[] from) throws IOException {
    Store.Page page =
        machine.read(tables -> tables.scan(shard, from, Cuts.beyondEveryKey(), PAGE_BYTES));
    return new Page(
        page.entries().stream().map(it -> new MoveStep.Row(it.key(), null)).toList(), !page.more());
  }

  private Page scan(byte[] from, Tables tables) throws IOException {
    Store.Page page = tables.scan(shard, from, Cuts.beyondEveryKey(), PAGE_BYTES);
    unreadFrom = page.more() ? StoreKeys.after(page.entries().getLast().key()) : null;
    return new Page(
        page.entries().stream().map(it -> new MoveStep.Row(it.key(), it.value())).toList(), false);
  }

  private Page reread(Tables tables) throws IOException {
    List<MoveStep.Row> rows = new ArrayList<>();
    for (long bytes = 0; bytes < PAGE_BYTES; ) {
      if (!(takeWritten() instanceof byte[] key)) {
        return new Page(rows, true);
      }
      byte[] value = tables.get(shard, key);
      rows.add(new MoveStep.Row(key, value));
      bytes += key.length + (value == null ? 0 : value.length);
    }
    return new Page(rows, false);
  }

  /** How many keys are to be read again, or -1 until all have been read once. */
  public synchronized int backlog() {
    return unreadFrom == null ? written.size() : -1;
  }

  private synchronized byte @Nullable [] takeWritten() {
    return written.pollFirst();
  }

  /** Takes an entry whose writes can be read by now. */
  synchronized void applied(Input entry) {
    CutEntries.skip(entry);
    if (spoiled || entry.remaining() == 0) {
      return;
    }
    RegionRequests.Kind kind = entry.readEnum(RegionRules.KINDS);
    if (kind != RegionRequests.Kind.COMMIT && kind != RegionRequests.Kind.COMMIT_WITH_NEEDS) {
      return;
    }
    var _ = StandbyEntries.needs(kind, entry);
    Commit.accept(
        entry,
        new Commit.Visitor() {
          @Override
          public boolean batch(int of, long epoch, int token, long sequence) {
            return of == shard;
          }

          @Override
          public void write(
              Commit.Operation operation,
              byte[] bytes,
              int keyAt,
              int keyLength,
              int valueAt,
              int valueLength) {
            written.add(Arrays.copyOfRange(bytes, keyAt, keyAt + keyLength));
          }
        });
    if (written.size() > MAX_WRITTEN_KEYS) {
      close();
    }
  }

  @Override
  public void close() {
    spoiled = true;
    machine.exports.remove(this);
  }
}
