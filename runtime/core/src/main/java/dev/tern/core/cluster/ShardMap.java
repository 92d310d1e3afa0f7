package dev.tern.core.cluster;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** For each shard a position in some list, or {@link #NONE}. Immutable, and run-length encoded. */
final class ShardMap {
  static final int NONE = -1;
  static final ShardMap EMPTY = of(shard -> NONE);

  private final int[] positions;

  /** The first shard of each run of shards that have the same position. */
  private final int[] runStarts;

  private ShardMap(int[] positions) {
    this.positions = positions;
    this.runStarts =
        IntStream.range(0, Limits.SHARDS)
            .filter(shard -> shard == 0 || positions[shard] != positions[shard - 1])
            .toArray();
  }

  static ShardMap of(IntUnaryOperator positionOfShard) {
    int[] positions = new int[Limits.SHARDS];
    Arrays.setAll(positions, positionOfShard);
    return new ShardMap(positions);
  }

  int get(int shard) {
    return positions[shard];
  }

  IntStream runStarts() {
    return IntStream.of(runStarts);
  }

  /** Each shard's position in another list. */
  int[] renumbered(IntUnaryOperator newPosition) {
    int[] renumbered = new int[Limits.SHARDS];
    for (int run = 0; run < runStarts.length; run++) {
      int old = positions[runStarts[run]];
      Arrays.fill(
          renumbered, runStarts[run], endOf(run), old == NONE ? NONE : newPosition.applyAsInt(old));
    }
    return renumbered;
  }

  private int endOf(int run) {
    return run + 1 < runStarts.length ? runStarts[run + 1] : Limits.SHARDS;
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
    for (int run = 0; run < runStarts.length; run++) {
      out.writeVarLong(endOf(run) - runStarts[run]).writeVarLong(positions[runStarts[run]] + 1L);
    }
  }
}
