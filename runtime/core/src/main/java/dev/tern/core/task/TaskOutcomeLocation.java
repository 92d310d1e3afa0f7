package dev.tern.core.task;

import dev.tern.core.CallId;
import dev.tern.core.call.CallMessage;
import dev.tern.core.shard.OutcomeStore;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.shard.StoredOutcome.Term;
import dev.tern.core.shard.TaskStorage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Where a task's outcome is kept: under its idempotency key, as an update's is, or else in a record
 * of its own. An update may take the key while the task is unfinished. Both calls have then had
 * effects, so neither outcome may hide or replace the other.
 */
final class TaskOutcomeLocation {
  private final TaskStorage storage;
  private final CallMessage.Call call;
  private final CallId ownId;

  /** What is kept under the task's key, if it has one. */
  private final OutcomeStore.@Nullable Lookup underKey;

  private boolean foundInOwnRecord;

  TaskOutcomeLocation(TaskStorage storage, CallMessage.Call call, CallId ownId) {
    this.storage = storage;
    this.call = call;
    this.ownId = ownId;
    this.underKey = call.id().named() ? storage.lookUp(call.id()) : null;
  }

  /** Finds the outcome that an earlier run left. */
  void recall(Consumer<@Nullable StoredOutcome> then) {
    if (underKey == null) {
      storage.recall(ownId, then);
      return;
    }
    underKey.whenKnown(
        () -> {
          if (underKey.memory() instanceof StoredOutcome it && it.mayBeOf(call.method())) {
            then.accept(it);
            return;
          }
          storage.recall(
              ownId,
              own -> {
                foundInOwnRecord = own != null;
                then.accept(own);
              });
        });
  }

  /** The outcome of another method's call under the task's key. */
  @Nullable StoredOutcome ofAnotherMethod() {
    StoredOutcome kept = underKey == null ? null : underKey.memory();
    return kept != null && !kept.mayBeOf(call.method()) ? kept : null;
  }

  /** Where the outcome goes, if it is kept in this turn. */
  CallId id() {
    return underKey == null || lostKey() ? ownId : call.id();
  }

  /** A record of its own has to last, since no hold on the key would keep it. */
  Term term(Term usual) {
    if (underKey != null && lostKey()) {
      return Term.LASTING;
    }
    return call.id().awaited() ? Term.AWAITED : usual;
  }

  void close() {
    if (underKey != null) {
      underKey.close();
    }
  }

  private boolean lostKey() {
    return foundInOwnRecord || ofAnotherMethod() != null || storage.hasQueued(call.id());
  }
}
