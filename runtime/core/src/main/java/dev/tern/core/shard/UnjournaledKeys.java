package dev.tern.core.shard;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.Limits;
import dev.tern.core.NumberedKey;
import dev.tern.core.call.CallMessage;
import dev.tern.core.cluster.Cluster;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import dev.tern.core.shard.KeyMessage.Note;
import dev.tern.core.state.RecordedUpdate;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency keys of updates that were answered as tentative before they were journaled.
 *
 * <p>If such an update is lost with its host, the store has no trace of it, and its repeat would be
 * applied as a new one, behind later updates. So the host tells two other nodes, and the shard's
 * host in each other region. They keep a note in memory. A successor collects those, and withdraws
 * a key that has a note and no outcome. One that it took without them is rejected by the sequencer.
 */
public final class UnjournaledKeys {
  /** As long as a key is promised to hold. An outcome, if there is one, outlasts its note. */
  public static final long KEPT_MS = 15 * 60_000;

  private static final int NODES_TOLD = 2;

  /** They take about 5 MiB. Beyond that, a shard's newest takes the place of its oldest. */
  private static final int MOST_NOTES = 1 << 16;

  private static final long TIDY_EVERY_MS = 60_000;

  private static final long ASKS_EVERY_MS = 1000;

  /** A host that has not answered by then may be dead, and promise 5 does not wait for it. */
  private static final long ANSWERS_WITHIN_MS = 250;

  /** A region that is far away has its round trip and this, within the longest wait. */
  private static final long SLACK_ABROAD_MS = 100;

  private static final long LONGEST_WAIT_MS = 750;

  /** Younger notes are those of updates that are on their way to the journal. */
  private static final long LEFT_OVER_AFTER_MS = 1000;

  /** One shard's search for notes. It goes on for as long as a keeper has yet to answer. */
  private final class Search {
    final int shard;
    final BooleanSupplier wanted;
    final long beganMs = loop.millis();

    /** By host of this region, or by id of another region, the ticket under which it is asked. */
    final Map<Object, Long> tickets = new HashMap<>();

    @Nullable Runnable then;

    Search(int shard, BooleanSupplier wanted, Runnable then) {
      this.shard = shard;
      this.wanted = wanted;
      this.then = then;
    }

    void ask() {
      long ageMs = loop.millis() - beganMs;
      List<Integer> abroad = regionsAbroad().filter(this::unanswered).toList();
      List<Address> local = hosts().stream().filter(this::unanswered).toList();
      if (!wanted.getAsBoolean() || ageMs > KEPT_MS || (abroad.isEmpty() && local.isEmpty())) {
        tickets.values().forEach(questions::remove);
        release();
        return;
      }
      abroad.forEach(region -> ask(region, ownerInReach(region, shard)));
      local.forEach(host -> ask(host, network.peer(host)));
      loop.scheduleMs(
          then == null ? ASKS_EVERY_MS : Math.max(1, longestWaitMs() - ageMs), this::askAgain);
    }

    private void ask(Object keeper, @Nullable Peer at) {
      long ticket = tickets.computeIfAbsent(keeper, _ -> ++lastTicket);
      boolean sent = at != null && at.send(new KeyMessage.Ask(shard, ticket));
      questions.put(ticket, new Question(this, sent));
    }

    private void askAgain() {
      releaseIfDue();
      ask();
    }

    void releaseIfDue() {
      long ageMs = loop.millis() - beganMs;
      if (tickets.keySet().stream().noneMatch(it -> worthWaiting(it, ageMs))) {
        release();
      }
    }

    private boolean worthWaiting(Object keeper, long ageMs) {
      return ageMs < waitMsFor(keeper)
          && questions.get(tickets.get(keeper)) instanceof Question open
          && open.sent();
    }

    private long longestWaitMs() {
      return tickets.keySet().stream().mapToLong(this::waitMsFor).max().orElse(0);
    }

    private long waitMsFor(Object keeper) {
      long roundTripMs =
          cluster.links().stream()
              .filter(it -> keeper.equals(it.region()))
              .mapToLong(it -> it.roundTripMs())
              .sum();
      return Math.clamp(roundTripMs + SLACK_ABROAD_MS, ANSWERS_WITHIN_MS, LONGEST_WAIT_MS);
    }

    private boolean unanswered(Object keeper) {
      return !tickets.containsKey(keeper) || questions.containsKey(tickets.get(keeper));
    }

    private void release() {
      if (then instanceof Runnable waiting) {
        then = null;
        loop.execute(waiting);
      }
    }
  }

