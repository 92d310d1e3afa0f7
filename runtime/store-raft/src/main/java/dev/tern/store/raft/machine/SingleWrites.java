package dev.tern.store.raft.machine;

import dev.tern.api.spi.Output;
import dev.tern.core.store.Commit;
import dev.tern.store.raft.table.Tables;

/** Writes that are no part of a host's batch, and so leave the shard's state as it is. */
final class SingleWrites {
  private SingleWrites() {}

  static void put(int shard, byte[] key, byte[] value, Tables tables, Tables.Writer writer) {
    byte[] row = new Output(key.length + value.length).writeRaw(key).writeRaw(value).array();
    writer.batch(shard, tables.state(shard));
    writer.write(Commit.Operation.PUT, row, 0, key.length, key.length, value.length);
    writer.endBatch();
  }

  static void delete(int shard, byte[] key, Tables tables, Tables.Writer writer) {
    writer.batch(shard, tables.state(shard));
    writer.write(Commit.Operation.DELETE, key, 0, key.length, key.length, 0);
    writer.endBatch();
  }
}
