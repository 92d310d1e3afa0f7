package dev.tern.core.watch;

import dev.tern.core.ActorId;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.CallMessage.Await;
import dev.tern.core.call.CallMessage.Change;
import dev.tern.core.call.CallMessage.Missing;
import dev.tern.core.call.CallMessage.RollCall;
import dev.tern.core.call.LeasePlace;
import dev.tern.core.effects.PresenceHolds;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.port.Loop;
import dev.tern.core.shard.Shard;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps alive what one shard's topics have at the homes of their actors: holds of presence, and
 * relays. Each round names them all, in one message for each region, and the answer names those
 * that are missing. What is missing, or was not answered for, is asked for again in full. So any
 * loss, move or failover is mended within a round or two, and no message needs an order.
 */
final class RollCalls {
  /** A relay that lacks a value for this long has lost it. */
  private static final long LONGEST_TRIP_MS = 1000;

  /** One region's part of a round. Any of its actors names the shard. */
  private record Roll(
      ActorId actor, LongArrayList holds, LongArrayList relays, LongArrayList digests) {
    Roll(ActorId actor) {
      this(actor, new LongArrayList(), new LongArrayList(), new LongArrayList());
    }
  }

  private final StandingQueries topics;
  private final Shard shard;
  private final Loop loop;
  private final PresenceHolds holds;
  private final Long2ObjectLinkedOpenHashMap<PresenceReporter> reporters =
      new Long2ObjectLinkedOpenHashMap<>(2);
  private final Long2ObjectLinkedOpenHashMap<TopicRelay> relays =
      new Long2ObjectLinkedOpenHashMap<>(2);

  /** Other regions' relays of the topics here. */
  private final Long2ObjectLinkedOpenHashMap<Follower> followers =
      new Long2ObjectLinkedOpenHashMap<>(2);

  private final Set<Integer> unanswered = new HashSet<>(0);
  private boolean due;

  RollCalls(StandingQueries topics) {
    this.topics = topics;
    this.shard = topics.shard;
    this.loop = shard.host().loop();
    this.holds = topics.ownership.holds();
  }

  void list(PresenceReporter reporter, boolean listed) {
    list(reporters, reporter.id, reporter, listed);
  }

  void list(TopicRelay relay, boolean listed) {
    list(relays, relay.id, relay, listed);
  }

  private <T> void list(Long2ObjectLinkedOpenHashMap<T> among, long id, T it, boolean listed) {
    if (listed) {
      among.put(id, it);
      callLater();
    } else {
      among.remove(id);
    }
  }

  /** Has each relay check that the host which feeds it is still the same. */
  void followOwners() {
    List.copyOf(relays.values()).forEach(TopicRelay::followOwner);
  }

  /** Takes a message from this shard in another region. */
  void receive(int from, ShardMessage.Watching watching) {
    switch (watching.message()) {
      case Await it -> topics.await(followerOf(from, it), it, null);
      case Change it when relays.get(it.watch()) instanceof TopicRelay relay -> relay.take(it);
      case RollCall it -> send(from, watching.actor(), new Missing(missingOf(it)));
      case Missing it -> {
        unanswered.remove(from);
        doubt(it.ids());
      }
      default -> {}
    }
  }

  private Follower followerOf(int region, Await await) {
    Follower follower = followers.get(await.watch());
    if (follower == null) {
      follower = new Follower(region, await);
      list(followers, follower.id, follower, true);
    }
    return follower;
  }

  private List<Long> missingOf(RollCall roll) {
    List<Long> missing = new ArrayList<>();
    for (long hold : roll.holds()) {
      if (!holds.confirm(hold)) {
        missing.add(hold);
      }
    }
    for (int i = 0; i < roll.relays().size(); i++) {
      long relay = roll.relays().get(i);
      if (!(followers.get(relay) instanceof Follower it && it.confirm(roll.digests().get(i)))) {
        missing.add(relay);
      }
    }
    return missing;
  }

  private void doubt(List<Long> ids) {
    for (long id : ids) {
      if (reporters.get(id) instanceof PresenceReporter reporter) {
        reporter.doubt();
      } else if (relays.get(id) instanceof TopicRelay relay) {
        relay.doubt();
      }
    }
  }

  private void callLater() {
    if (!due && !(reporters.isEmpty() && relays.isEmpty() && followers.isEmpty())) {
      due = true;
      loop.schedule(
          LeasePlace.inRoundsNanos(LeasePlace.RENEW_MS, loop.nanos()), () -> shard.run(this::call));
    }
  }

  private void call() {
    Map<Integer, Roll> rolls = new LinkedHashMap<>();
    for (PresenceReporter it : reporters.values()) {
      rolls.computeIfAbsent(it.region(), _ -> new Roll(it.question.actor())).holds.add(it.id);
    }
    for (TopicRelay it : relays.values()) {
      Roll roll = rolls.computeIfAbsent(it.region(), _ -> new Roll(it.question.actor()));
      roll.relays.add(it.id);
      roll.digests.add(it.digest());
    }
    unanswered.retainAll(rolls.keySet());
    rolls.forEach(this::call);
    for (Follower it : List.copyOf(followers.values())) {
      if (loop.millis() - it.heardAtMs > Await.FORGOTTEN_AFTER_MS) {
        it.leave(Long.MIN_VALUE);
      }
    }
    due = false;
    callLater();
  }

  private void call(int region, Roll roll) {
    RollCall message = new RollCall(roll.holds, roll.relays, roll.digests);
    if (region == shard.host().cluster().region()) {
      doubt(missingOf(message));
      return;
    }
    if (!unanswered.add(region)) {
      doubt(roll.holds);
      doubt(roll.relays);
    }
    send(region, roll.actor, message);
  }

  /** Neither a roll call nor its answer tells anything that is saved. */
  private void send(int region, ActorId actor, CallMessage message) {
    shard.send(region, new ShardMessage.Watching(actor, message), true);
  }

  private final class Follower extends Watcher {
    final int region;
    private long sentAtMs;

    Follower(int region, Await first) {
      super(first);
      this.region = region;
    }

    /** Returns whether it has what it should, and from the actor's own region. */
    boolean confirm(long digest) {
      if (!(topic instanceof StandingQuery source) || source.isRelayed()) {
        return false;
      }
      heardAtMs = loop.millis();
      boolean inStep = digest == seen.digest() || heardAtMs - sentAtMs < LONGEST_TRIP_MS;
      // A lost value or request would narrow its window for good.
      source.grant(this, Await.WINDOW);
      return inStep;
    }

    @Override
    void send(Change change) {
      sentAtMs = loop.millis();
      shard.send(region, new ShardMessage.Watching(question.actor(), change));
    }

    @Override
    void dropped() {
      followers.remove(id, this);
    }
  }
}
