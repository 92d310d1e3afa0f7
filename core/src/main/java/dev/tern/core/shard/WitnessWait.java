package dev.tern.core.shard;

import dev.tern.core.witness.CommitMark;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;

/** What a commit that is in the store still waits for, if that store may lose it in a failover. */
final class WitnessWait {
  private record Batch(Shard shard, CommitMark mark) {}

  private final ArrayDeque<Batch> unwitnessed = new ArrayDeque<>();

  /** Has the witnesses told of the batches that the store has taken. */
  WitnessWait(List<Shard> shards, long[] written, int[] stale) {
    for (int i = 0; i < shards.size(); i++) {
      Shard shard = shards.get(i);
      if (written[i] != 0
          && !shard.closed()
          && Arrays.stream(stale).noneMatch(it -> it == shard.number())) {
        unwitnessed.add(new Batch(shard, shard.witnesses().stored(written[i])));
      }
    }
  }

  boolean over() {
    while (unwitnessed.peek() instanceof Batch(Shard shard, CommitMark mark)
        && !shard.witnesses().awaitedFor(mark)) {
      unwitnessed.remove();
    }
    return unwitnessed.isEmpty();
  }
}
