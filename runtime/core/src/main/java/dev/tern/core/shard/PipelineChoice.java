package dev.tern.core.shard;

import dev.tern.core.store.Store;
import java.util.function.IntFunction;

/**
 * The {@link CommitPipeline} that an open shard uses. When the store moves the shard to another
 * group, it changes to that group's at a moment when nothing of it waits in the old one. Until then
 * the store sends its batches on.
 */
final class PipelineChoice {
  private static final long NONE = -1;

  private final Store store;
  private final int shard;
  private final IntFunction<CommitPipeline> pipelines;
  private CommitPipeline current;
  private long joinedCommit = NONE;
  private long joinedCheck = NONE;
  private long commitOffset;

  PipelineChoice(Store store, int shard, IntFunction<CommitPipeline> pipelines) {
    this.store = store;
    this.shard = shard;
    this.pipelines = pipelines;
    current = pipelines.apply(store.groupOf(shard));
  }

  CommitPipeline current() {
    return current;
  }

  CommitPipeline follow() {
    int group = store.groupOf(shard);
    if (group != current.group() && current.hasConfirmed(joinedCommit) && !awaitsCheck()) {
      CommitPipeline next = pipelines.apply(group);
      commitOffset += current.openCommit() - next.openCommit();
      current = next;
      joinedCommit = NONE;
      joinedCheck = NONE;
    }
    return current;
  }

  CommitPipeline joinOpenCommit() {
    joinedCommit = follow().openCommit();
    return current;
  }

  /** Returns false if the shard is in that check already. */
  boolean joinCheck(long check) {
    boolean joins = joinedCheck != check;
    joinedCheck = check;
    return joins;
  }

  boolean awaitsCheck() {
    return current.awaitsCheck(joinedCheck);
  }

  /** Added to the pipeline's count of commits, it gives one that never falls. */
  long commitOffset() {
    return commitOffset;
  }
}
