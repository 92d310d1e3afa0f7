package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import dev.tern.store.raft.table.Tables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Rows of a group as they were at exactly one index of its log. A new standby follows the log from
 * the start of its fill, and takes each page when it has come to that index. Whatever the log had
 * made of a row that was still missing, the page then replaces.
 */
public record FillPage(long index, Place from, Place next, List<Row> rows) {
  /** Where a fill goes on. */
  public record Place(int shard, byte[] key) {
    public static final Place START = new Place(0, new byte[0]);

    public boolean isEnd() {
      return shard > Store.SYSTEM_SHARD;
    }

    public boolean isAt(Place other) {
      return shard == other.shard && Arrays.equals(key, other.key);
    }

    static Place read(Input in) {
      return new Place(in.readVarInt(), in.readBytes());
    }

    Output write(Output out) {
      return out.writeVarLong(shard).writeBytes(key);
    }
  }

  /** One row of a shard. */
  public record Row(int shard, Store.Entry entry) {}

  /** No entry is applied while a page is read, so it is small. */
  private static final int PAGE_BYTES = 128 << 10;

  private static final int SHARDS_A_PAGE = 16;
  private static final byte[] BEYOND_EVERY_KEY = {PrivateRows.PREFIX};

  /** It may read the disk. */
  public static FillPage of(TableMachine machine, Place from) throws IOException {
    return machine.readBetweenEntries(tables -> scan(from, tables));
  }

  public long sizeBytes() {
    return rows.stream().mapToLong(it -> it.entry().sizeBytes()).sum();
  }

  private static FillPage scan(Place from, Tables tables) throws IOException {
    List<Row> rows = new ArrayList<>();
    Place at = from;
    int roomBytes = PAGE_BYTES;
    int scans = 0;
    while (!at.isEnd() && roomBytes > 0 && scans < SHARDS_A_PAGE) {
      int shard = at.shard();
      Store.Page page = new Store.Page(List.of(), false);
      if (tables.state(shard).epoch() > 0) {
        // It comes first, since the log may make part of any other row out of it.
        if (at.key().length == 0
            && tables.get(shard, Commit.stagingKey()) instanceof byte[] staged) {
          rows.add(new Row(shard, new Store.Entry(Commit.stagingKey(), staged)));
          roomBytes -= staged.length;
        }
        page = tables.scan(shard, at.key(), BEYOND_EVERY_KEY, Math.max(1, roomBytes));
        scans++;
      }
      for (Store.Entry entry : page.entries()) {
        rows.add(new Row(shard, entry));
        roomBytes -= entry.sizeBytes();
      }
      at =
          page.more()
              ? new Place(shard, StoreKeys.after(page.entries().getLast().key()))
              : new Place(shard + 1, new byte[0]);
    }
    return new FillPage(tables.appliedIndex(), from, at, rows);
  }

  /** Replaces all that lies in the page's range, which an earlier fill may have left there. */
  void applyTo(RegionRules rules, Tables tables, Tables.Writer writer) throws IOException {
    for (int shard = from.shard(); shard <= Math.min(next.shard(), Store.SYSTEM_SHARD); shard++) {
      byte[] first = shard == from.shard() ? from.key() : new byte[0];
      byte[] end = shard == next.shard() ? next.key() : BEYOND_EVERY_KEY;
      if (rules.mayHold(shard) && end.length > 0) {
        empty(shard, first, end, tables, writer);
      }
    }
    for (Row row : rows) {
      SingleWrites.put(row.shard(), row.entry().key(), row.entry().value(), tables, writer);
    }
  }

  private static void empty(
      int shard, byte[] first, byte[] end, Tables tables, Tables.Writer writer) throws IOException {
    if (first.length == 0) {
      SingleWrites.delete(shard, Commit.stagingKey(), tables, writer);
    }
    byte[] at = first;
    while (Arrays.compareUnsigned(at, end) < 0) {
      Store.Page page = tables.scan(shard, at, end, PAGE_BYTES);
      page.entries().forEach(it -> SingleWrites.delete(shard, it.key(), tables, writer));
      at = page.more() ? StoreKeys.after(page.entries().getLast().key()) : end;
    }
  }

  static FillPage read(Input in) {
    return new FillPage(
        in.readVarLong(),
        Place.read(in),
        Place.read(in),
        in.readList(row -> new Row(row.readVarInt(), Store.Entry.read(row))));
  }

  void write(Output out) {
    next.write(from.write(out.writeVarLong(index)));
    out.writeList(rows, (row, to) -> row.entry().write(to.writeVarLong(row.shard())));
  }
}
