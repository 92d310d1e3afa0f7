package dev.tern.core.activation;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.Check;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostContext;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Outbox;
import dev.tern.core.shard.PendingWork;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.WakePacer;
import dev.tern.core.state.StoredState;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An actor, or a copy of one, while something is happening to it: loading, saving, waiting, or
 * owing a delivery. When nothing is, it goes back to rest and this object is never used again.
 */
public abstract class Activation implements PendingWork.Chore {
  /** A state above this size stays decoded for a while, since decoding it again would cost more. */
  protected static final int LARGE_BYTES = 16 << 10;

  /** Short, so that the little room for lingering goes to those that are called most. */
  private static final int LINGER_MS = 150;

  private static final int MAX_DEFERRED = 1 << 20;

  /** As it is stored, as it rests, and twice that as it runs. */
  private static final int HEAP_BYTES_A_STORED_BYTE = 4;

  private static final int AWAKE_OVERHEAD_BYTES = 4 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(Activation.class);
  private static final Answer IS_DAMAGED =
      new Answer.Refused(
          Answer.Cause.STORE_UNAVAILABLE,
          "the actor's row in the store is damaged; see the log of its host");

  private enum Phase {
    UNLOADED,
    LOADING,
    /** What the store has cannot be read, so no turn is ever run, and nothing is saved over it. */
    DAMAGED,
    READY,
    RESTING
  }

  private record Deferred(Runnable turn, Runnable ifDamaged) {}

  protected final Shard shard;
  protected final HostContext host;
  protected final ActorType<?> type;
  protected final ActorId id;
  private final Activations<?> among;

  private Phase phase = Phase.UNLOADED;
  private boolean hasOutbox;
  private boolean awaitsWake;
  private @Nullable List<Deferred> deferred;

  /** The callbacks of {@link #whileAwake} that have yet to run. */
  private @Nullable Set<AtomicReference<?>> awaited;

  private StoredState image = StoredState.ABSENT;
  private boolean imageChanged;

  /**
   * Whether it has not been saved since it was woken, so that its resting bytes may be in the
   * cache.
   */
  private boolean justWoken;

  private int unconfirmedSaves;

  /** How many turns and callbacks still refer to this object. */
  private int pins;

  private boolean enlisted;
  private PendingWork.@Nullable Postponed postponed;
  private boolean usedLately;
  private long lingerUntilMs;
  private int lingeringBytes;

  protected Activation(Activations<?> among, ActorType<?> type, ActorId id) {
    this.among = among;
    this.shard = among.shard();
    this.host = shard.host();
    this.type = type;
    this.id = id;
  }

  /** Takes up a header and state. An empty header means that the store has nothing. */
  protected abstract void restore(StoredState image);

  /** Reads what a stored image refers to, before that is restored. */
  protected void readBeside(StoredState stored, Runnable then) {
    then.run();
  }

  /** Takes up one of the entries that an earlier epoch left in the outbox. */
  protected abstract void restoreEntry(byte[] entry);

  /** Is offered the first of them, as an {@link Outbox.Summary}. */
  protected byte @Nullable [] restoreSummary(byte[] entry) {
    return null;
  }

  /** Runs once all has been read from the store, before any turn that waited for that. */
  protected void afterLoad() {}

  /** Carries on delivering, once all those entries are restored. */
  protected abstract void resume();

  /**
   * Whether anything is undelivered or awaited, so that {@link #pursue} should be called now and
   * then.
   */
  protected abstract boolean unfinished();

  /** Whether all that is unfinished is an everyday wait, which needs no visit unless it lasts. */
  protected abstract boolean patient();

  /** Repeats whatever has gone unanswered for too long. */
  protected abstract void pursue(long nowMs);

  /**
   * Null, or the terms on which to leave memory although {@link #unfinished}. All that the next
   * activation needs must then be in the store, as if the shard had moved.
   */
  protected @Nullable WakeConditions dormancy(long nowMs) {
    return null;
  }

