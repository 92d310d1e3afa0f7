package dev.tern.simulator.store;

import dev.tern.api.View;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import dev.tern.store.raft.group.CorruptData;
import dev.tern.store.raft.group.log.DurableFolders;
import dev.tern.store.raft.table.ShardState;
import dev.tern.store.raft.table.Tables;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Tables in place of RocksDB's. They are kept in memory, and now and then folded into one
 * checksummed file, so a restart finds them at some earlier entry.
 */
final class FileTables implements Tables {
  private static final String FILE = "rows.sst";
  private static final int ENTRIES_A_FOLD = 25;

  private static final class Rows {
    final NavigableMap<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);
    ShardState state = ShardState.UNFENCED;
  }

  private final Path folder;
  private final Map<Integer, Rows> shards = new TreeMap<>();
  private final IntConsumer onMoveStep;
  private long appliedIndex;

  FileTables(Path folder) throws IOException {
    this(folder, _ -> {});
  }

  /** {@code onMoveStep} is told of a shard that begins to arrive, is sealed or is served again. */
  FileTables(Path folder, IntConsumer onMoveStep) throws IOException {
    this.onMoveStep = onMoveStep;
    this.folder = DurableFolders.create(folder);
    if (Files.exists(folder.resolve(FILE))) {
      try {
        read(new Input(Files.readAllBytes(folder.resolve(FILE))));
      } catch (Malformed e) {
        throw new CorruptData(folder.resolve(FILE) + " is damaged", e);
      }
    }
  }

  private static byte[] body(Input file) {
    byte[] body = file.readBytes();
    if (file.readInt() != checksum(body)) {
      throw new Malformed("the checksum is wrong");
    }
    return body;
  }

  private void read(Input file) {
    Input in = new Input(body(file));
    appliedIndex = in.readLong();
    while (in.remaining() > 0) {
      Rows rows = rows(in.readVarInt());
      rows.state = ShardState.read(in);
      in.readList(Store.Entry::read).forEach(row -> rows.values.put(row.key(), row.value()));
    }
  }

  private byte[] encode() {
    Output out = new Output().writeLong(appliedIndex);
    shards.forEach(
        (shard, rows) -> {
          rows.state.write(out.writeVarLong(shard));
          out.writeVarLong(rows.values.size());
          rows.values.forEach((key, value) -> new Store.Entry(key, value).write(out));
        });
    byte[] body = out.toBytes();
    return new Output().writeBytes(body).writeInt(checksum(body)).toBytes();
  }

  private static int checksum(byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  private Rows rows(int shard) {
    return shards.computeIfAbsent(shard, _ -> new Rows());
  }

  @Override
  public long appliedIndex() {
    return appliedIndex;
  }

  @Override
  public <T> T apply(long index, Changes<T> changes) throws IOException {
    T result = changes.make(new RowWriter());
    appliedIndex = index;
    if (index % ENTRIES_A_FOLD == 0) {
      Path staged = folder.resolve("staged");
      DurableFolders.sync(Files.write(staged, encode()));
      Files.move(staged, folder.resolve(FILE), StandardCopyOption.ATOMIC_MOVE);
    }
    return result;
  }

  @Override
  public ShardState state(int shard) {
    return shards.containsKey(shard) ? rows(shard).state : ShardState.UNFENCED;
  }

  @Override
  public byte @Nullable [] get(int shard, byte[] key) {
    return shards.containsKey(shard) ? rows(shard).values.get(key) : null;
  }

  @Override
  public View pin() {
    Map<Integer, Rows> pinned = new TreeMap<>();
    shards.forEach(
        (shard, rows) -> {
          Rows copy = pinned.computeIfAbsent(shard, _ -> new Rows());
          copy.values.putAll(rows.values);
          copy.state = rows.state;
        });
    return new View() {
      @Override
      public boolean isReady() {
        return true;
      }

      @Override
      public ShardState state(int shard) {
        return pinned.getOrDefault(shard, new Rows()).state;
      }

      @Override
      public Store.Page scan(int shard, byte[] from, byte[] to, int maxBytes) {
        return page(pinned.getOrDefault(shard, new Rows()), from, to, maxBytes);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public Store.Page scan(int shard, byte[] from, byte[] to, int maxBytes) {
    return page(rows(shard), from, to, maxBytes);
  }

  private static Store.Page page(Rows rows, byte[] from, byte[] to, int maxBytes) {
    List<Store.Entry> entries = new ArrayList<>();
    long roomBytes = Math.max(1, maxBytes);
    for (var row : rows.values.subMap(from, to).entrySet()) {
      entries.add(new Store.Entry(row.getKey(), row.getValue()));
      roomBytes -= entries.getLast().sizeBytes();
      if (roomBytes <= 0) {
        break;
      }
    }
    return new Store.Page(entries, roomBytes <= 0);
  }

  @Override
  public void checkpoint(Path target) throws IOException {
    Files.write(Files.createDirectory(target).resolve(FILE), encode());
  }

  /** Its file never holds two values of a row. */
  @Override
  public void compact(int shard) {}

  /** None, because the one file is replaced under its name. */
  @Override
  public List<Path> files() {
    return List.of();
  }

  @Override
  public void verify(Path file) throws IOException {
    try {
      body(new Input(Files.readAllBytes(file)));
    } catch (Malformed e) {
      throw new CorruptData(file + " is damaged", e);
    }
  }

  @Override
  public void close() {}

  private final class RowWriter implements Writer {
    private int shard;

    @Override
    public void fence(int fenced, ShardState state) {
      rows(fenced).state = state;
    }

    @Override
    public void reset(int moved, ShardState state) {
      fence(moved, state);
      onMoveStep.accept(moved);
    }

    @Override
    public void batch(int next, ShardState state) {
      shard = next;
      rows(shard).state = state;
    }

    @Override
    public void write(
        Commit.Operation operation,
        byte[] bytes,
        int keyAt,
        int keyLength,
        int valueAt,
        int valueLength) {
      byte[] value = Arrays.copyOfRange(bytes, valueAt, valueAt + valueLength);
      rows(shard)
          .values
          .compute(
              Arrays.copyOfRange(bytes, keyAt, keyAt + keyLength),
              (_, old) ->
                  switch (operation) {
                    case PUT -> value;
                    case APPEND ->
                        old == null ? value : new Output().writeRaw(old).writeRaw(value).toBytes();
                    case DELETE -> null;
                    case PUT_STAGED ->
                        throw new IllegalArgumentException("tables take no staged values");
                  });
    }
  }
}