  private record Held(long endMs, long answeredAtWallMs) {}

  private record Question(Search of, boolean sent) {}

  private final Loop loop;
  private final Network network;
  private final Cluster cluster;

  /** By shard and hash. */
  private final Int2ObjectLinkedOpenHashMap<Long2ObjectLinkedOpenHashMap<Held>> notes =
      new Int2ObjectLinkedOpenHashMap<>(0);

  private final Map<Long, Question> questions = new HashMap<>(0);
  private @Nullable List<Address> hosts;
  private int count;
  private long lastTicket;

  public UnjournaledKeys(Loop loop, Network network, Cluster cluster) {
    this.loop = loop;
    this.network = network;
    this.cluster = cluster;
    cluster.onChange(() -> hosts = null);
    network.listen(Protocol.KEYS, this::receive);
  }

  /** Whether a call has a key of its caller's choice, which any other caller may repeat. */
  public static boolean concern(CallMessage.Call call) {
    return concern(call.idOfClient());
  }

  private static boolean concern(CallId id) {
    return NumberedKey.spells(id) || id.chosen();
  }

  /**
   * Whether a power cut that also takes the notes would leave nothing to keep an update's repeat
   * from taking a later place: it has a key, and belongs to no stream.
   */
  public static boolean onlyTheStoreCanPlace(CallMessage.Call update) {
    return update.position() == null && concern(update);
  }

  /**
   * Call it before a shard's updates get tentative answers that have not waited for the journal.
   * Returns the hashes that it has noted, of those that need a note.
   */
  public List<Long> answering(int shard, long wallMs, Stream<CallMessage.Call> updates) {
    List<Note> added =
        updates
            .filter(UnjournaledKeys::concern)
            .map(it -> new Note(hashOf(it), KEPT_MS, wallMs))
            .toList();
    if (!added.isEmpty()) {
      added.forEach(note -> keep(shard, note));
      tellKeepers(shard, new KeyMessage.Keep(shard, added));
    }
    return added.stream().map(Note::hash).toList();
  }

  /** Drops the notes of updates that are journaled, or they would crowd out those that matter. */
  public void journaled(int shard, List<Long> hashes) {
    forget(shard, hashes);
    tellKeepers(shard, new KeyMessage.Forget(shard, hashes));
  }

  private void forget(int shard, List<Long> hashes) {
    if (notes.get(shard) instanceof Long2ObjectLinkedOpenHashMap<Held> ofShard) {
      count -= ofShard.size();
      hashes.forEach(hash -> ofShard.remove(hash.longValue()));
      count += ofShard.size();
    }
  }

  private void tellKeepers(int shard, KeyMessage message) {
    List<Address> all = hosts();
    List<Address> nodes = new ArrayList<>(1 + NODES_TOLD);
    if (cluster.owner(shard) instanceof Address own) {
      nodes.add(own.withEndpoint(0));
    }
    for (int i = 0; i < all.size() && nodes.size() <= NODES_TOLD; i++) {
      Address host = all.get((shard + i) % all.size());
      if (!nodes.contains(host.withEndpoint(0))) {
        nodes.add(host.withEndpoint(0));
        network.peer(host).send(message);
      }
    }
    regionsAbroad()
        .map(region -> ownerInReach(region, shard))
        .filter(Objects::nonNull)
        .forEach(owner -> owner.send(message));
  }

  /** Whether this host, or one that it has {@linkplain #collect asked}, has a note of the key. */
  public boolean include(CallMessage.Call update) {
    return concern(update)
        && notes.get(update.actor().shard()) instanceof Long2ObjectLinkedOpenHashMap<Held> ofShard
        && !ofShard.isEmpty()
        && ofShard.get(hashOf(update)) instanceof Held it
        && loop.millis() < it.endMs();
  }

  /** Whether {@link #isResent} may hold for any update of a shard. */
  public boolean anyLeftOverIn(int shard) {
    return !notes.isEmpty()
        && notes.get(shard) instanceof Long2ObjectLinkedOpenHashMap<Held> ofShard
        && !ofShard.isEmpty()
        && ofShard.get(ofShard.firstLongKey()).endMs() - KEPT_MS
            < loop.millis() - LEFT_OVER_AFTER_MS;
  }