  /** Whether to rest now although {@link #unfinished}. It must then see to its being woken. */
  protected boolean putAway() {
    return false;
  }

  /** Whether it has yet to run what came due while it was not awake. */
  protected boolean hasWorkDue() {
    return false;
  }

  /** Runs after each turn, to bring what it has taken from the host's budgets up to date. */
  protected void reweigh() {}

  /** Gives back what was taken from the host's budgets, because this object is being dropped. */
  protected void discard() {
    leave();
  }

  /** The part of {@link #discard} that is due when it goes to rest too. */
  protected void leave() {
    host.budgets().lingering().take(-lingeringBytes);
    if (postponed != null) {
      postponed.cancel();
    }
    if (awaited != null) {
      awaited.forEach(it -> it.set(null));
    }
  }

  /** Runs a turn, once the actor is loaded. Turns run in the order submitted. */
  public final void submit(Runnable turn) {
    submit(CallAttempt.NO_PLACE, turn, () -> {});
  }

  /** The same, for a call. */
  public final void submit(CallAttempt attempt, Runnable turn) {
    submit(attempt.place(), turn, loaded() ? () -> {} : () -> attempt.answer(IS_DAMAGED));
  }

  private void submit(int place, Runnable turn, Runnable ifDamaged) {
    if (damaged()) {
      ifDamaged.run();
      return;
    }
    if (phase == Phase.READY) {
      usedLately = true;
      pins++;
      turn.run();
      unpin();
      return;
    }
    Check.that(phase != Phase.RESTING, "a turn was given to an activation that has gone to rest");
    if (deferred == null) {
      deferred = new ArrayList<>();
    }
    // Beyond the bound, a call runs out of time and a message is repeated by its sender.
    if (takesTurns()) {
      deferred.add(new Deferred(turn, ifDamaged));
    }
    load(place);
  }

  /** The same, for a turn that no caller waits for, and that has had its place among such. */
  public final void submit(WakePacer.Wake wake, Runnable turn) {
    submit(wake, turn, () -> {});
  }

  /** The same. {@code then} runs after the turn, or in its place if the actor is damaged. */
  public final void submit(WakePacer.Wake wake, Runnable turn, Runnable then) {
    submit(
        CallAttempt.NO_PLACE,
        () -> {
          turn.run();
          then.run();
          wake.loaded(awakeBytes(0), () -> hasWorkDue() || !settled());
        },
        () -> {
          then.run();
          wake.loaded(0, () -> false);
        });
  }

  /** About what it takes of the heap while it is awake, with a state of at least this size. */
  public final long awakeBytes(int stateBytes) {
    long storedBytes = Math.max(stateBytes, image.state().length) + (long) image.header().length;
    return AWAKE_OVERHEAD_BYTES + HEAP_BYTES_A_STORED_BYTE * storedBytes;
  }

  /** Whether a turn that is submitted now will be kept. */
  public final boolean takesTurns() {
    return !damaged() && (deferred == null || deferred.size() < MAX_DEFERRED);
  }

  /** How many turns wait for the load. All will run in the one that ends it. */
  protected final int waitingTurns() {
    return deferred == null ? 0 : deferred.size();
  }

  /** Whether a turn is under way, or a callback is awaited. */
  protected final boolean inUse() {
    return pins > 0;
  }

  protected final boolean damaged() {
    return phase == Phase.DAMAGED;
  }

  public final ActorId id() {
    return id;
  }

  public final boolean loaded() {
    return phase == Phase.READY;
  }

  @Override
  public final boolean attend(long nowMs) {
    if (shard.closed() || phase == Phase.RESTING || damaged()) {
      return false;
    }
    enlisted = true;
    host.stats().add(HostStats.Event.ACTOR_VISITED);
    shard.run(() -> visit(nowMs));
    return enlisted;
  }

