package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.store.LogLineage;
import dev.tern.core.store.LogVector;
import dev.tern.store.raft.table.Tables;
import java.io.IOException;

/** A group's vector, and the history of its own log, which outlasts the vector's terms. */
public record VectorRow(LogVector vector, LogLineage history) {
  private static final byte[] KEY = PrivateRows.key('v');

  /** It may read the disk. */
  public static VectorRow of(TableMachine machine) throws IOException {
    return machine.read(tables -> read((RegionRules) machine.rules(), tables));
  }

  static VectorRow read(RegionRules rules, Tables tables) throws IOException {
    if (!(PrivateRows.read(KEY, tables) instanceof Input row)) {
      return new VectorRow(LogVector.NONE, LogLineage.ORIGIN);
    }
    LogVector vector = LogVector.read(row).foundedWith(rules.groups());
    return new VectorRow(vector, row.remaining() == 0 ? LogLineage.ORIGIN : LogLineage.read(row));
  }

  static LogVector advance(
      RegionRules rules, long index, LogVector needs, Tables tables, Tables.Writer writer)
      throws IOException {
    VectorRow was = read(rules, tables);
    LogVector next =
        was.vector.afterEntry(rules.group(), index, was.history, needs.foundedWith(rules.groups()));
    if (next.term() != 0) {
      new VectorRow(next, was.history).write(tables, writer);
    }
    return next;
  }

  VectorRow afterColdStart(long index, long id) {
    return new VectorRow(vector, history.afterColdStart(index, id));
  }

  void write(Tables tables, Tables.Writer writer) {
    PrivateRows.put(KEY, history.write(vector.write(new Output(64))), tables, writer);
  }
}
