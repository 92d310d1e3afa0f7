package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.directory.ClaimPosition;
import dev.tern.core.directory.DirectoryCheck;
import dev.tern.core.directory.DirectoryState;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.core.store.Commit.Operation;
import dev.tern.core.store.Store;
import dev.tern.store.raft.table.Tables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The directory's tables while one entry is applied. An actor's location is kept in the table of
 * its shard, and all else in that of the system shard. It needs tables that show a writer its own
 * writes. A read that fails throws {@link UncheckedIOException}.
 */
final class DirectoryRows implements DirectoryState.Rows {
  private interface Read<T> {
    T from(Tables tables) throws IOException;
  }

  private static final byte[] TOPOLOGY_KEY = {'t'};
  private static final byte[] SPREAD_KEY = {'s'};
  private static final byte[] FORGETFUL_KEY = {'f'};
  private static final byte[] CHECK_KEY = {'k'};

  /** Only for logs of disk format 5: the cluster has had several regions since before any loss. */
  private static final byte[] SHARED_KEY = {'r'};

  /**
   * Is there from the first cold start under disk format 8, and logs before that replay without.
   */
  private static final byte[] COUNTS_TERMS_KEY = {'m'};

  private final Tables tables;
  private final Tables.Writer writer;

  /** Each claim changes it, so it is read and written once for the entry. */
  private @Nullable DirectoryCheck check;

  private boolean checkChanged;
  private boolean countsTerms;
  private @Nullable Boolean forgetful;
  private @Nullable Topology regions;
  private int claims;

  DirectoryRows(Tables tables, Tables.Writer writer) {
    this.tables = tables;
    this.writer = writer;
  }

  static Location locationIn(Tables tables, ActorId actor) throws IOException {
    byte[] value = tables.get(actor.shard(), actor.bytes());
    return value == null ? Location.UNKNOWN : Location.read(new Input(value));
  }

  static Topology topologyIn(Tables tables) throws IOException {
    return systemRow(tables, TOPOLOGY_KEY, Topology::read, Topology.EMPTY);
  }

  static DirectoryCheck checkIn(Tables tables) throws IOException {
    return systemRow(tables, CHECK_KEY, DirectoryCheck::read, DirectoryCheck.NONE);
  }

  static boolean lacks(Tables tables, ActorId actor, ClaimPosition through) throws IOException {
    // Tables may change between reads. A name is never taken out of one log, so it is read last.
    Topology topology = systemRow(tables, TOPOLOGY_KEY, Topology::readRegions, Topology.EMPTY);
    DirectoryCheck check = checkIn(tables);
    return check.provesAbsent(locationIn(tables, actor), through, topology);
  }

  static long spreadIndexIn(Tables tables) throws IOException {
    return systemRow(tables, SPREAD_KEY, Input::readVarLong, 0L);
  }

  @Override
  public Location location(ActorId actor) {
    return read(it -> locationIn(it, actor));
  }

  @Override
  public Topology topology() {
    return read(DirectoryRows::topologyIn);
  }

  @Override
  public DirectoryCheck check() {
    if (check == null) {
      check = read(DirectoryRows::checkIn);
    }
    return check;
  }

  @Override
  public void put(ActorId actor, Location location) {
    write(actor.shard(), actor.bytes(), location::write);
  }

  @Override
  public void put(Topology topology) {
    write(Store.SYSTEM_SHARD, TOPOLOGY_KEY, topology::write);
    regions = topology;
  }

  @Override
  public void put(DirectoryCheck next) {
    checkChanged |= !next.equals(check());
    check = next;
  }

  @Override
  public boolean isForgetful() {
    if (forgetful == null) {
      forgetful = read(it -> systemRow(it, FORGETFUL_KEY, Input::readBoolean, false));
    }
    return forgetful;
  }

  @Override
  public void markForgetful() {
    forgetful = true;
    write(Store.SYSTEM_SHARD, FORGETFUL_KEY, out -> out.writeBoolean(true));
  }

  /** How many regions the topology has. */
  int regions() {
    return withoutBuilds().regions().size();
  }

  @Override
  public boolean awaitsBackup() {
    return withoutBuilds().awaitsBackup();
  }

  private Topology withoutBuilds() {
    if (regions == null) {
      regions = read(it -> systemRow(it, TOPOLOGY_KEY, Topology::readRegions, Topology.EMPTY));
    }
    return regions;
  }

  /** True only the first time that it is asked for an entry. */
  boolean isFirstClaim() {
    return claims++ == 0;
  }

  boolean countsTerms() {
    countsTerms =
        countsTerms || read(it -> systemRow(it, COUNTS_TERMS_KEY, Input::readBoolean, false));
    return countsTerms;
  }

  void countTerms() {
    write(Store.SYSTEM_SHARD, COUNTS_TERMS_KEY, out -> out.writeBoolean(true));
  }

  boolean isShared() {
    return read(it -> systemRow(it, SHARED_KEY, Input::readBoolean, false));
  }

  void setShared(boolean shared) {
    write(Store.SYSTEM_SHARD, SHARED_KEY, out -> out.writeBoolean(shared));
  }

  void raiseSpreadIndex(long index) {
    long highest = Math.max(index, read(DirectoryRows::spreadIndexIn));
    write(Store.SYSTEM_SHARD, SPREAD_KEY, out -> out.writeVarLong(highest));
  }

  /** Call this at the end of the entry. */
  void finish() {
    if (checkChanged) {
      write(Store.SYSTEM_SHARD, CHECK_KEY, check()::write);
    }
  }

  private static <T> T systemRow(Tables tables, byte[] key, Function<Input, T> reader, T none)
      throws IOException {
    byte[] value = tables.get(Store.SYSTEM_SHARD, key);
    return value == null ? none : reader.apply(new Input(value));
  }

  private <T> T read(Read<T> row) {
    try {
      return row.from(tables);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void write(int shard, byte[] key, Consumer<Output> value) {
    Output row = new Output().writeRaw(key);
    value.accept(row);
    writer.batch(shard, tables.state(shard));
    writer.write(Operation.PUT, row.array(), 0, key.length, key.length, row.size() - key.length);
    writer.endBatch();
  }
}
