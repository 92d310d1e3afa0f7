package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Check;
import dev.tern.core.store.Store;
import dev.tern.store.raft.table.ShardState;
import dev.tern.store.raft.table.Tables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** What one group has logged of where a shard is. Only {@link MoveRules} changes it. */
public final class ShardCustody {
  /** In place of a count of pages, once the attempt can no longer succeed. */
  static final long SPOILED = Long.MAX_VALUE;

  private static final byte[] KEY = PrivateRows.key('o');

  /** Ordinals are on disk. */
  public enum Phase {
    HELD,
    /** It is served here, and being copied to the peer. */
    LEAVING,
    /** It is whole here and not served. Only the peer's log says whose it is. */
    SEALED,
    ARRIVING,
    /** It is another's, and some rows of it are left here. */
    DISCARDING,
    AWAY,
    /**
     * The peer has taken it, and all its rows are still here. They stay while the standby needs
     * them.
     */
    RELEASED
  }

  private final int shard;
  Phase phase;

  /** Rises with each attempt to move the shard, and again if that fails. */
  long move;

  /** The other group of that attempt. */
  int peer;

  /** Whether this group has ever served the shard. It takes none twice. */
  boolean taken;

  /** How many it has been sent, while the shard is arriving. */
  long pages;

  /** The shard's state, while it is sealed. */
  ShardState sealed = ShardState.UNFENCED;

  /** What fences show in place of the group's own cold start, until that has another. */
  long shownColdStart = Store.NO_COLD_START;

  /** The target's, as it was when the shard began to arrive there. */
  long peerColdStart;

  /** The latest erasure mark that the group has passed without having the shard. */
  long erasedThrough;

  private ShardCustody(int shard, Phase phase) {
    this.shard = shard;
    this.phase = phase;
  }

  public int shard() {
    return shard;
  }

  public Phase phase() {
    return phase;
  }

  public long move() {
    return move;
  }

  public int peer() {
    return peer;
  }

  public boolean taken() {
    return taken;
  }

  /** The step by which the peer takes a sealed shard, after so many pages. */
  public MoveStep.Take handOver(long sentPages) {
    Check.that(phase == Phase.SEALED, "a shard would be served by two groups");
    return new MoveStep.Take(sentPages, sealed, shownColdStart);
  }

  /** Whether the group has all of the shard, as it was at some time, and has not let it go. */
  public boolean isWhole() {
    return phase.compareTo(Phase.SEALED) <= 0;
  }

  public boolean is(Phase wanted, long ofMove) {
    return phase == wanted && move == ofMove;
  }

  long coldStartUnder(long ofGroup) {
    return shownColdStart == Store.NO_COLD_START ? ofGroup : shownColdStart;
  }

  /** Every shard's, in order. It may read the disk. */
  public static List<ShardCustody> allOf(TableMachine machine) throws IOException {
    List<ShardCustody> all = new ArrayList<>();
    for (int shard = 0; shard <= Store.SYSTEM_SHARD; shard++) {
      all.add(atFounding(shard, (RegionRules) machine.rules()));
    }
    machine.read(ShardCustody::logged).forEach(it -> all.set(it.shard, it));
    return all;
  }

  /** Those of the shards of which the group has logged anything. */
  static List<ShardCustody> logged(Tables tables) throws IOException {
    List<ShardCustody> found = new ArrayList<>();
    Store.Page page;
    do {
      byte[] from = keyOf(found.isEmpty() ? 0 : found.getLast().shard + 1);
      page = tables.scan(Store.SYSTEM_SHARD, from, keyOf(Store.SYSTEM_SHARD + 1), 1 << 20);
      page.entries().forEach(it -> found.add(read(new Input(it.value()))));
    } while (page.more());
    return found;
  }

  static ShardCustody of(int shard, RegionRules rules, Tables tables) throws IOException {
    return PrivateRows.read(keyOf(shard), tables) instanceof Input row
        ? read(row)
        : atFounding(shard, rules);
  }

  static ShardCustody of(int shard, RegionRules rules, Tables.View view) throws IOException {
    List<Store.Entry> rows =
        view.scan(Store.SYSTEM_SHARD, keyOf(shard), keyOf(shard + 1), 1).entries();
    return rows.isEmpty() ? atFounding(shard, rules) : read(new Input(rows.getFirst().value()));
  }

  private static ShardCustody atFounding(int shard, RegionRules rules) {
    int first = Store.groupOf(shard, rules.groups());
    ShardCustody custody =
        new ShardCustody(shard, first == rules.group() ? Phase.HELD : Phase.AWAY);
    custody.peer = first;
    custody.taken = first == rules.group();
    return custody;
  }

  static void replaceAll(List<ShardCustody> next, Tables tables, Tables.Writer writer)
      throws IOException {
    for (ShardCustody it : logged(tables)) {
      SingleWrites.delete(Store.SYSTEM_SHARD, keyOf(it.shard), tables, writer);
    }
    next.forEach(it -> it.save(tables, writer));
  }

  void save(Tables tables, Tables.Writer writer) {
    PrivateRows.put(keyOf(shard), write(new Output()), tables, writer);
  }

  private static byte[] keyOf(int shard) {
    return new Output().writeRaw(KEY).writeInt(shard).toBytes();
  }

  static ShardCustody read(Input in) {
    ShardCustody custody = new ShardCustody(in.readVarInt(), in.readEnum(Phase.values()));
    custody.move = in.readVarLong();
    custody.peer = in.readVarInt();
    custody.taken = in.readBoolean();
    custody.pages = in.readVarLong();
    custody.sealed = ShardState.read(in);
    custody.shownColdStart = in.readLong();
    custody.peerColdStart = in.readLong();
    custody.erasedThrough = in.readLong();
    return custody;
  }

  Output write(Output out) {
    out.writeVarLong(shard).writeByte(phase.ordinal()).writeVarLong(move).writeVarLong(peer);
    return sealed
        .write(out.writeBoolean(taken).writeVarLong(pages))
        .writeLong(shownColdStart)
        .writeLong(peerColdStart)
        .writeLong(erasedThrough);
  }
}
