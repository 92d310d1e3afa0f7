package dev.tern.testkit.world;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Cuts;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a region's store holds, and the rules by which it changes. Every request is instant. */
final class ShardTables {
  private static final class Table {
    final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
    final UndoLog undo = new UndoLog();
    long assignment = Long.MIN_VALUE;
    long epoch;
    int token;
    long sequence;

    int group;

    boolean isOwnedBy(long ownersEpoch, int ownersToken) {
      return epoch == ownersEpoch && token == ownersToken;
    }

    boolean ended() {
      return sequence >= Store.ENDED;
    }
  }

  private final Table[] tables = new Table[Store.SYSTEM_SHARD + 1];
  private final int groups;

  ShardTables(int groups) {
    this.groups = groups;
    Arrays.setAll(tables, this::blank);
  }

  ShardTables copy() {
    ShardTables copy = new ShardTables(groups);
    IntStream.range(0, tables.length).forEach(shard -> copy.take(shard, this));
    return copy;
  }

  private Table blank(int shard) {
    Table table = new Table();
    table.group = Store.groupOf(shard, groups);
    return table;
  }

  int groupOf(int shard) {
    return tables[shard].group;
  }

  /** Makes a group's shards as they are in another store, unless a later group has them here. */
  void replace(int group, ShardTables source) {
    clear(group);
    source.shardsOf(group).filter(it -> groupOf(it) <= group).forEach(it -> take(it, source));
  }

  private void take(int shard, ShardTables source) {
    Table from = source.tables[shard];
    Table to = new Table();
    to.entries.putAll(from.entries);
    to.undo.startAt(from.epoch, from.sequence);
    to.assignment = from.assignment;
    to.epoch = from.epoch;
    to.token = from.token;
    to.sequence = from.sequence;
    to.group = from.group;
    tables[shard] = to;
  }

  /** Only a group's shards. The rest are in no group. */
  ShardTables copyOf(int group) {
    ShardTables copy = new ShardTables(groups);
    Arrays.stream(copy.tables).forEach(it -> it.group = -1);
    copy.replace(group, this);
    return copy;
  }

  /** Gives a shard to a later group, and writes it for that group's standby. */
  Output move(int shard, int group, Output out) {
    Table table = tables[shard];
    table.group = group;
    out.writeVarLong(shard)
        .writeLong(table.assignment)
        .writeVarLong(table.epoch)
        .writeInt(table.token);
    return out.writeVarLong(table.sequence).writeList(entries(shard), Store.Entry::write);
  }

  /** Reads what {@link #move} wrote. A standby's groups apply their logs at their own pace. */
  void arrive(int group, Input in) {
    int shard = in.readVarInt();
    Table table = new Table();
    table.group = group;
    table.assignment = in.readLong();
    table.epoch = in.readVarLong();
    table.token = in.readInt();
    table.sequence = in.readVarLong();
    in.readList(Store.Entry::read).forEach(it -> table.entries.put(it.key(), it.value()));
    table.undo.startAt(table.epoch, table.sequence);
    tables[shard] = groupOf(shard) <= group ? table : tables[shard];
  }

  void clear(int group) {
    shardsOf(group).forEach(shard -> tables[shard] = blank(shard));
  }

  /** Ends a group's epochs, has the next ones lie so much higher, and takes any assignment. */
  void skipEpochs(int group, int count) {
    endEpochs(group);
    shardsOf(group)
        .forEach(
            shard -> {
              tables[shard].epoch += count;
              tables[shard].assignment = Long.MIN_VALUE;
            });
  }

  private IntStream shardsOf(int group) {
    return IntStream.range(0, tables.length).filter(it -> groupOf(it) == group);
  }

  /** One shard is replaced by its copy, and goes on in the epochs that follow its next loss. */
  void acceptLoss(int shard, ShardTables older) {
    long losses = tables[shard].epoch / Store.EPOCHS_BETWEEN_LOSSES + 1;
    tables[shard] = older.copy().tables[shard];
    tables[shard].epoch = losses * Store.EPOCHS_BETWEEN_LOSSES;
  }

  void endEpochs(int group) {
    shardsOf(group).forEach(shard -> tables[shard].sequence |= Store.ENDED);
  }

  /** Where a cold start has left a shard's last epoch, if it has, and the assignment may fence. */
  Store.@Nullable Mark end(int shard, long assignment) {
    Table table = tables[shard];
    return table.ended() && table.epoch > 0 && assignment >= table.assignment
        ? new Store.Mark(shard, table.epoch, table.token, table.sequence)
        : null;
  }

  long fence(int shard, long assignment, long above, int token) {
    Table table = tables[shard];
    if (assignment < table.assignment) {
      return Store.DECLINED;
    }
    table.assignment = assignment;
    table.sequence = 0;
    table.token = token;
    table.epoch = Math.max(table.epoch, above) + 1;
    return table.epoch;
  }

  Result<int[]> commit(int group, Commit commit) {
    Applier applier = new Applier(group);
    commit.accept(applier);
    return applier.early
        ? new Result.Failed<>(Store.TOO_EARLY)
        : new Result.Ok<>(applier.stale.build().toArray());
  }

  Result<int[]> check(int group, Commit commit) {
    Applier applier = new Applier(group);
    applier.checking = true;
    commit.accept(applier);
    return new Result.Ok<>(applier.stale.build().toArray());
  }

