package dev.tern.core.activation;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.Check;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.PendingWork;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.state.StoredState;
import dev.tern.core.store.Commit;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The actors of one role in one shard, active and resting.
 *
 * @param <A> the kind of activation
 */
public final class Activations<A extends Activation> {
  /** Makes an activation that has not yet been loaded. */
  public interface Factory<A> {
    A create(Activations<?> among, ActorType<?> type, ActorId actor);
  }

  private static final int MOST_RESTING_SAVES = 16;

  private final Shard shard;
  private final StoreKeys.Role role;
  private final Factory<A> factory;
  private final ActivationTable<A> active = new ActivationTable<>();
  private final Map<ActorId, DormantActor> dormant = new HashMap<>();
  private final IdleActorIndex resting;

  /** The newest that is unconfirmed. Its actor's entry in the table is not read meanwhile. */
  private @Nullable RestingSave<A> saving;

  private int savingCount;

  public Activations(Shard shard, StoreKeys.Role role, Factory<A> factory) {
    this.shard = shard;
    this.role = role;
    this.factory = factory;
    this.resting = new IdleActorIndex(shard.host().resting(), shard.host().scratch());
  }

  /** The actor's activation. Follow with {@link Activation#submit}, which lets it rest again. */
  public A activate(ActorType<?> type, ActorId actor) {
    A activation = active.get(actor);
    if (activation == null) {
      activation = factory.create(this, type, actor);
      active.put(actor, activation);
      if (!dormant.isEmpty() && dormant.remove(actor) instanceof DormantActor it) {
        it.end();
        activation.resumeLater();
      } else if (saveOf(actor) instanceof RestingSave<A> save && end(save)) {
        A woken = activation;
        activation.wakeBehindStore(save.before, () -> save.repeatAt(woken));
      } else if (resting.get(actor, shard.clockS()) instanceof StoredState image) {
        activation.wake(image);
      }
    }
    return activation;
  }

  /** Null unless the actor is small, and at rest with all of it confirmed. */
  public @Nullable StoredState smallImageAtRest(ActorId actor) {
    return saveOf(actor) == null
            && !active.containsKey(actor)
            && !dormant.containsKey(actor)
            && resting.get(actor, shard.clockS()) instanceof StoredState it
            && it.header().length + it.state().length <= Activation.LARGE_BYTES
        ? it
        : null;
  }

  /** The same, if {@link #saveAtRest} may follow in this turn. */
  public @Nullable StoredState imageToSaveAtRest(ActorId actor) {
    return savingCount < MOST_RESTING_SAVES ? smallImageAtRest(actor) : null;
  }

  /** As {@link Activation#save}, with no activation. One is made if the store takes long. */
  public void saveAtRest(
      RestingSave<A> save, byte[] header, byte[] state, byte @Nullable [] change) {
    resting.put(save.actor, write(save.actor, save.before, header, state, change), shard.clockS());
    save.older = saving;
    saving = save;
    savingCount++;
    PendingWork.Postponed overdue = shard.host().chores().addLater(_ -> wakeIfSaving(save));
    shard.afterCommit(
        () -> {
          overdue.cancel();
          if (end(save)) {
            shard.changed(save.actor);
            save.confirmed();
          }
        });
  }

  /**
   * Activates an actor that has entries in the outbox. It is loaded when called, or in its turn.
   */
  public void resume(ActorType<?> type, ActorId actor) {
    shard.host().stats().add(HostStats.Event.OUTBOX_RESUMED);
    if (role == StoreKeys.Role.COPY) {
      addDormant(type, actor, WakeConditions.INHERITED);
    } else {
      activate(type, actor).resumeLater();
    }
  }

  /** Reads what finding the actor will read first. The result means nothing. */
  public int prefetch(ActorId actor) {
    return resting.prefetch(actor) + shard.number() + (active.containsKey(actor) ? 1 : 0);
  }

  /** The item on the shelf that has the actor's hash, if any has. */
  public int likelyItem(ActorId actor) {
    return resting.likelyItem(actor);
  }

  /** Whether the actor can be served with no read of the store, or with one that is soon done. */
  public boolean inMemory(ActorId actor) {
    return active.get(actor) instanceof Activation it
        ? it.loaded() || shard.storeTrouble() == null
        : (resting.contains(actor) && !dormant.containsKey(actor)) || saveOf(actor) != null;
  }

  /** The same, leaving out one that is being read. */
  public boolean atHand(ActorId actor) {
    return active.get(actor) instanceof Activation it ? it.loaded() : inMemory(actor);
  }

  public boolean isDormant(ActorId actor) {
    return dormant.containsKey(actor);
  }

  /** Whether a copy is dormant, or has been woken and has yet to be read. */
  public boolean onlyInStore(ActorId actor) {
    return active.get(actor) instanceof Activation it
        ? it.hasOutbox() && !it.loaded()
        : isDormant(actor);
  }

  /** Whether a copy is dormant, and a message that will be repeated should leave it so. */
  public boolean staysDormant(ActorId actor) {
    return dormant.get(actor) instanceof DormantActor it
        && (it.cutOff() || shard.host().copyMemory().refusalToLoad(true) != null);
  }

