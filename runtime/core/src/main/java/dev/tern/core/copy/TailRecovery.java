package dev.tern.core.copy;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.core.ActorId;
import dev.tern.core.activation.Activations;
import dev.tern.core.mirror.JournalMirror;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.Shard;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives a shard's copies the updates that an earlier epoch left in the memory of hosts. Until then
 * a copy must show no view, take no update and call none lost, for it has only part of its journal.
 */
public final class TailRecovery {
  private static final int LOADED_WITHIN_MS = 30_000;

  /** A store that has gone back is found out by then. It should leave no marks with others. */
  private static final int UNUSED_WRITES_AFTER_MS = 5000;

  private final Shard shard;
  private final Catalog catalog;
  private final Activations<Copy> copies;
  private final List<Runnable> waiting = new ArrayList<>(0);
  private boolean mustWrite;
  private boolean done;

  public TailRecovery(Shard shard, Catalog catalog, Activations<Copy> copies) {
    this.shard = shard;
    this.catalog = catalog;
    this.copies = copies;
    this.done = shard.epoch() == 1;
  }

  /** Call it once the copies that have stored journals are known. */
  public void start() {
    if (!done) {
      long lastLoss = shard.acceptedLosses() * Store.EPOCHS_BETWEEN_LOSSES;
      long fromEpoch = Math.max(lastLoss, shard.witnesses().lastEpochThatWrote());
      shard
          .host()
          .mirror()
          .fetch(shard.number(), fromEpoch, shard.epoch(), tail -> shard.run(() -> take(tail)));
    }
  }

  public boolean done() {
    return done;
  }

  /** Runs a turn when it is {@link #done}. Whoever calls this has a budget for what waits. */
  public void await(Runnable turn) {
    if (done) {
      turn.run();
    } else {
      waiting.add(turn);
      writeIfDue();
    }
  }

  private void take(JournalMirror.Tail found) {
    Map<ActorId, List<TailPart>> byActor = new LinkedHashMap<>();
    found.parts().stream()
        .map(TailPart::read)
        .forEach(part -> byActor.computeIfAbsent(part.actor(), _ -> new ArrayList<>()).add(part));
    byActor.forEach(
        (actor, tail) -> {
          if (catalog.type(actor.type()) instanceof ActorType<?> type
              && type.instances() == Instances.MULTI) {
            copies.activate(type, actor).inherit(tail);
          }
        });
    if (!byActor.isEmpty()) {
      shard.schedule(LOADED_WITHIN_MS, this::releaseOnceStored);
    }
    mustWrite = found.mayLackSome();
    if (!mustWrite) {
      finish();
    } else {
      shard.schedule(waiting.isEmpty() ? UNUSED_WRITES_AFTER_MS : 0, this::writeIfDue);
    }
  }

  /** No later epoch may bring back an update that the views of this one go without. */
  private void writeIfDue() {
    if (mustWrite) {
      mustWrite = false;
      shard.meta().saveClockIfAheadS(-1);
      shard.afterCommit(this::finish);
    }
  }

  /** The store may have had every part already, and then no copy's commit releases them. */
  private void releaseOnceStored() {
    long commit = shard.openCommit();
    shard.afterCommit(() -> shard.host().mirror().stored(shard.number(), shard.epoch(), commit));
  }

  private void finish() {
    done = true;
    waiting.forEach(Runnable::run);
    waiting.clear();
  }
}
