package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.store.Store;
import dev.tern.store.raft.table.Tables;
import java.io.IOException;

/** The id of a group's latest cold start. */
public final class ColdStartRow {
  private static final byte[] KEY = PrivateRows.key('c');

  private ColdStartRow() {}

  /** Whether an entry of a region's log records a cold start. */
  public static boolean isSetBy(Input entry) {
    return entry.remaining() > 0 && RegionRequests.Kind.isColdStart(entry.readByte());
  }

  /** {@link Store#NO_COLD_START} only while a log of disk format 5 or less is replayed. */
  static long read(Tables tables) throws IOException {
    return PrivateRows.read(KEY, tables) instanceof Input row
        ? row.readLong()
        : Store.NO_COLD_START;
  }

  static void write(long id, Tables tables, Tables.Writer writer) {
    PrivateRows.put(KEY, new Output().writeLong(id), tables, writer);
  }
}
