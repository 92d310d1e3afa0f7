package dev.tern.core.shard;

import dev.tern.core.link.CommitMark;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;

/**
 * What a commit or fence check still waits for, if the store that has passed it may lose commits in
 * a failover: this one, or those of a successor.
 */
final class WitnessWait {
  private record Batch(Shard shard, CommitMark mark, long round) {}

  private final ArrayDeque<Batch> unwitnessed = new ArrayDeque<>();

  /**
   * Has the witnesses of each shard asked, and told of the batch that the store has taken.
   *
   * @param written the number of each shard's batch, or 0 if it wrote nothing
   */
  WitnessWait(List<Shard> shards, long[] written, int[] stale) {
    for (int i = 0; i < shards.size(); i++) {
      Shard shard = shards.get(i);
      if (!shard.closed()
          && shard.witnesses().consulted()
          && Arrays.stream(stale).noneMatch(it -> it == shard.number())) {
        CommitMark mark = written[i] == 0 ? CommitMark.NONE : shard.witnesses().stored(written[i]);
        unwitnessed.add(new Batch(shard, mark, shard.witnesses().ask()));
      }
    }
  }

  boolean over() {
    while (unwitnessed.peek() instanceof Batch(Shard shard, CommitMark mark, long round)
        && !shard.witnesses().awaitedFor(mark, round)) {
      unwitnessed.remove();
    }
    return unwitnessed.isEmpty();
  }
}
