package dev.tern.core.ownership;

import dev.tern.core.CallId;
import dev.tern.core.directory.Topology;
import dev.tern.core.effects.ActorEffects;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.OutcomeStore;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.shard.TaskKeyStamp;
import dev.tern.core.shard.TaskStorage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A task's records, kept like its actor's outcomes so that a handover takes them along. None is
 * written once the actor has been given up, so the next region's runs know all that this one did.
 */
final class OwnedTaskStorage implements TaskStorage {
  private final Shard shard;
  private final OwnershipRecord home;
  private final OwnedActor resident;
  private final Runnable unpin;
  private boolean delaysMove;

  OwnedTaskStorage(Shard shard, OwnershipRecord home, OwnedActor resident) {
    this.shard = shard;
    this.home = home;
    this.resident = resident;
    this.unpin = home.pinned(() -> {});
  }

  /** Goes on with an attempt once its postmark is checked, and then releases this storage. */
  void checkPostmark(CallAttempt attempt, Runnable goOn) {
    TaskKeyStamp.check(
        shard,
        attempt,
        this,
        () -> {
          if (home.houses(resident)) {
            goOn.run();
          } else {
            home.call(attempt);
          }
          release();
        });
  }

  @Override
  public void recall(CallId id, Consumer<@Nullable StoredOutcome> then) {
    shard.outcomes().recall(resident.outcomeKey(id), then);
  }

  @Override
  public OutcomeStore.Lookup lookUp(CallId id) {
    return shard.outcomes().lookUp(resident.outcomeKey(id));
  }

  @Override
  public boolean hasQueued(CallId id) {
    return resident.hasQueued(id);
  }

  @Override
  public boolean mayLackRecords(int knownEra) {
    int era = home.location().era();
    // A restored cluster cannot tell a new name from one that its backups lacked.
    if (home.id().birthRegion() == 0
        && shard.host().cluster().topology().region(Topology.FIRST_REGION)
            instanceof Topology.Region first
        && first.former()) {
      era = Math.max(era, first.restore().era());
    }
    return era > knownEra && shard.meta().restoredLately(era);
  }

  @Override
  public boolean hasSurvivedSince(int era) {
    return home.location().era() <= era;
  }

  @Override
  public boolean isCurrent() {
    return home.houses(resident);
  }

  @Override
  public void keep(CallId id, StoredOutcome record) {
    if (isCurrent()) {
      shard.outcomes().keep(resident.outcomeKey(id), record);
      resident.noteMemory(record);
    }
  }

  @Override
  public void delete(CallId id) {
    shard.outcomes().delete(resident.outcomeKey(id));
  }

  @Override
  public long generation() {
    return home.location().generation();
  }

  @Override
  public void callActor(CallAttempt attempt) {
    home.submit(() -> home.call(attempt));
  }

  @Override
  public void delayMove() {
    if (!delaysMove) {
      delaysMove = true;
      home.moveDelay().add();
    }
  }

  @Override
  public void release() {
    if (delaysMove) {
      home.moveDelay().remove();
    }
    unpin.run();
  }

  @Override
  public boolean awaitHeader(Consumer<Header> then) {
    if (isCurrent()) {
      resident.openAffairs().awaitHeader(then);
    }
    return true;
  }

  @Override
  public byte @Nullable [] sleeper(CallId task) {
    return resident.affairs() instanceof ActorEffects it ? it.sleeper(task) : null;
  }
}
