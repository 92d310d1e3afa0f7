package dev.tern.recovery;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.core.directory.LastCopies;
import dev.tern.core.directory.RestoreAttempt;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.core.store.Store;
import java.util.List;

/** How a backup lays out its topology and rows. The earliest are converted as they are read. */
public enum BackupLayout {
  /** Format 1, which records no schemas or restores, and whose outcomes name no era. */
  FIRST,
  /** Format 2, as the releases of disk format 2 wrote it: with no place for dead letters. */
  SECOND,
  /** All the later ones, whose records say for themselves what they lack. */
  CURRENT;

  private static final int TWOFOLD_FORMAT = 2;

  /** Reads a manifest. Only the right one of format 2's layouts ends where the manifest does. */
  static BackupManifest readManifest(int format, byte[] body) {
    try {
      return BackupManifest.read(new Input(body), format, format == 1 ? FIRST : CURRENT);
    } catch (Malformed e) {
      if (format != TWOFOLD_FORMAT) {
        throw e;
      }
      return BackupManifest.read(new Input(body), format, SECOND);
    }
  }

  Topology readTopology(Input in) {
    return switch (this) {
      case FIRST ->
          new Topology(in.readVarLong(), in.readList(this::readRegion), SchemaHistory.NONE);
      case SECOND ->
          new Topology(in.readVarLong(), in.readList(this::readRegion), SchemaHistory.read(in));
      case CURRENT -> Topology.read(in);
    };
  }

  List<Store.Entry> upgrade(List<Store.Entry> rows) {
    return switch (this) {
      case FIRST -> SECOND.upgrade(EarlyRows.withEras(rows));
      case SECOND -> rows.stream().map(EarlyRows::withNoDeadLetters).toList();
      case CURRENT -> rows;
    };
  }

  private Topology.Region readRegion(Input in) {
    return new Topology.Region(
        in.readVarInt(),
        in.readString(),
        in.readEnum(Topology.Standing.values()),
        in.readVarInt(),
        in.readList(Address::read),
        in.readLong(),
        this == FIRST
            ? RestoreAttempt.NONE
            : new RestoreAttempt(
                in.readVarInt(), in.readLong(), in.readList(Input::readLong), 0, 0),
        Standby.NEVER,
        LastCopies.NONE);
  }
}