  /** {@code stale} asks for the oldest view that the mark allows. */
  Result<Optional<byte[]>> read(Store.Mark mark, byte[] key, boolean stale) {
    NavigableMap<byte[], byte[]> view = view(mark, key, Arrays.copyOf(key, key.length + 1), stale);
    return view == null
        ? new Result.Failed<>("the shard is not at the mark")
        : new Result.Ok<>(Optional.ofNullable(view.get(key)).map(byte[]::clone));
  }

  Optional<byte[]> peek(int shard, byte[] key) {
    return Optional.ofNullable(tables[shard].entries.get(key));
  }

  void remove(int shard, byte[] key) {
    tables[shard].entries.remove(key);
  }

  void poke(int shard, byte[] key, byte[] value) {
    tables[shard].entries.put(key, value);
  }

  List<Store.Entry> entries(int shard) {
    return tables[shard].entries.entrySet().stream()
        .map(it -> new Store.Entry(it.getKey(), it.getValue().clone()))
        .toList();
  }

  long epoch(int shard) {
    return tables[shard].epoch;
  }

  /** A page of a shard, whatever its epoch. */
  Cuts.Rows rows(int shard, byte[] from) {
    return new Cuts.Rows(
        tables[shard].epoch, page(tables[shard].entries.tailMap(from), Cuts.PAGE_BYTES));
  }

  List<byte[]> keys(int shard, byte[] from, byte[] to) {
    return List.copyOf(tables[shard].entries.subMap(from, to).keySet());
  }

  Result<Store.Page> scan(Store.Mark mark, byte[] from, byte[] to, int maxBytes, boolean stale) {
    NavigableMap<byte[], byte[]> view = view(mark, from, to, stale);
    if (view == null) {
      return new Result.Failed<>("the shard is not at the mark");
    }
    return new Result.Ok<>(page(view, maxBytes));
  }

  private static Store.Page page(Map<byte[], byte[]> view, int maxBytes) {
    List<Store.Entry> page = new ArrayList<>();
    long bytes = 0;
    for (Map.Entry<byte[], byte[]> entry : view.entrySet()) {
      page.add(new Store.Entry(entry.getKey().clone(), entry.getValue().clone()));
      bytes += entry.getKey().length + entry.getValue().length;
      if (bytes >= maxBytes) {
        return new Store.Page(page, true);
      }
    }
    return new Store.Page(page, false);
  }

  /** The keys in {@code [from, to)}, or null if no view of the mark's epoch includes the mark. */
  private @Nullable NavigableMap<byte[], byte[]> view(
      Store.Mark mark, byte[] from, byte[] to, boolean stale) {
    Table table = tables[mark.shard()];
    boolean current =
        table.isOwnedBy(mark.epoch(), mark.token())
            && (!table.ended() || table.sequence == mark.sequence())
            && table.sequence >= mark.sequence();
    byte[] end = Arrays.compareUnsigned(from, to) < 0 ? to : from;
    NavigableMap<byte[], byte[]> latest = table.entries.subMap(from, true, end, false);
    if (stale && (current || table.epoch > mark.epoch()) && table.undo.reaches(mark)) {
      return table.undo.viewAt(mark, latest, from, end);
    }
    return current ? latest : null;
  }

  private final class Applier implements Commit.Visitor {
    final int group;
    final IntStream.Builder stale = IntStream.builder();
    Table table = tables[0];
    byte[] staged = {};
    boolean early;
    boolean checking;

    Applier(int group) {
      this.group = group;
    }

    @Override
    public boolean batch(int shard, long epoch, int token, long sequence) {
      if (groupOf(shard) > group && Store.groupOf(shard, groups) == group % groups) {
        return false; // In a standby, where a later group has come further.
      }
      if (groupOf(shard) != group) {
        throw new IllegalArgumentException("shard " + shard + " is not in group " + group);
      }
      if (checking && sequence != 0) {
        throw new IllegalArgumentException("a check of shard " + shard + " carries writes");
      }
      table = tables[shard];
      if (!table.isOwnedBy(epoch, token) || (table.ended() && sequence < Store.ENDED)) {
        stale.add(shard);
        return false;
      }
      early |= sequence > table.sequence + 1;
      if (sequence != table.sequence + 1) {
        return false;
      }
      table.sequence = sequence;
      staged = table.entries.getOrDefault(Commit.stagingKey(), new byte[0]);
      return true;
    }

    @Override
    public void write(
        Commit.Operation operation,
        byte[] bytes,
        int keyAt,
        int keyLength,
        int valueAt,
        int valueLength) {
      byte[] key = Arrays.copyOfRange(bytes, keyAt, keyAt + keyLength);
      byte[] value = Arrays.copyOfRange(bytes, valueAt, valueAt + valueLength);
      table.undo.add(table.epoch, table.sequence, key, table.entries.get(key));
      switch (operation) {
        case PUT -> table.entries.put(key, value);
        case APPEND -> table.entries.merge(key, value, Applier::concatenate);
        case DELETE -> table.entries.remove(key);
        case PUT_STAGED -> table.entries.put(key, concatenate(value, staged));
      }
    }

    private static byte[] concatenate(byte[] head, byte[] tail) {
      byte[] whole = Arrays.copyOf(head, head.length + tail.length);
      System.arraycopy(tail, 0, whole, head.length, tail.length);
      return whole;
    }
  }
}