  /** Whether an earlier activation left entries in the outbox. */
  protected final boolean hasOutbox() {
    return hasOutbox;
  }

  /** The image as of the open batch. */
  protected final StoredState image() {
    return image;
  }

  /**
   * Adds the actor's next image to the open batch. {@code change} is as {@link StoredState#change}
   * gives it.
   */
  protected final void save(byte[] header, byte[] state, byte @Nullable [] change) {
    Check.that(
        phase == Phase.READY, "an actor was saved before it was loaded, or after it went to rest");
    image = among.write(id, image, header, state, change);
    imageChanged = true;
    if (justWoken) {
      among.overwrite(this, image);
      imageChanged = false;
      justWoken = false;
    }
    // Only what is confirmed may rest, because what rests may be evicted and read again.
    pins++;
    unconfirmedSaves++;
    shard.afterCommit(this::saved);
    changed();
  }

  /** Has the next save replace the stored value, so that no earlier state stays in it. */
  public final void saveWholeNext() {
    image = image.withFullTail();
  }

  /** Tells the actor's watchers, if it has any, to look again. */
  public final void changed() {
    shard.changed(id);
  }

  /** Whether the store has confirmed all that was saved. */
  public final boolean settled() {
    return unconfirmedSaves == 0;
  }

  /** Lets a header rest in memory without storing it. */
  protected final void cache(byte[] header) {
    image = StoredState.unsaved(header);
    imageChanged = true;
  }

  /** Wraps a callback that will run exactly once, and keeps the activation until it has. */
  public final Runnable pinned(Runnable callback) {
    pins++;
    return () -> {
      callback.run();
      unpin();
    };
  }

  /**
   * As {@link #pinned(Runnable)}, for a callback with a value. It is dropped if the shard is lost.
   */
  public final <T extends @Nullable Object> Consumer<T> pinned(Consumer<T> callback) {
    pins++;
    return value ->
        shard.run(
            () -> {
              callback.accept(value);
              unpin();
            });
  }

  /**
   * Wraps a callback for an answer that may take long. It is dropped if the activation ends first,
   * and then keeps none of it in memory.
   */
  public final <T> Consumer<T> whileAwake(Consumer<T> callback) {
    Set<AtomicReference<?>> all = awaited != null ? awaited : new HashSet<>(2);
    awaited = all;
    AtomicReference<@Nullable Consumer<T>> kept =
        new AtomicReference<>(value -> pinned(callback).accept(value));
    all.add(kept);
    return value -> {
      all.remove(kept);
      if (kept.get() instanceof Consumer<T> it) {
        it.accept(value);
      }
    };
  }

  final void wake(StoredState resting) {
    image = resting;
    justWoken = true;
    phase = Phase.READY;
    restore(resting);
  }

  /** Wakes from an image that the store may have left behind, so that no delta may build on it. */
  final void wakeBehindStore(StoredState before, Runnable firstTurn) {
    wake(before.withFullTail());
    imageChanged = true;
    shard.afterCommit(pinned(() -> {}));
    submit(firstTurn);
  }

  final void resumeLater() {
    hasOutbox = true;
    enlist();
  }

  /** Starts to read the actor from the store, unless that has begun. */
  protected final void load(int place) {
    if (phase != Phase.UNLOADED) {
      return;
    }
    phase = Phase.LOADING;
    host.stats().add(HostStats.Event.ACTOR_LOADED);
    shard.read(StoreKeys.image(among.role(), id), place, this::take);
  }

  private void take(Optional<byte[]> stored) {
    try {
      StoredState read = stored.map(StoredState::load).orElse(StoredState.ABSENT);
      readBeside(read, () -> restoreStored(read));
    } catch (RuntimeException e) {
      if (phase != Phase.LOADING) {
        throw e;
      }
      LOG.error(
          "The row of {} {} in shard {} is damaged, so its calls are refused. It is read again when the shard next changes hosts",
          type.name(),
          id.key(),
          shard.number(),
          e);
      phase = Phase.DAMAGED;
      takeDeferred().forEach(it -> it.ifDamaged().run());
    }
  }

