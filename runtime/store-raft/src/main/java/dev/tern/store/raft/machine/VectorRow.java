package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.store.GroupClock;
import dev.tern.core.store.LogLineage;
import dev.tern.core.store.LogVector;
import dev.tern.store.raft.table.Tables;
import java.io.IOException;

/** The row that holds a group's {@link GroupClock}. */
public final class VectorRow {
  private static final byte[] KEY = PrivateRows.key('v');

  private VectorRow() {}

  /** It may read the disk. */
  public static GroupClock of(TableMachine machine) throws IOException {
    return machine.read(tables -> read((RegionRules) machine.rules(), tables));
  }

  static GroupClock read(RegionRules rules, Tables tables) throws IOException {
    if (!(PrivateRows.read(KEY, tables) instanceof Input row)) {
      return GroupClock.START;
    }
    LogVector vector = LogVector.read(row).foundedWith(rules.groups());
    return new GroupClock(vector, row.remaining() == 0 ? LogLineage.ORIGIN : LogLineage.read(row));
  }

  static LogVector advance(
      RegionRules rules, long index, LogVector needs, Tables tables, Tables.Writer writer)
      throws IOException {
    GroupClock next =
        read(rules, tables).afterEntry(rules.group(), index, needs.foundedWith(rules.groups()));
    if (next.vector().term() != 0) {
      write(next, tables, writer);
    }
    return next.vector();
  }

  static void write(GroupClock clock, Tables tables, Tables.Writer writer) {
    Output row = clock.history().write(clock.vector().write(new Output(64)));
    PrivateRows.put(KEY, row, tables, writer);
  }
}
