package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.store.LogVector;
import dev.tern.store.raft.table.Tables;
import java.io.IOException;

/** A group's {@link LogVector}. A region that has never had a standby has no such row. */
public final class VectorRow {
  private static final byte[] KEY = PrivateRows.key('v');

  private VectorRow() {}

  /** It may read the disk. */
  public static LogVector of(TableMachine machine) throws IOException {
    return machine.read(VectorRow::read);
  }

  static LogVector advance(
      int group, long index, LogVector needs, Tables tables, Tables.Writer writer)
      throws IOException {
    LogVector next = read(tables).afterEntry(group, index, needs);
    if (next.term() != 0) {
      PrivateRows.put(KEY, next.write(new Output(32)), tables, writer);
    }
    return next;
  }

  private static LogVector read(Tables tables) throws IOException {
    return PrivateRows.read(KEY, tables) instanceof Input row
        ? LogVector.read(row)
        : LogVector.NONE;
  }
}
