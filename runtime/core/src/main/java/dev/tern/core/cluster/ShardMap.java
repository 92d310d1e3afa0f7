package dev.tern.core.cluster;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** For each shard a position in some list, or {@link #NONE}. Immutable, and run-length encoded. */
final class ShardMap {
  static final int NONE = -1;
  static final ShardMap EMPTY = of(shard -> NONE);

  private final int[] positions;

  private ShardMap(int[] positions) {
    this.positions = positions;
  }

  static ShardMap of(IntUnaryOperator positionOfShard) {
    int[] positions = new int[Limits.SHARDS];
    Arrays.setAll(positions, positionOfShard);
    return new ShardMap(positions);
  }

  int get(int shard) {
    return positions[shard];
  }

  static ShardMap read(Input in, int listSize) {
    int[] positions = new int[Limits.SHARDS];
    for (int from = 0; from < Limits.SHARDS; ) {
      int length = in.readVarInt();
      int position = in.readVarInt() - 1;
      if (length == 0 || length > Limits.SHARDS - from || position >= listSize) {
        throw new Malformed("a run of shards is out of range");
      }
      Arrays.fill(positions, from, from + length, position);
      from += length;
    }
    return new ShardMap(positions);
  }

  void write(Output out) {
    int from = 0;
    for (int to = 1; to <= Limits.SHARDS; to++) {
      if (to == Limits.SHARDS || positions[to] != positions[from]) {
        out.writeVarLong(to - from).writeVarLong(positions[from] + 1L);
        from = to;
      }
    }
  }
}
