package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.store.Commit.Operation;
import dev.tern.core.store.Store;
import dev.tern.store.raft.table.Tables;
import java.io.IOException;

/** The id of a group's latest cold start, in the table of the system shard. */
final class ColdStartRow {
  /** Beyond the keys of any host, which all begin with a letter. */
  private static final byte[] KEY = {-1, 'c'};

  private ColdStartRow() {}

  /** {@link Store#NO_COLD_START} only while a log of disk format 5 or less is replayed. */
  static long read(Tables tables) throws IOException {
    byte[] value = tables.get(Store.SYSTEM_SHARD, KEY);
    return value == null ? Store.NO_COLD_START : new Input(value).readLong();
  }

  static void write(long id, Tables tables, Tables.Writer writer) {
    Output row = new Output().writeRaw(KEY).writeLong(id);
    writer.batch(Store.SYSTEM_SHARD, tables.state(Store.SYSTEM_SHARD));
    writer.write(Operation.PUT, row.array(), 0, KEY.length, KEY.length, Long.BYTES);
    writer.endBatch();
  }
}
