package dev.tern.core.shard;

import dev.tern.core.link.CommitMark;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The wait for the witnesses' disks, if the store may lose commits in a failover: this one, or
 * those of a successor.
 */
final class SavedMarksWait implements WitnessWait {
  private record Batch(Shard shard, CommitMark mark, long round) {}

  private final ArrayDeque<Batch> unwitnessed = new ArrayDeque<>();

  /**
   * Has the witnesses of each shard asked, and told of the batch that the store has taken.
   *
   * @param written the number of each shard's batch, or 0 if it wrote nothing
   */
  SavedMarksWait(List<Shard> shards, long[] written, int[] stale) {
    for (int i = 0; i < shards.size(); i++) {
      Shard shard = shards.get(i);
      if (WitnessWait.passed(shard, stale) && shard.witnesses().consulted()) {
        CommitMark mark = written[i] == 0 ? CommitMark.NONE : shard.witnesses().stored(written[i]);
        unwitnessed.add(new Batch(shard, mark, shard.witnesses().ask()));
      }
    }
  }

  @Override
  public boolean over() {
    while (unwitnessed.peek() instanceof Batch(Shard shard, CommitMark mark, long round)
        && !shard.witnesses().awaitedFor(mark, round)) {
      unwitnessed.remove();
    }
    return unwitnessed.isEmpty();
  }
}
