package dev.tern.core.cluster;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;

/**
 * For each shard the number of an assignment. Shards move in runs, so each distinct number is
 * written once, and each run that shares it in a few bytes.
 */
record ShardNumbers(List<Long> distinct, ShardMap positions) {
  static final ShardNumbers ZEROS = of(_ -> 0);

  static ShardNumbers of(IntToLongFunction numberOfShard) {
    List<Long> distinct = new ArrayList<>();
    Map<Long, Integer> positions = new HashMap<>();
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      long number = numberOfShard.applyAsLong(shard);
      if (positions.putIfAbsent(number, distinct.size()) == null) {
        distinct.add(number);
      }
    }
    return new ShardNumbers(
        List.copyOf(distinct),
        ShardMap.of(
            shard -> positions.getOrDefault(numberOfShard.applyAsLong(shard), ShardMap.NONE)));
  }

  long get(int shard) {
    return distinct.get(positions.get(shard));
  }

  /** Reads numbers of which none may be above {@code latest}. */
  static ShardNumbers read(Input in, long latest) {
    List<Long> distinct = in.readList(Input::readVarLong);
    ShardNumbers numbers = new ShardNumbers(distinct, ShardMap.read(in, distinct.size()));
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      if (numbers.positions.get(shard) == ShardMap.NONE || numbers.get(shard) > latest) {
        throw new Malformed("shard " + shard + " is owned since no assignment that there has been");
      }
    }
    return numbers;
  }

  void write(Output out) {
    positions.write(out.writeList(distinct, (number, to) -> to.writeVarLong(number)));
  }
}
