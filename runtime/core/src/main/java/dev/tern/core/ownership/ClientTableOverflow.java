package dev.tern.core.ownership;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.Limits;
import dev.tern.core.call.CallDates;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.OutcomeStore;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.state.ClientOutcomes;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The clients that an actor's header has no room for. Each one's outcomes are a {@link
 * StoredOutcome} of their own, whose result they are packed into, and so expire and move as named
 * outcomes do.
 *
 * <p>The key names the generation that wrote it. A memory from another region may be delivered
 * again at any time, and that way it can only replace itself, never what was written since.
 */
final class ClientTableOverflow {
  /** So much stays in memory while the actor is busy, so that regular callers need no read. */
  private static final int MOST_HELD_BYTES = 2 << 20;

  private static final int HELD_OVERHEAD_BYTES = 200;

  /**
   * A generation of the actor that has written here, until when that may be stored, and its latest
   * date.
   */
  private record Term(long generation, long untilS, long bornMs) {
    static Term read(Input in, long shiftS, boolean dated) {
      return new Term(
          in.readVarLong(), Math.max(0, in.readVarLong() + shiftS), dated ? CallDates.read(in) : 0);
    }

    void write(Output out) {
      CallDates.write(bornMs, out.writeVarLong(generation).writeVarLong(untilS));
    }
  }

  private record Held(ClientOutcomes outcomes, int bytes) {}

  private final OwnershipRecord home;
  private final ActorId id;
  private final Shard shard;

  /** Oldest first. */
  private final List<Term> terms = new ArrayList<>(1);

  /** The least recently changed first. */
  private final Long2ObjectLinkedOpenHashMap<Held> held = new Long2ObjectLinkedOpenHashMap<>(2);

  private final LongLinkedOpenHashSet changed = new LongLinkedOpenHashSet(2);
  private final Long2ObjectOpenHashMap<List<Runnable>> fetching = new Long2ObjectOpenHashMap<>(2);
  private long heldBytes;

  ClientTableOverflow(OwnershipRecord home, Shard shard, ActorId id) {
    this.id = id;
    this.home = home;
    this.shard = shard;
  }

  void readHeader(Input in, long shiftS, boolean dated) {
    terms.addAll(in.readList(it -> Term.read(it, shiftS, dated)));
  }

  void writeHeader(Output out) {
    out.writeList(terms, Term::write);
  }

  /** The copy has dates. */
  static void copyHeader(Input in, boolean dated, Output out) {
    out.writeList(in.readList(it -> Term.read(it, 0, dated)), Term::write);
  }

  /** Forgets the generations whose clients have all been silent for too long; true if all have. */
  boolean expire(long nowS) {
    terms.removeIf(term -> term.untilS() < nowS && shard.forgotten().tryForget(term.bornMs()));
    return terms.isEmpty();
  }

  /** Whether the client's outcomes are in memory. They are empty if it was found to be new. */
  boolean holds(long client) {
    return held.containsKey(client);
  }

  /** The outcomes of a client that is held and is not new; otherwise null. */
  @Nullable ClientOutcomes of(long client) {
    Held it = held.get(client);
    return it == null || it.outcomes().isEmpty() ? null : it.outcomes();
  }

  /** Runs a turn once the client has been read. Its calls share one search, so none overtakes. */
  void fetch(long client, Runnable then) {
    List<Runnable> waiting = fetching.computeIfAbsent(client, _ -> new ArrayList<>(1));
    waiting.add(then);
    if (waiting.size() == 1) {
      search(client, Long.MAX_VALUE);
    }
  }

  /** The outcomes of a client that is held or new, which the next {@link #save} will write. */
  ClientOutcomes toChange(long client, long bornMs, long nowS) {
    long generation = home.location().generation();
    boolean goesOn = !terms.isEmpty() && terms.getLast().generation() == generation;
    long latestMs = Math.max(bornMs, goesOn ? terms.removeLast().bornMs() : 0);
    terms.add(new Term(generation, nowS + ClientOutcomes.KEPT_S, latestMs));
    changed.add(client);
    if (!holds(client)) {
      hold(client, new ClientOutcomes(), 0);
    }
    return held.get(client).outcomes();
  }

  /** Adds the changed clients to the open batch, and lets go of those that there is no room for. */
  void save() {
    // Each is written whole, and together they must fit the batch.
    long roomBytes = Limits.RESULT_BYTES;
    while (!changed.isEmpty()) {
      long client = changed.removeFirstLong();
      ClientOutcomes outcomes = held.get(client).outcomes();
      Output packed = shard.host().scratch().truncate(0);
      outcomes.shedResults(roomBytes);
      outcomes.write(packed);
      roomBytes = Math.max(0, roomBytes - packed.size());
      hold(client, outcomes, packed.size());
      StoredOutcome record =
          new StoredOutcome(shard.clockS(), 0, new Answer.Confirmed(0, packed.toBytes()));
      shard
          .outcomes()
          .keep(key(client, home.location().generation()), record.bornAt(outcomes.bornMs(client)));
      shard.host().stats().add(HostStats.Event.CLIENT_ANNEXED);
    }
    while (heldBytes > MOST_HELD_BYTES) {
      heldBytes -= held.removeFirst().bytes();
    }
  }

  /** A loop, because there is a term for each recent move, and most lookups end at once. */
  private void search(long client, long belowGeneration) {
    for (Term term : terms.reversed()) {
      if (term.generation() >= belowGeneration) {
        continue;
      }
      OutcomeStore.Lookup lookup = shard.outcomes().lookUp(key(client, term.generation()));
      if (!lookup.known()) {
        lookup.whenKnown(
            home.pinned(
                () -> {
                  if (!foundBy(lookup, client)) {
                    search(client, term.generation());
                  }
                }));
        return;
      }
      if (foundBy(lookup, client)) {
        return;
      }
    }
    found(client, new ClientOutcomes(), 0);
  }

  private boolean foundBy(OutcomeStore.Lookup lookup, long client) {
    StoredOutcome memory = lookup.memory();
    lookup.close();
    if (memory != null
        && memory.answer() instanceof Answer.Confirmed record
        && record.result() instanceof byte[] packed) {
      found(client, ClientOutcomes.read(new Input(packed)), packed.length);
      return true;
    }
    return false;
  }

  private void found(long client, ClientOutcomes outcomes, int packedBytes) {
    hold(client, outcomes, packedBytes);
    fetching.remove(client).forEach(Runnable::run);
  }

  private void hold(long client, ClientOutcomes outcomes, int packedBytes) {
    Held now = new Held(outcomes, HELD_OVERHEAD_BYTES + packedBytes);
    Held before = held.putAndMoveToLast(client, now);
    heldBytes += now.bytes() - (before == null ? 0 : before.bytes());
  }

  private byte[] key(long client, long generation) {
    return StoreKeys.outcome(id, home.location().era(), CallId.numbered(client, generation));
  }
}
