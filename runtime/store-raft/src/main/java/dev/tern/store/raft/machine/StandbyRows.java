package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.standby.ShippedEntry;
import dev.tern.core.standby.StandbyGroup;
import dev.tern.core.standby.StandbyHeader;
import dev.tern.core.standby.StandbyRequest;
import dev.tern.core.store.Store;
import dev.tern.store.raft.machine.RegionRequests.Kind;
import dev.tern.store.raft.table.DirectTables;
import dev.tern.store.raft.table.ShardState;
import dev.tern.store.raft.table.Tables;
import dev.tern.store.raft.wire.GroupLedger;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A guest store's group, while it applies one entry of its own log. */
final class StandbyRows implements StandbyGroup.Rows {
  private static final byte[] HEADER = PrivateRows.key('m');
  private static final byte[] FILL = PrivateRows.key('f');
  private static final byte[] HELD = PrivateRows.key('h');

  private final RegionRules rules;
  private final long index;
  private final Tables tables;
  private final Tables.Writer writer;

  private StandbyHeader header;

  StandbyRows(RegionRules rules, long index, Tables tables, Tables.Writer writer)
      throws IOException {
    if (tables instanceof DirectTables) {
      // One entry applies many of the region's, each of which must see the writes of the last.
      throw new IOException("a standby's log needs store.write_path = \"folded\"");
    }
    this.rules = rules;
    this.index = index;
    this.tables = tables;
    this.writer = writer;
    header = headerOf(tables);
  }

  static StandbyHeader headerOf(Tables tables) throws IOException {
    return PrivateRows.read(HEADER, tables) instanceof Input row
        ? StandbyHeader.read(row)
        : StandbyHeader.EMPTY;
  }

  /** Whether the shards follow another store's log. */
  static boolean isMirror(Tables tables) throws IOException {
    return roleOf(tables) instanceof StandbyHeader.Role role && role != StandbyHeader.Role.PROMOTED;
  }

  /** Null if nothing was ever shipped to the group. */
  static StandbyHeader.@Nullable Role roleOf(Tables tables) throws IOException {
    return PrivateRows.read(HEADER, tables) instanceof Input row
        ? StandbyHeader.read(row).role()
        : null;
  }

  static boolean isSealed(Tables tables) throws IOException {
    return PrivateRows.read(HEADER, tables) instanceof Input row
        && StandbyHeader.read(row).sealed();
  }

  /**
   * No entry up to this position is held, now or later. It is 0 in a store that was never a guest.
   */
  static long settled(Tables tables) throws IOException {
    return headerOf(tables).settled();
  }

  /** Applies the entry, and returns its answer. */
  byte[] take(Kind kind, Input entry) throws IOException {
    try {
      StandbyGroup group = new StandbyGroup(this);
      if (kind == Kind.ADOPT) {
        group.adopt();
        return new byte[0];
      }
      return (kind == Kind.FILL
              ? fill(group, FillStep.read(entry)).write(new Output())
              : group.apply(StandbyRequest.read(entry)).write(new Output()))
          .toBytes();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private FillState fill(StandbyGroup group, FillStep step) throws IOException {
    FillState state =
        PrivateRows.read(FILL, tables) instanceof Input row ? FillState.read(row) : FillState.NONE;
    if (step instanceof FillStep.Begin begin && group.beginFill(begin.term())) {
      for (int shard = 0; shard <= Store.SYSTEM_SHARD; shard++) {
        writer.reset(shard, begin.shards().get(shard));
      }
      ShardCustody.replaceAll(begin.moved(), tables, writer);
      state = new FillState(begin.term(), begin.at(), FillPage.Place.START);
    } else if (step instanceof FillStep.Advance advance
        && group.filling(advance.term())
        && state.term() == advance.term()
        && state.at().position() == advance.span().after()) {
      advance.span().entries().forEach(this::apply);
      FillPage.Place next = state.next();
      if (advance.page() instanceof FillPage rows && rows.from().isAt(next)) {
        rows.applyTo(rules, tables, writer);
        next = rows.next();
      }
      state = new FillState(state.term(), advance.span().through(), next);
      if (next.isEnd()) {
        group.endFill(state.term(), state.at());
      }
    }
    PrivateRows.put(FILL, state.write(new Output()), tables, writer);
    return state;
  }

  @Override
  public int foundingGroups() {
    return rules.groups();
  }

  @Override
  public StandbyHeader header() {
    return header;
  }

  @Override
  public void put(StandbyHeader next) {
    header = next;
    PrivateRows.put(HEADER, next.write(new Output()), tables, writer);
  }

  @Override
  public void hold(ShippedEntry entry) {
    Output row = new Output(entry.bytes().length + 64);
    entry.write(row);
    PrivateRows.put(keyOf(entry.position()), row, tables, writer);
  }

  /** Nearly every position has an entry, and a scan costs many times what a read does. */
  @Override
  public @Nullable ShippedEntry heldAfter(long position) {
    try {
      byte[] next = keyOf(position + 1);
      byte[] row = tables.get(Store.SYSTEM_SHARD, next);
      if (row == null && position < header.through().position()) {
        List<Store.Entry> rows =
            tables.scan(Store.SYSTEM_SHARD, next, keyOf(Long.MAX_VALUE), 1).entries();
        row = rows.isEmpty() ? null : rows.getFirst().value();
      }
      return row == null ? null : ShippedEntry.read(new Input(row));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** To find out which positions have entries would mean reading them all. */
  @Override
  public void release(long after, long through) {
    for (long position = after + 1; position <= through; position++) {
      SingleWrites.delete(Store.SYSTEM_SHARD, keyOf(position), tables, writer);
    }
  }

  @Override
  public void apply(ShippedEntry entry) {
    try {
      StandbyEntries.apply(rules, entry, tables, writer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Nothing reads the shards before another fill has ended, and its pages replace every row. */
  @Override
  public void clear() {
    release(header.settled(), header.lastKept());
  }

  @Override
  public void takeOver(int groups) {
    for (int shard = 0; shard <= Store.SYSTEM_SHARD; shard++) {
      if (rules.serves(shard, tables.state(shard))) {
        writer.fence(shard, promoted(tables.state(shard)));
      }
    }
    try {
      new MoveRules(rules, tables, writer).startCold(StandbyRows::promoted);
      if (rules.group() == 0) {
        LedgerRow.add(GroupLedger.of(groups), rules, tables, writer);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // Every replica must draw the same.
    long id = new SplittableRandom(31 * header.through().stamp() + index).nextLong() | 1;
    ColdStartRow.write(id, tables, writer);
  }

  private static ShardState promoted(ShardState state) {
    return new ShardState(state.epoch() + StandbyGroup.EPOCHS_SKIPPED, 0, 0).ended();
  }

  private static byte[] keyOf(long position) {
    return new Output(HELD.length + Long.BYTES).writeRaw(HELD).writeLong(position).array();
  }
}
