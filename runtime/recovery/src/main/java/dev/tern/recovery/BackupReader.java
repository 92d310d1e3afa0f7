package dev.tern.recovery;

import dev.tern.api.spi.Input;
import dev.tern.core.ActorId;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.Lineage;
import dev.tern.core.data.ScanRange;
import dev.tern.core.recovery.LocationReport;
import dev.tern.core.state.Delta;
import dev.tern.core.state.LiveState;
import dev.tern.core.trade.StoredTrades;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/** Reads the actors in a backup, with no cluster. */
public record BackupReader(BackupFolder folder, BackupManifest manifest) {
  private record Holding(long generation, ActorRow row) {}

  private static final BinaryOperator<Holding> LATER =
      BinaryOperator.maxBy(
          Comparator.comparingLong(Holding::generation).thenComparingLong(it -> it.row.version()));

  /** Throws {@link RecoveryFailed} unless the backup is whole. */
  public static BackupReader open(BackupFolder folder) {
    return new BackupReader(folder, folder.verify());
  }

  /** A shard's live actors of a type and prefix. One that was read in two regions comes once. */
  public List<ActorRow> rows(int shard, ScanRange range) {
    Map<ActorId, Holding> latest = new LinkedHashMap<>();
    for (ShardBackup snapshot : folder.read(manifest, shard)) {
      snapshot
          .sightings()
          .filter(LocationReport::holdsState)
          .filter(it -> range.includes(it.actor()))
          .map(it -> new Holding(it.location().generation(), settledRow(snapshot, it.actor())))
          .forEach(it -> latest.merge(it.row.actor(), it, LATER));
    }
    Lineage then = lineage();
    return latest.values().stream()
        .map(it -> it.row.readIn(then))
        .filter(ActorRow::exists)
        .toList();
  }

  /**
   * Those of a shard's actors that are held by a trade whose first actor is not in the backup. The
   * trade may have been made, and their rows lack their parts of it.
   */
  public List<ActorId> undecided(int shard, ScanRange range) {
    return manifest.isComplete()
        ? List.of()
        : folder.read(manifest, shard).stream()
            .flatMap(
                snapshot ->
                    snapshot
                        .sightings()
                        .filter(it -> it.holdsState() && range.includes(it.actor()))
                        .map(LocationReport::actor)
                        .filter(
                            it ->
                                snapshot.trades(it).heldBy() instanceof ActorId first
                                    && tradesOf(first).findAny().isEmpty()))
            .distinct()
            .toList();
  }

  public Lineage lineage() {
    return Lineage.of(manifest.topology());
  }

  /** Whether the actor had traded in the week before. */
  public boolean hasTradesOf(ActorId actor) {
    return folder.read(manifest, actor.shard()).stream()
        .anyMatch(it -> it.tradeRecords(actor).findAny().isPresent());
  }

  /** Whether its files have any row of the actor besides the mark of its deletion. */
  public boolean holds(ActorId actor) {
    return folder.readWithBase(manifest, actor.shard()).anyMatch(it -> it.holdsDataOf(actor));
  }

  /** An actor as a restore would leave it: with its part of a trade that it had yet to hear of. */
  private ActorRow settledRow(ShardBackup snapshot, ActorId actor) {
    ActorRow stored = snapshot.row(actor, manifest.startedAt().toEpochMilli());
    if (!(snapshot.trades(actor).committedChange(this::tradesOf) instanceof byte[] change)) {
      return stored;
    }
    Input in = new Input(change);
    long version = in.readVarLong();
    byte[] state = Delta.apply(stored.state(), in);
    return ActorRow.of(actor, version, LiveState.hasEnded(state), state)
        .withLeases(stored.leases());
  }

  private Stream<StoredTrades> tradesOf(ActorId actor) {
    return folder.read(manifest, actor.shard()).stream()
        .filter(in -> in.sightings().anyMatch(it -> it.holdsState() && it.actor().equals(actor)))
        .map(it -> it.trades(actor));
  }
}
