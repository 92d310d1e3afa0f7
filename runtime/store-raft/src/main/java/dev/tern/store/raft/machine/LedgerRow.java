package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.store.raft.table.Tables;
import dev.tern.store.raft.wire.GroupLedger;
import java.io.IOException;

/** The {@link GroupLedger} of group 0. It is not shipped, since a guest store has its own. */
public final class LedgerRow {
  private static final byte[] KEY = PrivateRows.key('g');

  private LedgerRow() {}

  /** It may read the disk. */
  public static GroupLedger of(TableMachine machine) throws IOException {
    return machine.read(tables -> read((RegionRules) machine.rules(), tables));
  }

  /** An entry that adds to the ledger. */
  public static byte[] entry(GroupLedger news) {
    return news.write(new Output().writeByte(RegionRequests.Kind.GROUPS.ordinal())).toBytes();
  }

  static GroupLedger read(RegionRules rules, Tables tables) throws IOException {
    return PrivateRows.read(KEY, tables) instanceof Input row
        ? GroupLedger.read(row)
        : GroupLedger.of(rules.groups());
  }

  static void add(GroupLedger news, RegionRules rules, Tables tables, Tables.Writer writer)
      throws IOException {
    GroupLedger was = read(rules, tables);
    GroupLedger next = was.merge(news);
    if (!next.equals(was)) {
      PrivateRows.put(KEY, next.write(new Output()), tables, writer);
    }
  }
}
