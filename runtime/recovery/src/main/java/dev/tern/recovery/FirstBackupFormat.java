package dev.tern.recovery;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.recovery.LocationReport;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reads backup format 1 as format 2. It has no record of schemas or restores, and its outcomes name
 * no era.
 */
final class FirstBackupFormat {
  static final int NUMBER = 1;

  private FirstBackupFormat() {}

  static Topology readTopology(Input in) {
    return new Topology(
        in.readVarLong(), in.readList(FirstBackupFormat::readRegion), SchemaHistory.NONE);
  }

  private static Topology.Region readRegion(Input in) {
    return new Topology.Region(
        in.readVarInt(),
        in.readString(),
        in.readEnum(Topology.Standing.values()),
        in.readVarInt(),
        in.readList(Address::read),
        in.readLong());
  }

  /** Gives each outcome its actor's era. The outcomes that a restore never reads are left out. */
  static List<Store.Entry> upgrade(List<Store.Entry> rows) {
    Map<ActorId, Integer> eras = new HashMap<>();
    for (Store.Entry row : rows) {
      if (isUnder(StoreKeys.images(StoreKeys.Role.HOME), row)) {
        LocationReport actor = LocationReport.ofHome(row);
        eras.put(actor.actor(), actor.location().era());
      }
    }
    List<Store.Entry> upgraded = new ArrayList<>();
    for (Store.Entry row : rows) {
      if (!isUnder(StoreKeys.memories(), row)) {
        upgraded.add(row);
      } else if (StoreKeys.isOutcome(row.key())
          && eras.get(StoreKeys.actorOf(row.key())) instanceof Integer era) {
        CallId call = StoreKeys.callOfMemory(row.key());
        upgraded.add(
            new Store.Entry(
                StoreKeys.outcome(StoreKeys.actorOf(row.key()), era, call),
                new Output().writeRaw(row.value()).writeVarLong(era).toBytes()));
      }
    }
    return upgraded;
  }

  private static boolean isUnder(byte[] prefix, Store.Entry row) {
    return Arrays.mismatch(prefix, row.key()) == prefix.length;
  }
}