  private List<Deferred> takeDeferred() {
    List<Deferred> turns = deferred == null ? List.of() : deferred;
    deferred = null;
    return turns;
  }

  private void restoreStored(StoredState read) {
    image = read;
    imageChanged = true;
    restore(image);
    if (hasOutbox) {
      Outbox.read(
          shard,
          new Outbox.Sender(among.role(), id),
          this::restoreSummary,
          this::restoreEntry,
          this::ready);
    } else {
      ready();
    }
  }

  private void ready() {
    if (shard.batchFull()) {
      shard.afterCommit(this::ready);
      return;
    }
    phase = Phase.READY;
    usedLately = true;
    pins++;
    if (hasOutbox) {
      resume();
    }
    afterLoad();
    takeDeferred().forEach(it -> it.turn().run());
    unpin();
  }

  private void visit(long nowMs) {
    if (phase != Phase.READY) {
      loadForOutbox();
    } else if (pins == 0 && unfinished() && putAway()) {
      rest();
    } else if (unfinished()) {
      pins++;
      pursue(nowMs);
      unpin();
      if (pins == 0
          && unfinished()
          && !shard.closed()
          && dormancy(nowMs) instanceof WakeConditions it) {
        fallDormant(it);
      } else if (phase == Phase.READY && unfinished() && patient()) {
        pause();
      }
    } else if (usedLately) {
      usedLately = false;
      lingerUntilMs = nowMs + LINGER_MS;
    } else if (pins == 0 && nowMs >= lingerUntilMs) {
      rest();
    }
  }

  /** Where memory is short, a repeat or a turn to dormancy that comes late would hold some. */
  private void pause() {
    if (!host.budgets().pool().halfUsed()) {
      enlisted = false;
      postponed = host.chores().addAfterPause(this);
    }
  }

  /** A copy has had its turn while it was dormant. */
  private void loadForOutbox() {
    if (among.role() == StoreKeys.Role.COPY) {
      load(CallAttempt.NO_PLACE);
    } else if (phase == Phase.UNLOADED && !awaitsWake) {
      awaitsWake = true;
      host.wakes()
          .add(
              shard,
              wake -> {
                if (phase == Phase.UNLOADED) {
                  submit(wake, () -> {});
                } else {
                  wake.loaded(0, () -> false);
                }
              });
    }
  }

  private void saved() {
    unconfirmedSaves--;
    unpin();
  }

  private void unpin() {
    Check.that(pins > 0, "an activation was unpinned more often than it was pinned");
    pins--;
    reweigh();
    if (unfinished()) {
      if (enlisted || !patient()) {
        enlist();
      } else if (postponed == null) {
        postponed = host.chores().addLater(this);
      }
    } else if (pins == 0 && lingeringBytes == 0) {
      if (image.state().length + image.header().length > LARGE_BYTES
          && !host.budgets().lingering().exceeded()) {
        lingeringBytes = image.state().length + image.header().length;
        host.budgets().lingering().take(lingeringBytes);
        enlist();
      } else {
        rest();
      }
    }
  }

  private void enlist() {
    if (!enlisted) {
      enlisted = true;
      if (postponed == null || postponed.cancel()) {
        host.chores().add(this);
      }
    }
  }

  private void fallDormant(WakeConditions terms) {
    phase = Phase.RESTING;
    enlisted = false;
    discard();
    among.fallDormant(this, terms);
  }

  private void rest() {
    Check.that(
        pins == 0 && unconfirmedSaves == 0, "an actor went to rest while in use or unconfirmed");
    phase = Phase.RESTING;
    enlisted = false;
    leave();
    among.rest(this, imageChanged ? image : null);
  }
}
