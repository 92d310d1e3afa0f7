package dev.tern.recovery;

import static java.util.Objects.requireNonNull;

import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.data.Erasure;
import dev.tern.core.directory.Location;
import dev.tern.core.effects.OwedEffects;
import dev.tern.core.ownership.OwnershipHeader;
import dev.tern.core.ownership.OwnershipHeader.Standing;
import dev.tern.core.recovery.LocationReport;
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
        erase(erasure, heir);
      }
    }
    return lines;
  }

  /** As if it had moved to the heir, and been erased there. Its state reaches no new disk. */
  private void erase(Erasure erasure, int heir) {
    ActorId actor = erasure.actor();
    byte[] home = StoreKeys.image(StoreKeys.Role.HOME, actor);
    List<Store.Entry> homes = valuesOf(home).map(it -> new Store.Entry(home, it)).toList();
    long generation =
        homes.stream()
            .mapToLong(it -> LocationReport.ofHome(it).location().generation())
            .max()
            .orElse(1);
    OwedEffects owed =
        homes.stream()
            .filter(it -> LocationReport.ofHome(it).holdsState())
            .max(Comparator.comparing(LocationReport::ofHome, BackedUpState.BY_MOVES))
            .map(it -> OwnershipHeader.owedIn(StoredState.load(it.value()).header()))
            .orElse(OwedEffects.NONE)
            .toOthersThan(actor);
    Location at = new Location(heir, generation + 1);
    Store.Entry record = Erasures.rowOf(erasure);
    rowsByRegion.forEach(
        (region, rows) -> {
          StoreKeys.allOf(actor)
              .forEach(prefix -> rows.subMap(prefix, StoreKeys.beyond(prefix)).clear());
          byte[] header =
              new OwnershipHeader(region == heir ? Standing.RESIDENT : Standing.POINTER, at)
                  .bare(erasure.version(), owed);
          byte[] state = region == heir ? LiveState.deletedState() : StoredState.NO_BYTES;
          Output value = new Output();
          var _ = StoredState.ABSENT.next(header, state, null, value);
          rows.put(home, value.toBytes());
          rows.put(record.key(), record.value());
          if (region == heir && !owed.isEmpty()) {
            rows.put(StoreKeys.mail(actor), StoredState.NO_BYTES);
          }
        });
  }

  private Stream<byte[]> valuesOf(byte[] key) {
    return rowsByRegion.values().stream().flatMap(it -> Stream.ofNullable(it.get(key)));
  }
}
