package dev.tern.testkit.world;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.store.Commit;
import java.util.List;

/** The bytes of a simulated group's log entries, and what a standby does with them. */
final class SimLogEntry {
  private static final int COMMIT = 0;
  private static final int FENCE = 1;
  private static final int COLD_START = 2;
  private static final int MOVE = 3;

  private SimLogEntry() {}

  static byte[] of(Commit commit) {
    return new Output(commit.bytes().length + 1)
        .writeByte(COMMIT)
        .writeRaw(commit.bytes())
        .toBytes();
  }

  static byte[] ofFence(int shard, long assignment, long above, int token) {
    return new Output(16)
        .writeByte(FENCE)
        .writeVarLong(shard)
        .writeLong(assignment)
        .writeVarLong(above)
        .writeInt(token)
        .toBytes();
  }

  /** Moves the shards in the store, and carries them to its standby. */
  static byte[] ofMove(List<Integer> shards, int group, ShardTables tables) {
    Output entry = new Output().writeByte(MOVE);
    shards.forEach(it -> tables.move(it, group, entry));
    return entry.toBytes();
  }

  static byte[] ofColdStart() {
    return new byte[] {COLD_START};
  }

  static int commitAt(byte[] entry) {
    return entry[0] == COMMIT ? 1 : entry.length;
  }

  static void apply(byte[] entry, int group, ShardTables tables) {
    Input in = new Input(entry);
    switch (in.readByte()) {
      case COMMIT -> tables.commit(group, new Commit(in.readRaw(in.remaining())));
      case FENCE -> {
        int shard = in.readVarInt();
        if (tables.groupOf(shard) == group) {
          tables.fence(shard, in.readLong(), in.readVarLong(), in.readInt());
        }
      }
      case MOVE -> {
        while (in.remaining() > 0) {
          tables.arrive(group, in);
        }
      }
      default -> tables.endEpochs(group);
    }
  }
}
