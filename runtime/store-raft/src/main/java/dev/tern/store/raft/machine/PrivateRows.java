package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.store.Store;
import dev.tern.store.raft.table.Tables;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** What a group keeps for itself, in the table of the system shard. No fill copies any of it. */
final class PrivateRows {
  /** Beyond the keys of any host, which all begin with a letter. */
  static final byte PREFIX = -1;

  private PrivateRows() {}

  static byte[] key(char name) {
    return new byte[] {PREFIX, (byte) name};
  }

  static @Nullable Input read(byte[] key, Tables tables) throws IOException {
    return tables.get(Store.SYSTEM_SHARD, key) instanceof byte[] value ? new Input(value) : null;
  }

  static void put(byte[] key, Output value, Tables tables, Tables.Writer writer) {
    SingleWrites.put(Store.SYSTEM_SHARD, key, value.toBytes(), tables, writer);
  }
}
