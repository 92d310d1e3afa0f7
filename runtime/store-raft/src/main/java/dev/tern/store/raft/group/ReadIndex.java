package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.RaftEnvelope.Kind;
import dev.tern.store.raft.group.guard.GroupMembers;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Raft's ReadIndex, on the loop. A barrier passes once a majority has said, after it began, that it
 * knows no later term. JRaft's own takes two more threads, and during a change of members counts
 * only the new ones, who may not know that the old ones have elected another leader.
 *
 * <p>The reply to an append says as much, and counts. But it waits for a sync, so every round also
 * asks a question of its own, which a member answers without touching its disk.
 */
final class ReadIndex {
  private static final int MAX_WAITING = 1 << 16;

  private record Waiting(long round, long term, long index, Consumer<ReplicaResult> callback) {}

  private final ReplicaContext context;
  private final LongSupplier servingTerm;
  private final LongPredicate hasApplied;
  private final Supplier<GroupMembers> roster;
  private final LongSupplier announcedCommit;
  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private final Map<Address, Long> confirmedRounds = new HashMap<>();
  private long sentRound;
  private long sentMs;
  private boolean roundDue;

  ReadIndex(
      ReplicaContext context,
      LongSupplier servingTerm,
      LongPredicate hasApplied,
      Supplier<GroupMembers> roster,
      LongSupplier announcedCommit) {
    this.context = context;
    this.servingTerm = servingTerm;
    this.hasApplied = hasApplied;
    this.roster = roster;
    this.announcedCommit = announcedCommit;
    sentRound = context.freshId();
  }

  void add(long term, Consumer<ReplicaResult> callback) {
    if (waiting.size() == MAX_WAITING) {
      ReplicaResult refusal =
          new ReplicaResult.Refused("the group is overloaded; try again later", context.self());
      context.loop().execute(() -> callback.accept(refusal));
      return;
    }
    waiting.add(new Waiting(sentRound + 1, term, announcedCommit.getAsLong(), callback));
    roundDue = true;
  }

  /** Asks again: the question may have been lost. */
  void tick() {
    if (!waiting.isEmpty() && context.nowMs() - sentMs >= context.tickMs()) {
      beginRound();
    }
  }

  /** Begins one round for all the barriers that have been added. */
  void flush() {
    if (roundDue) {
      beginRound();
    }
  }

  /** The last round that has begun. A request that leaves now can confirm it. */
  long round() {
    return sentRound;
  }

  private void beginRound() {
    roundDue = false;
    sentRound++;
    sentMs = context.nowMs();
    if (!waiting.isEmpty()) {
      for (Address member : roster.get().everyone()) {
        if (!member.equals(context.self())) {
          context.send(member, Kind.CONFIRM, sentRound, out -> {});
        }
      }
      confirmedRounds.put(context.self(), sentRound);
      release();
    }
  }

  /** A member named its term, in reply to something sent during a round. */
  void confirm(Address member, long round, long term) {
    if (!waiting.isEmpty() && round <= sentRound && term <= waiting.element().term()) {
      confirmedRounds.merge(member, round, Math::max);
      release();
    }
  }

  /** Answers the barriers that have passed, and those that never will. */
  void release() {
    if (waiting.isEmpty()) {
      return;
    }
    GroupMembers members = roster.get();
    for (Waiting first = waiting.peek(); first != null; first = waiting.peek()) {
      long round = first.round();
      if (first.term() != servingTerm.getAsLong()) {
        waiting
            .remove()
            .callback()
            .accept(new ReplicaResult.Refused("this replica no longer leads", null));
      } else if (members.hasMajority(member -> confirmedRounds.getOrDefault(member, 0L) >= round)
          && hasApplied.test(first.index())) {
        waiting.remove().callback().accept(LeaderOperations.DONE);
      } else {
        return;
      }
    }
  }

  void close() {
    for (Waiting barrier : waiting) {
      ReplicaResult refusal = new ReplicaResult.Refused("the replica has closed", null);
      context.loop().execute(() -> barrier.callback().accept(refusal));
    }
    waiting.clear();
  }
}
