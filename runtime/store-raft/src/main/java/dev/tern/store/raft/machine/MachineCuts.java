package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.port.CutNumber;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Cuts;
import dev.tern.core.store.GroupCuts;
import dev.tern.core.store.PinnedViews;
import dev.tern.core.store.Store;
import dev.tern.store.raft.table.Tables;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/** The cuts of one opening of a machine's tables, and their views. */
final class MachineCuts implements AutoCloseable {
  private static final byte[] PASSED = PrivateRows.key('n');

  private final CutNumber node;
  private final GroupRules rules;
  private final Tables tables;
  private final GroupCuts<Tables.View> cuts;

  /** Shared by readers of views, and taken whole to close one. */
  private final ReadWriteLock reading = new ReentrantReadWriteLock();

  MachineCuts(CutNumber node, GroupRules rules, Tables tables) throws IOException {
    this.node = node;
    this.rules = rules;
    this.tables = tables;
    cuts =
        new GroupCuts<>(
            node, PrivateRows.read(PASSED, tables) instanceof Input row ? row.readLong() : 0);
  }

  /** The form in which a leader must log an entry that it has been sent. */
  byte[] toLog(byte[] entry) {
    return cuts.lags() ? CutEntries.after(node.get(), entry) : entry;
  }

  /**
   * Applies one of the {@link CutEntries}.
   *
   * @param rest applies what follows the number, if it is an entry of the rules
   */
  byte[] apply(long index, Input entry, Tables.Changes<byte[]> rest) throws IOException {
    byte kind = (byte) entry.readByte();
    long cut = entry.readLong();
    if (kind == CutEntries.RELEASE) {
      cuts.views().release(cut);
    }
    boolean isNew = kind != CutEntries.RELEASE && cuts.pass(cut, this::pin);
    return tables.apply(
        index,
        writer -> {
          if (isNew) {
            PrivateRows.put(
                PASSED, new Output().writeLong(cut).writeVarLong(openGroups()), tables, writer);
          }
          return kind == CutEntries.AFTER
              ? rest.make(writer)
              : Cuts.Status.ofGroup(cuts.passed(), ColdStartRow.read(tables))
                  .write(new Output())
                  .writeVarLong(isNew ? openGroups() : openGroupsAt(cut))
                  .toBytes();
        });
  }

  private int openGroups() throws IOException {
    return rules instanceof RegionRules region ? LedgerRow.read(region, tables).open() : 0;
  }

  /** Only group 0 knows. A group that opens later has no part in the cut. */
  private int openGroupsAt(long cut) throws IOException {
    return PrivateRows.read(PASSED, tables) instanceof Input row && row.readLong() == cut
        ? row.readVarInt()
        : openGroups();
  }

  /** The directory is in no backup. It keeps the number since news of a move passes through it. */
  private Tables.@Nullable View pin() {
    return rules instanceof RegionRules ? tables.pin() : null;
  }

  GroupRules.Standing answer(Input question, Output answer) throws IOException {
    if ((byte) question.readByte() != CutEntries.SCAN || !(rules instanceof RegionRules region)) {
      throw new Malformed("only a region's groups are read at a cut");
    }
    long cut = question.readLong();
    int shard = region.own(question.readVarInt());
    byte[] from = question.readBytes();
    boolean evenIfSealed = question.readBoolean();
    reading.readLock().lock();
    try {
      if (cuts.passed() < cut) {
        return GroupRules.Standing.BEHIND;
      }
      if (!(cuts.views().get(cut) instanceof Tables.View view)) {
        return GroupRules.Standing.NO_VIEW;
      }
      if (!view.isReady()) {
        return GroupRules.Standing.BEHIND;
      }
      ShardCustody custody = ShardCustody.of(shard, region, view);
      boolean sealed = custody.phase() == ShardCustody.Phase.SEALED;
      if (custody.isWhole() && (evenIfSealed || !sealed)) {
        Store.Page page = view.scan(shard, from, Cuts.beyondEveryKey(), Cuts.PAGE_BYTES);
        new Cuts.Rows(view.state(shard).epoch(), page).write(answer.writeBoolean(true));
      } else {
        answer.writeBoolean(false).writeVarLong(custody.peer());
      }
      return GroupRules.Standing.ANSWERED;
    } finally {
      reading.readLock().unlock();
    }
  }

  /**
   * The lowest erasure mark that a view has of a shard. No compaction can drop that view's rows.
   */
  long oldestErasureMark(int shard) throws IOException {
    byte[] key = StoreKeys.erasureMark();
    long oldest = Long.MAX_VALUE;
    reading.readLock().lock();
    try {
      for (Tables.View view : cuts.views().all()) {
        if (!view.isReady()) {
          return 0;
        }
        ShardCustody.Phase phase = ShardCustody.of(shard, (RegionRules) rules, view).phase();
        if (phase != ShardCustody.Phase.AWAY) {
          List<Store.Entry> rows = view.scan(shard, key, StoreKeys.after(key), 1).entries();
          boolean marked = phase == ShardCustody.Phase.HELD && !rows.isEmpty();
          oldest = Math.min(oldest, marked ? new Input(rows.getFirst().value()).readLong() : 0);
        }
      }
      return oldest;
    } finally {
      reading.readLock().unlock();
    }
  }

  boolean hasViews() {
    return !cuts.views().isEmpty();
  }

  void age(int seconds) {
    reading.writeLock().lock();
    try {
      cuts.views().age(seconds).forEach(Tables.View::close);
    } finally {
      reading.writeLock().unlock();
    }
  }

  @Override
  public void close() {
    age(PinnedViews.LEASE_S);
  }
}
