package dev.tern.core.ownership;

import dev.tern.core.ActorId;
import dev.tern.core.directory.Location;
import dev.tern.core.effects.ActorEffects;
import dev.tern.core.link.Backoff;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.sequencer.Sequencer;
import dev.tern.core.shard.JoinedScan;
import dev.tern.core.shard.OutcomeHolds;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.StoredState;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings an actor that has been given up to its next region: its named outcomes first, then itself.
 */
final class Handover {
  private static final int MEMORY_PAGE_BYTES = 1 << 20;

  private final Shard shard;
  private final Ownership ownership;
  private final ActorId id;
  private final StoredState image;
  private final Location destination;
  private final OwnedActor resident;
  private final Backoff retry = new Backoff();
  private final OutcomeHolds holds = new OutcomeHolds();

  /** Null until all earlier pages have been taken. */
  private @Nullable List<Store.Entry> lastMemories;

  private List<Store.Entry> lastTrades = List.of();
  private Store.@Nullable Entry erasure;

  /** The last attempt, which may still wait for its link. */
  private @Nullable ShardMessage attempt;

  /** Sends the first attempt, if that was packed ahead. */
  private @Nullable IntConsumer packed;

  /** What {@link #start} goes on with, or null once it has. */
  private @Nullable Runnable onStart = this::gather;

  private boolean ended;

  Handover(
      Shard shard,
      Ownership ownership,
      ActorId id,
      StoredState image,
      Location destination,
      OwnedActor resident) {
    this.shard = shard;
    this.ownership = ownership;
    this.id = id;
    this.image = image;
    this.destination = destination;
    this.resident = resident;
  }

  /** Call this once the actor's giving up is confirmed. */
  void start() {
    Runnable next = Objects.requireNonNull(onStart);
    onStart = null;
    next.run();
  }

  /** Packs the actor while a third region is told, so that it waits for the standby meanwhile. */
  void packAhead() {
    if (onStart != null && shard.exit().wouldWait()) {
      onStart = () -> {};
      gather();
    }
  }

  private void onceStarted(Runnable step) {
    if (onStart == null) {
      step.run();
    } else {
      onStart = step;
    }
  }

  /** The next region may never have heard of an erasure, and must not undo it. */
  private void gather() {
    if (LiveState.isDeleted(image.state())) {
      byte[] key = StoreKeys.erasure(id);
      shard.read(
          key,
          record -> {
            erasure = record.map(it -> new Store.Entry(key, it)).orElse(null);
            gatherMemories();
          });
    } else {
      gatherMemories();
    }
  }

  private void gatherMemories() {
    if (resident.affairs() instanceof ActorEffects it && it.storesTrades()) {
      sendMemories(StoreKeys.trades(id));
    } else if (resident.hasMemories()) {
      sendMemories(StoreKeys.memories(id));
    } else {
      ready(List.of());
    }
  }

  void pursue(long nowMs) {
    int region = shard.host().cluster().topology().successor(destination.region());
    if (lastMemories == null || ended) {
      return;
    }
    retry.follow(shard.host().cluster().owner(region, shard.number()));
    if (!shard.reaches(region)) {
      retry.expedite();
    } else if (attempt != null && shard.host().links().carries(region, shard.number(), attempt)) {
      retry.putOff(nowMs);
    } else if (retry.fire(nowMs)) {
      if (packed != null) {
        packed.accept(region);
        packed = null;
      } else {
        attempt = message(lastMemories);
        shard.send(region, attempt);
      }
    }
  }

  private ShardMessage message(List<Store.Entry> lastPage) {
    List<byte[]> outbox = new ArrayList<>(ownership.tasks().marksOf(id));
    if (resident.sequencer() instanceof Sequencer sequencer) {
      outbox.addAll(sequencer.feed().untaken());
    }
    List<Store.Entry> memories = toSend(lastPage);
    memories.addAll(shard.forgotten().entries());
    if (erasure != null) {
      memories.add(erasure);
    }
    return new ShardMessage.Handover(
        id, shard.clockS(), image.header(), image.state(), outbox, memories);
  }

  /** Stops, and deletes from the outbox the verdicts that went along. */
  void end() {
    ended = true;
    if (resident.sequencer() instanceof Sequencer sequencer) {
      sequencer.feed().clearOutbox();
    }
  }

  private void sendMemories(byte[] from) {
    JoinedScan.run(
        shard,
        from,
        StoreKeys.beyond(StoreKeys.isTrade(from) ? StoreKeys.trades(id) : StoreKeys.memories(id)),
        MEMORY_PAGE_BYTES,
        page -> {
          if (page.more() && !ended) {
            onceStarted(() -> bequeath(page.entries()));
          } else if (StoreKeys.isTrade(from)) {
            lastTrades = page.entries();
            sendMemories(StoreKeys.memories(id));
          } else {
            ready(Stream.concat(lastTrades.stream(), page.entries().stream()).toList());
          }
        });
  }

  private void bequeath(List<Store.Entry> page) {
    ownership.bequeath(
        destination.region(),
        toSend(page),
        List.of(),
        () -> sendMemories(StoreKeys.after(page.getLast().key())));
  }

  /** Outcomes keep their age. What is known only in one region starts a full term in the next. */
  private List<Store.Entry> toSend(List<Store.Entry> stored) {
    long nowS = shard.clockS();
    List<Store.Entry> sent = new ArrayList<>(stored.size());
    for (Store.Entry entry : stored) {
      StoredOutcome memory = StoredOutcome.read(entry.value());
      holds.meet(entry.key(), memory, nowS);
      if (!StoreKeys.isOutcome(entry.key())) {
        sent.add(entry);
      } else if (!memory.expired(nowS)
          || holds.hold(entry.key())
          || resident.sequencer() != null
          || !shard.forgotten().tryForget(memory.bornMs())) {
        StoredOutcome leaving = memory.leaving(shard, destination.generation());
        sent.add(new Store.Entry(entry.key(), leaving.toBytes()));
      }
    }
    return sent;
  }

  private void ready(List<Store.Entry> memories) {
    if (onStart != null && !ended) {
      attempt = message(memories);
      packed = shard.exit().prepare(attempt);
    }
    onceStarted(
        () -> {
          lastMemories = memories;
          pursue(shard.host().loop().millis());
        });
  }
}