  /** The same, for a push. Its sequencer may have moved since, from a region that is cut off. */
  public boolean staysDormant(ActorId actor, int pushingRegion) {
    return dormant.containsKey(actor)
        && (!shard.reaches(pushingRegion) || shard.host().copyMemory().refusalToLoad(true) != null);
  }

  /** Whether a dormant copy may have updates that await their verdicts. */
  public boolean anyDormantUpdates() {
    return dormant.values().stream().anyMatch(DormantActor::mayHaveUpdates);
  }

  public boolean anyDormantCutOff() {
    return dormant.values().stream().anyMatch(DormantActor::cutOff);
  }

  public @Nullable A active(ActorId actor) {
    return active.get(actor);
  }

  public Collection<A> active() {
    return active.values();
  }

  /** Those that are not at rest: the active and the dormant. */
  public Collection<ActorId> busyIds() {
    return Stream.concat(active.values().stream().map(Activation::id), dormant.keySet().stream())
        .toList();
  }

  public int restingCount() {
    return resting.size();
  }

  /** Frees some memory, and returns false if no actor was resting. */
  public boolean evictOne() {
    if (resting.size() == 0) {
      return false;
    }
    resting.evictOne();
    shard.host().stats().add(HostStats.Event.ACTOR_EVICTED);
    return true;
  }

  public void evictIdle(long idleS) {
    shard
        .host()
        .stats()
        .add(HostStats.Event.ACTOR_EVICTED, resting.evictUnusedSince(shard.clockS() - idleS));
  }

  /** Gives back all memory, once the shard is closed. */
  public void discard() {
    active.values().forEach(Activation::discard);
    active.clear();
    dormant.values().forEach(DormantActor::end);
    dormant.clear();
    resting.clear();
  }

  public Shard shard() {
    return shard;
  }

  /** Adds an actor's next image to the open batch, and returns it. */
  StoredState write(
      ActorId actor, StoredState before, byte[] header, byte[] state, byte @Nullable [] change) {
    Output value = shard.host().scratch().truncate(0);
    StoredState image = before.next(header, state, change, value);
    boolean whole = image.tailLength() == 0;
    shard
        .host()
        .stats()
        .add(whole ? HostStats.Event.SNAPSHOT_WRITTEN : HostStats.Event.DELTA_WRITTEN);
    byte[] key = StoreKeys.image(role, actor);
    if (whole && shard.staged().holds(state)) {
      // A snapshot ends in its state.
      shard.write(Commit.Operation.PUT_STAGED, key, value.array(), value.size() - state.length);
      shard.host().stats().add(HostStats.Event.SNAPSHOT_STAGED);
    } else {
      shard.write(
          whole ? Commit.Operation.PUT : Commit.Operation.APPEND, key, value.array(), value.size());
    }
    return image;
  }

  StoreKeys.Role role() {
    return role;
  }

  /** Any image of it that rests may be an old one. It is replaced before it is next used. */
  void fallDormant(Activation activation, WakeConditions terms) {
    rest(activation, null);
    shard
        .host()
        .stats()
        .add(
            role == StoreKeys.Role.COPY
                ? HostStats.Event.COPY_FELL_DORMANT
                : HostStats.Event.SEQUENCER_FELL_DORMANT);
    addDormant(activation.type, activation.id, terms);
  }

  private void addDormant(ActorType<?> type, ActorId actor, WakeConditions terms) {
    DormantActor added = new DormantActor(this, type, actor, terms);
    Check.that(dormant.put(actor, added) == null, "a copy fell dormant twice");
    shard.host().copyMemory().add(added);
  }

  /**
   * An image that the activation woke from is still in the table, or was evicted and can be read
   * again.
   */
  void rest(Activation activation, @Nullable StoredState changed) {
    Activation removed = active.remove(activation.id);
    Check.that(
        removed == activation || shard.closed(), "an actor had two activations in one shard");
    if (changed != null) {
      overwrite(activation, changed);
    }
  }

  /** An actor's entry in the table is not read for as long as it has an activation. */
  void overwrite(Activation activation, StoredState image) {
    resting.put(activation.id, image, shard.clockS());
  }

  private @Nullable RestingSave<A> saveOf(ActorId actor) {
    RestingSave<A> save = saving;
    while (save != null && !save.actor.equals(actor)) {
      save = save.older;
    }
    return save;
  }

  /** Returns false if it has ended already. */
  private boolean end(RestingSave<A> save) {
    RestingSave<A> newer = null;
    for (RestingSave<A> each = saving; each != null; newer = each, each = each.older) {
      if (each == save) {
        if (newer == null) {
          saving = save.older;
        } else {
          newer.older = save.older;
        }
        savingCount--;
        return true;
      }
    }
    return false;
  }

  /** A chore that is done at its first visit. */
  private boolean wakeIfSaving(RestingSave<A> save) {
    if (saveOf(save.actor) == save) {
      shard.run(() -> activate(save.type, save.actor));
    }
    return false;
  }
}
