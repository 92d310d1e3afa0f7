package dev.tern.core.sequencer;

import dev.tern.api.spi.Answer;
import dev.tern.core.CallId;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.shard.Memories;
import dev.tern.core.shard.Memory;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.Stats;
import dev.tern.core.state.Update;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A sequencer's verdicts on the idempotency keys that two regions may both submit: the heir of a
 * region that has left, and the next bearer of its name. The first to arrive decides the key, be it
 * the update or its {@link Update#withdrawal}, and any later one gets the same verdict.
 *
 * <p>The verdicts are saved with the state, and move and are restored with it.
 */
final class SharedKeys {
  private static final Answer OTHER_METHOD =
      new Answer.Rejected("this idempotency key was used for another method; use a new key", false);

  /** The keys of a batch that is first in its inbox. */
  private static final class Reading {
    final Map<CallId, Memories.Lookup> lookups = new LinkedHashMap<>();
    int unknown;
  }

  private final Shard shard;
  private final Sequencer.Seat seat;
  private final Map<Integer, Reading> byRegion = new LinkedHashMap<>();
  private final Map<CallId, Memory> unsaved = new LinkedHashMap<>();

  SharedKeys(Shard shard, Sequencer.Seat seat) {
    this.shard = shard;
    this.seat = seat;
  }

  /**
   * Whether the keys of a region's next batch have been looked up. If this call has to start
   * reading them, it takes from {@code whenRead} what to run once they are.
   */
  boolean known(Follower from, Supplier<Runnable> whenRead) {
    Reading begun = byRegion.get(from.region);
    if (begun != null) {
      return begun.unknown == 0;
    }
    Reading reading = new Reading();
    byRegion.put(from.region, reading);
    from.inbox
        .element()
        .forEach(
            (update, _) -> {
              if (update.id().named()) {
                reading.lookups.computeIfAbsent(
                    update.id(), id -> shard.memories().lookUp(key(id)));
              }
            });
    for (Memories.Lookup lookup : reading.lookups.values()) {
      if (!lookup.known()) {
        reading.unknown++;
        Runnable then = whenRead.get();
        lookup.whenKnown(
            () -> {
              reading.unknown--;
              then.run();
            });
      }
    }
    return reading.unknown == 0;
  }

  /** The ruling on a region's next batch, whose keys are {@link #known}. */
  Ruling take(Follower from) {
    Map<CallId, Memory> saved = new HashMap<>();
    byRegion
        .remove(from.region)
        .lookups
        .forEach(
            (id, lookup) -> {
              if (lookup.memory() instanceof Memory memory) {
                saved.put(id, memory);
              }
              lookup.close();
            });
    return new Ruling(
        from, from.inbox.remove(), (update, run) -> decide(update, saved.get(update.id()), run));
  }

  /** Forgets the verdicts since the last save, which are about to be given again. */
  void revert() {
    unsaved.clear();
  }

  /** Adds the verdicts since the last save to the open batch, which must also hold the state. */
  void save() {
    unsaved.forEach((id, it) -> shard.memories().keep(key(id), it.method(), it.answer()));
    unsaved.clear();
  }

  /** Ends the lookups that are under way. */
  void close() {
    byRegion.values().forEach(it -> it.lookups.values().forEach(Memories.Lookup::close));
    byRegion.clear();
  }

  private Answer decide(Update update, @Nullable Memory saved, Supplier<Answer> run) {
    if ((saved != null ? saved : unsaved.get(update.id())) instanceof Memory first) {
      shard.site().stats().add(Stats.Event.KEY_ORDERED_BEFORE);
      return first.method() == update.method() ? first.answer() : OTHER_METHOD;
    }
    Answer verdict = update.isWithdrawal() ? VerdictRun.LOST : run.get();
    unsaved.put(update.id(), new Memory(0, update.method(), verdict));
    return verdict;
  }

  /** A task's records are among the same outcomes, so the id is changed to keep clear of them. */
  private byte[] key(CallId id) {
    return seat.outcomeKey(id.withClient(~id.client()));
  }
}