  /**
   * Whether a region took an update after it had answered one with that key. Had the first been in
   * its journal, it would have known the key, so this one has lost its place.
   */
  public boolean isResent(int region, ActorId actor, RecordedUpdate update) {
    return concern(update.id())
        && notes.get(actor.shard()) instanceof Long2ObjectLinkedOpenHashMap<Held> ofShard
        && ofShard.get(hashOf(region, actor, update.id())) instanceof Held it
        && loop.millis() < it.endMs()
        && update.wallMs() > it.answeredAtWallMs();
  }

  /**
   * Fetches the notes for a shard, and runs {@code then} in a later turn. A keeper that is silent
   * by then is asked again for as long as they are {@code wanted}.
   */
  public void collect(int shard, BooleanSupplier wanted, Runnable then) {
    new Search(shard, wanted, then).ask();
  }

  private void receive(Peer from, Input message) {
    switch (KeyMessage.read(message)) {
      case KeyMessage.Keep it -> it.notes().forEach(note -> keep(it.shard(), note));
      case KeyMessage.Forget it -> forget(it.shard(), it.hashes());
      case KeyMessage.Ask it ->
          from.send(new KeyMessage.Kept(it.shard(), it.ticket(), notesOf(it.shard())));
      case KeyMessage.Kept it -> {
        it.notes().forEach(note -> keep(it.shard(), note));
        if (questions.remove(it.ticket()) instanceof Question answered) {
          answered.of().releaseIfDue();
        }
      }
    }
  }

  private List<Note> notesOf(int shard) {
    long nowMs = loop.millis();
    return notes.get(shard) instanceof Long2ObjectLinkedOpenHashMap<Held> ofShard
        ? ofShard.long2ObjectEntrySet().stream()
            .filter(it -> it.getValue().endMs() > nowMs)
            .map(
                it ->
                    new Note(
                        it.getLongKey(),
                        it.getValue().endMs() - nowMs,
                        it.getValue().answeredAtWallMs()))
            .toList()
        : List.of();
  }

  private void keep(int shard, Note note) {
    if (notes.isEmpty()) {
      loop.scheduleMs(TIDY_EVERY_MS, this::tidy);
    }
    Long2ObjectLinkedOpenHashMap<Held> ofShard =
        notes.computeIfAbsent(shard, _ -> new Long2ObjectLinkedOpenHashMap<>(1));
    count -= ofShard.size();
    Held held = new Held(loop.millis() + Math.min(note.leftMs(), KEPT_MS), note.answeredAtWallMs());
    ofShard.merge(note.hash(), held, (old, next) -> next.endMs() > old.endMs() ? next : old);
    if (count + ofShard.size() > MOST_NOTES && ofShard.size() > 1) {
      ofShard.removeFirst();
    }
    count += ofShard.size();
  }

  private void tidy() {
    long nowMs = loop.millis();
    count = 0;
    for (Long2ObjectLinkedOpenHashMap<Held> ofShard : notes.values()) {
      ofShard.values().removeIf(it -> it.endMs() <= nowMs);
      ofShard.trim();
      count += ofShard.size();
    }
    notes.int2ObjectEntrySet().removeIf(it -> it.getValue().isEmpty());
    if (!notes.isEmpty()) {
      loop.scheduleMs(TIDY_EVERY_MS, this::tidy);
    }
  }

  private Stream<Integer> regionsAbroad() {
    return cluster.topology().regions().stream()
        .filter(it -> it.id() != cluster.region() && !it.standing().gone())
        .map(it -> it.id());
  }

  private @Nullable Peer ownerInReach(int region, int shard) {
    return cluster.silenceMs(region, shard) < Cluster.OUTAGE_MS
        ? cluster.owner(region, shard)
        : null;
  }

  private List<Address> hosts() {
    if (hosts == null) {
      hosts =
          IntStream.range(0, Limits.SHARDS)
              .mapToObj(cluster::owner)
              .filter(Objects::nonNull)
              .distinct()
              .toList();
    }
    return hosts;
  }

  private long hashOf(CallMessage.Call update) {
    return hashOf(cluster.region(), update.actor(), update.idOfClient());
  }

  /** A note holds only for the region that answered. */
  private static long hashOf(int region, ActorId actor, CallId id) {
    // Nobody can aim at another's stream, which is random, so that needs no costly digest.
    if (!id.named()) {
      long hash = HashCommon.murmurHash3(id.client() + region);
      for (byte b : actor.bytes()) {
        hash = HashCommon.mix(hash + b);
      }
      return HashCommon.murmurHash3(hash + id.sequence());
    }
    Output out = new Output().writeVarLong(region);
    actor.write(out);
    id.write(out);
    return CallId.digestOf(out.toBytes()).client();
  }
}
