package dev.tern.core.shard;

import java.util.Arrays;
import java.util.List;

/**
 * What a commit or fence check still waits for once the store has passed it, so that a store which
 * loses what it shows would be found out. {@link CommitPipeline#witnessed} is told when it may be
 * over.
 */
public interface WitnessWait {
  WitnessWait NONE = () -> true;

  long NO_TICKET = 0;

  boolean over();

  /**
   * Begins the wait for shards of one store group.
   *
   * @param written the number of each shard's batch, or 0 if it wrote nothing
   * @param ticket from {@link MarkExchange#tellLeaving}
   */
  static WitnessWait begin(
      HostContext host, int group, List<Shard> shards, long[] written, int[] stale, long ticket) {
    return host.store().mayFailOverToALateCopy()
        ? new SavedMarksWait(shards, written, stale)
        : host.marks().tellStored(group, shards, written, stale, ticket);
  }

  /** Whether a shard is still open, and was not among those that the store found stale. */
  static boolean passed(Shard shard, int[] stale) {
    return !shard.closed()
        && (stale.length == 0 || Arrays.stream(stale).noneMatch(it -> it == shard.number()));
  }
}
