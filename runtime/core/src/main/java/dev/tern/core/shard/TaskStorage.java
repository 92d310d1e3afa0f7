package dev.tern.core.shard;

import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.state.Effect;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Where one run of a task keeps its records, among the memories of its actor. */
public interface TaskStorage {
  /** What a task can leave with its actor, which is saved in the same batch. */
  interface Header {
    /** Keeps a task until a time, or returns false if there is no room for it. */
    boolean keepAsleep(CallId task, int method, long wakeMs, byte[] packed);

    /** Sends the fallback of a letter whose task was rejected, or keeps one that {@code failed}. */
    void rejected(Effect.Send letter, boolean failed);
  }

  /**
   * Passes on the actor's header in a later turn, unless the actor leaves first. Returns false if
   * these records lie beside a copy, which has none.
   */
  default boolean awaitHeader(Consumer<Header> then) {
    return false;
  }

  /** What the header keeps of this task, which then has no records, or null. */
  default byte @Nullable [] sleeper(CallId task) {
    return null;
  }

  /** Finds a record, which may be unconfirmed. */
  void recall(CallId id, Consumer<@Nullable StoredOutcome> then);

  /** The same, and follows what is kept there later. The caller must close the lookup. */
  OutcomeStore.Lookup lookUp(CallId id);

  /** Whether an update waits to run, and will then keep its outcome under this id. */
  boolean hasQueued(CallId id);

  /**
   * Whether a restore of a later era than this may have taken away the records of a task that can
   * still be repeated. Every restore is later than era 0.
   */
  boolean mayLackRecords(int knownEra);

  /** Whether it is certain that no restore after this era has taken the actor back. */
  boolean hasSurvivedSince(int era);

  /** False for good once the records have begun to be passed on to another region. */
  boolean isCurrent();

  /** Adds a record to the open batch, unless the actor has moved away. */
  void keep(CallId id, StoredOutcome record);

  /** Deletes a record that will not be recalled again. Call it only after a {@link #keep}. */
  void delete(CallId id);

  /** Changes whenever the records are sent to another region, and never comes back. */
  long generation();

  /** Runs an update of the task's own single-instance actor, in this epoch or not at all. */
  void callActor(CallAttempt attempt);

  /** Asks that the actor stay in this region until the run ends, if that is soon. */
  void delayMove();

  /** Says that the run has ended. */
  void release();

  /** Records that stay in this region, for a task that cannot be retried through another. */
  static TaskStorage inRegion(Shard shard, ActorId actor) {
    return inRegion(shard, actor, shard.host().cluster().region());
  }

  /** The same, for the records of a region that may have left them to this one. */
  static TaskStorage inRegion(Shard shard, ActorId actor, int region) {
    return new TaskStorage() {
      @Override
      public void recall(CallId id, Consumer<@Nullable StoredOutcome> then) {
        shard.outcomes().recall(StoreKeys.memory(actor, region, id), then);
      }

      @Override
      public OutcomeStore.Lookup lookUp(CallId id) {
        return shard.outcomes().lookUp(StoreKeys.memory(actor, region, id));
      }

      @Override
      public boolean hasQueued(CallId id) {
        return false;
      }

      @Override
      public boolean mayLackRecords(int knownEra) {
        return false;
      }

      @Override
      public boolean hasSurvivedSince(int era) {
        return false;
      }

      @Override
      public boolean isCurrent() {
        return !shard.meta().bequeathing();
      }

      @Override
      public void keep(CallId id, StoredOutcome record) {
        shard.outcomes().keep(StoreKeys.memory(actor, region, id), record);
      }

      @Override
      public void delete(CallId id) {
        shard.outcomes().delete(StoreKeys.memory(actor, region, id));
      }

      @Override
      public long generation() {
        return shard.host().cluster().region();
      }

      @Override
      public void callActor(CallAttempt attempt) {
        throw new IllegalStateException("a multi-instance actor is updated through its copy");
      }

      @Override
      public void delayMove() {}

      @Override
      public void release() {}
    };
  }
}
