package dev.tern.recovery;

import static java.util.Objects.requireNonNull;

import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.data.Erasure;
import dev.tern.core.directory.Location;
import dev.tern.core.ownership.ErasureMark;
import dev.tern.core.ownership.OwnershipHeader;
import dev.tern.core.ownership.OwnershipHeader.Standing;
import dev.tern.core.recovery.LocationReport;
import dev.tern.core.shard.ShardFlags;
import dev.tern.core.shard.ShardMeta;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.standby.StandbyGroup;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.StoredState;
import dev.tern.core.store.Store;
import dev.tern.core.store.StoredShard;
import dev.tern.core.task.TaskMark;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One shard in every region of a whole backup, as a new cluster is to start on it. */
final class CutShard {
  /** They speak of the old stores and nodes. The new ones begin histories of their own. */
  private static final List<byte[]> OF_WITNESSES =
      List.of(
          StoreKeys.lastMark(),
          StoreKeys.earlierMarks(),
          StoreKeys.othersMarks(),
          StoreKeys.witnessRegions(),
          StoreKeys.witnessNames());

  private final Map<Integer, Long> epochs = new HashMap<>();
  private final Map<Integer, NavigableMap<byte[], byte[]>> rowsByRegion = new LinkedHashMap<>();

  CutShard(BackupManifest manifest, List<StoredShard> stored) {
    for (int i = 0; i < stored.size(); i++) {
      NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
      stored.get(i).rows().forEach(it -> rows.put(it.key(), it.value()));
      OF_WITNESSES.forEach(rows::remove);
      rowsByRegion.put(manifest.regions().get(i), rows);
      epochs.put(manifest.regions().get(i), stored.get(i).epoch());
    }
  }

  /** It skips the epochs that the old cluster may have used since, as a promotion does. */
  StoredShard toLoadIn(int region) {
    return new StoredShard(
        requireNonNull(epochs.get(region)) + StandbyGroup.EPOCHS_SKIPPED,
        requireNonNull(rowsByRegion.get(region)).entrySet().stream()
            .map(it -> new Store.Entry(it.getKey(), it.getValue()))
            .toList());
  }

  /** Leaves only a mark of those that were erased after the backup. Returns lines that say so. */
  List<String> erase(Erasures erasures, int shard, int heir) {
    List<String> lines = new ArrayList<>();
    for (ActorId actor : erasures.actorsIn(shard)) {
      Set<Erasure> recorded =
          valuesOf(StoreKeys.erasure(actor)).map(Erasure::read).collect(Collectors.toSet());
      if (erasures.after(actor, recorded).orElse(null) instanceof Erasure erasure) {
        Stream<TaskMark> tasks =
            rowsByRegion.values().stream().flatMap(it -> ShardBackup.unfinishedTasks(it, actor));
        lines.addAll(Erasures.report(actor, tasks));
        Optional<Store.Entry> holder = holderOf(actor);
        holder
            .map(it -> OwnershipHeader.tradesIn(StoredState.load(it.value()).header()))
            .flatMap(it -> Erasures.reportHold(actor, it))
            .ifPresent(lines::add);
        if (holder.isEmpty()) {
          giveToHeir(actor, heir);
        }
        rowsByRegion.values().forEach(rows -> erase(erasure, rows));
      }
    }
    return lines;
  }

  private Optional<Store.Entry> lastHomeOf(ActorId actor) {
    byte[] home = StoreKeys.image(StoreKeys.Role.HOME, actor);
    return valuesOf(home)
        .map(it -> new Store.Entry(home, it))
        .max(Comparator.comparing(LocationReport::ofHome, BackedUpState.BY_MOVES));
  }

  private Optional<Store.Entry> holderOf(ActorId actor) {
    return lastHomeOf(actor).filter(it -> LocationReport.ofHome(it).holdsState());
  }

  /** For an actor that no region of the backup holds. */
  private void giveToHeir(ActorId actor, int heir) {
    long generation =
        lastHomeOf(actor).map(it -> LocationReport.ofHome(it).location().generation()).orElse(1L);
    Location at = new Location(heir, generation + 1);
    rowsByRegion.forEach(
        (region, rows) ->
            rows.put(
                StoreKeys.image(StoreKeys.Role.HOME, actor),
                stored(
                    region == heir
                        ? ErasureMark.ofUnknown(new OwnershipHeader(Standing.RESIDENT, at))
                        : OwnershipHeader.pointingTo(at),
                    StoredState.NO_BYTES)));
  }

  /** Erases it where it is, even on its way between regions. Its data reaches no new disk. */
  private static void erase(Erasure erasure, NavigableMap<byte[], byte[]> rows) {
    ActorId actor = erasure.actor();
    byte[] home = StoreKeys.image(StoreKeys.Role.HOME, actor);
    List<Store.Entry> kept = new ArrayList<>(List.of(Erasures.rowOf(erasure)));
    if (rows.get(home) instanceof byte[] value) {
      kept.addAll(markOf(erasure, new Store.Entry(home, value)));
    }
    under(StoreKeys.memories(actor), rows)
        .forEach(
            (key, value) -> ErasureMark.memory(new Store.Entry(key, value)).ifPresent(kept::add));
    if (hasCopy(actor, rows)) {
      // The verdicts go with the copy, and an update that was applied must not pass for lost.
      kept.add(ShardMeta.writingOffReceipts(rows));
    }
    StoreKeys.allOf(actor).forEach(prefix -> under(prefix, rows).clear());
    kept.add(new Store.Entry(ShardFlags.Flag.ERASURES.key(), StoredState.NO_BYTES));
    kept.forEach(it -> rows.put(it.key(), it.value()));
  }

  private static boolean hasCopy(ActorId actor, NavigableMap<byte[], byte[]> rows) {
    return rows.containsKey(StoreKeys.image(StoreKeys.Role.COPY, actor))
        || !under(StoreKeys.outbox(StoreKeys.Role.COPY, actor), rows).isEmpty();
  }

  /** What takes the place of a stored actor or pointer, and what has the shard's owner wake it. */
  private static List<Store.Entry> markOf(Erasure erasure, Store.Entry home) {
    LocationReport sighting = LocationReport.ofHome(home);
    if (!sighting.holdsState()) {
      byte[] header = OwnershipHeader.pointingTo(sighting.location());
      return List.of(new Store.Entry(home.key(), stored(header, StoredState.NO_BYTES)));
    }
    byte[] header = ErasureMark.header(StoredState.load(home.value()).header(), erasure, List.of());
    Store.Entry mark = new Store.Entry(home.key(), stored(header, LiveState.deletedState()));
    if (sighting.kind() == LocationReport.Kind.MOVING) {
      byte[] handover = StoreKeys.outbox(StoreKeys.Role.HOME, erasure.actor());
      return List.of(mark, new Store.Entry(handover, StoredState.NO_BYTES));
    }
    return OwnershipHeader.owedIn(header).areUnfinished()
        ? List.of(mark, new Store.Entry(StoreKeys.mail(erasure.actor()), StoredState.NO_BYTES))
        : List.of(mark);
  }

  private static byte[] stored(byte[] header, byte[] state) {
    Output value = new Output();
    var _ = StoredState.ABSENT.next(header, state, null, value);
    return value.toBytes();
  }

  private static Map<byte[], byte[]> under(byte[] prefix, NavigableMap<byte[], byte[]> rows) {
    return rows.subMap(prefix, StoreKeys.beyond(prefix));
  }

  private Stream<byte[]> valuesOf(byte[] key) {
    return rowsByRegion.values().stream().flatMap(it -> Stream.ofNullable(it.get(key)));
  }
}
