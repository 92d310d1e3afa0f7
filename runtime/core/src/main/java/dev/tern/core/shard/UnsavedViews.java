package dev.tern.core.shard;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.link.CommitMarkMessage;
import dev.tern.core.store.Store;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Of which actors a shard's callers may last have been shown more than its store holds. After a
 * crash that may be any that is {@linkplain OwedPushes owed a push}. But an epoch that ends in good
 * order knows, and leaves a note. Only the very next epoch believes it.
 */
public final class UnsavedViews {
  /** Any more stay in doubt. */
  private static final int MOST_SETTLED = 64;

  private final Shard shard;
  private final OwedPushes owed;

  /** The versions that this epoch has shown, and that are in none of its batches. */
  private final Map<ActorId, Long> shown = new HashMap<>(0);

  /** The doubt that earlier epochs left, as a set like those of {@link OwedPushes}. */
  private long inherited;

  /** The actors in that set whose doubt has ended since. */
  private final Set<ActorId> settled = new LinkedHashSet<>(0);

  private boolean noteDue;

  UnsavedViews(Shard shard, OwedPushes owed) {
    this.shard = shard;
    this.owed = owed;
    this.inherited = shard.epoch() == 1 ? 0 : CommitMarkMessage.ANY_ACTOR;
  }

  public boolean mayInclude(ActorId actor) {
    return shown.containsKey(actor) || (inherits(actor) && !settled.contains(actor));
  }

  /** Call this before a state that is not saved can be seen. */
  public void show(ActorId actor, long version) {
    shown.merge(actor, version, Math::max);
  }

  /** Notes that a copy's state is in the store, or in the open batch. */
  public void saved(ActorId actor, long version) {
    shown.computeIfPresent(actor, (_, unsaved) -> unsaved > version ? unsaved : null);
  }

  /** Notes that what earlier epochs showed of an actor has been made up for, or superseded. */
  public void settle(ActorId actor) {
    if (settled.size() < MOST_SETTLED && inherits(actor)) {
      settled.add(actor);
    }
  }

  /** Has the note left with the epoch's last batch, if the shard has any copy. */
  public void handOver() {
    noteDue = shard.meta().storedCopies().any();
  }

  /** Takes up a stored entry, and returns whether it is the note. */
  boolean restore(Store.Entry entry) {
    if (!Arrays.equals(entry.key(), StoreKeys.unsavedViews())) {
      return false;
    }
    Input in = new Input(entry.value());
    if (in.readVarLong() == shard.epoch() - 1) {
      inherited = in.readLong();
      settled.addAll(in.readList(ActorId::read));
    }
    return true;
  }

  /** An epoch that is ending shows nothing more unsaved, so the note stays true. */
  void finishBatch() {
    if (!noteDue) {
      return;
    }
    noteDue = false;
    long doubted = (inherited & owed.actors()) | OwedPushes.setOf(shown.keySet());
    List<ActorId> except =
        settled.stream().filter(it -> inherits(it) && !shown.containsKey(it)).toList();
    Output note = new Output().writeVarLong(shard.epoch()).writeLong(doubted);
    shard.put(StoreKeys.unsavedViews(), note.writeList(except, ActorId::write).toBytes());
  }

  private boolean inherits(ActorId actor) {
    return (inherited & OwedPushes.bitOf(actor)) != 0 && !owed.none(actor);
  }
}
