package dev.tern.store.raft.adapter;

import dev.tern.api.spi.Input;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.store.raft.wire.ReplicaReply;
import dev.tern.store.raft.wire.StoreMessage.Question;
import dev.tern.store.raft.wire.StoreMessage.Questions;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reads of a group. Those of a moment leave in one message, for the nearest replica. One that
 * finds it behind goes on to the leader, and one whose replica is lost goes to the next nearest.
 */
final class ReplicaReads {
  /**
   * @param lacking the replicas that have said that they have no view of its cut
   */
  private record Asked(
      byte[] body,
      int weight,
      long sinceMs,
      List<ReplicaLiveness> lacking,
      Consumer<Result<Input>> done) {}

  private record Sent(Asked asked, ReplicaLiveness to, long atMs) {}

  private static final int MAX_QUESTIONS = 1 << 17;
  private static final int MAX_IN_FLIGHT = 2048;

  /** Small enough that a burst spreads over a replica's reader threads. */
  static final int PACK_WEIGHT = 64;

  static final int READ_WEIGHT = 1;

  /** A scan seeks in every table. A host that inherits shards begins with one for each. */
  static final int SCAN_WEIGHT = 8;

  /**
   * A message of questions wakes four threads, which costs as much as answering a dozen. So a few
   * questions wait this long after the last message. It is well under a host's time between
   * commits, so that most calls to a cold actor still make the commit that they would have made
   * warm.
   */
  private static final long LINGER_NANOS = 1_000_000;

  private static final int WORTH_A_MESSAGE = 32;

  private static final long WAITING_TIMEOUT_MS = 1500;
  private static final long REPLY_TIMEOUT_MS = 5000;

  private final Loop loop;
  private final int group;
  private final LeaderFinder finder;
  private final Deque<Asked> forNearest = new ArrayDeque<>();
  private final Deque<Asked> forLeader = new ArrayDeque<>();

  /** Those that even the leader could not answer yet. They rest until the next tick. */
  private final Deque<Asked> resting = new ArrayDeque<>();

  private final Long2ObjectLinkedOpenHashMap<Sent> sent = new Long2ObjectLinkedOpenHashMap<>();
  private long nextId;
  private boolean flushDue;
  private Loop.@Nullable Timer lingering;
  private long lingerUntilNanos;

  ReplicaReads(Loop loop, int group, LeaderFinder finder) {
    this.loop = loop;
    this.group = group;
    this.finder = finder;
    lingerUntilNanos = loop.nanos();
  }

  boolean idle() {
    return count() == 0;
  }

  private int count() {
    return forNearest.size() + forLeader.size() + resting.size() + sent.size();
  }

  void add(byte[] body, int weight, boolean leaderFirst, Consumer<Result<Input>> done) {
    if (count() >= MAX_QUESTIONS) {
      GroupClient.failSoon(loop, "too many reads are waiting for the store", done);
      return;
    }
    (leaderFirst ? forLeader : forNearest)
        .add(new Asked(body, weight, loop.millis(), List.of(), done));
    long waitNanos = lingerUntilNanos - loop.nanos();
    if (flushDue || waitNanos <= 0 || forNearest.size() + forLeader.size() >= WORTH_A_MESSAGE) {
      flushSoon();
    } else if (lingering == null) {
      lingering = loop.schedule(waitNanos, this::flushSoon);
    }
  }

  /** Has what waits leave in this turn, with whatever else does. */
  void flushSoon() {
    if (lingering != null) {
      lingering.cancel();
      lingering = null;
    }
    if (!flushDue && !(forNearest.isEmpty() && forLeader.isEmpty())) {
      flushDue = true;
      loop.execute(this::flush);
    }
  }

  private void flush() {
    flushDue = false;
    lingerUntilNanos = loop.nanos() + LINGER_NANOS;
    if (finder.leader() == null) {
      forNearest.addAll(forLeader);
      forLeader.clear();
    }
    send(forLeader, finder::leader);
    send(forNearest, finder::nearest);
  }

  private void send(Deque<Asked> queue, Supplier<@Nullable ReplicaLiveness> replica) {
    while (!queue.isEmpty() && sent.size() < MAX_IN_FLIGHT) {
      ReplicaLiveness to = replica.get();
      if (to == null) {
        finder.search();
        return;
      }
      List<Question> pack = new ArrayList<>();
      long now = loop.millis();
      int weight = 0;
      while (!queue.isEmpty() && weight < PACK_WEIGHT) {
        Asked asked = queue.removeFirst();
        weight += asked.weight();
        pack.add(new Question(nextId, asked.body()));
        sent.put(nextId++, new Sent(asked, to, now));
        to.asked();
      }
      if (!to.peer().send(new Questions(group, pack))) {
        to.shun();
        pack.forEach(question -> resting.add(excuse(question.id())));
        return;
      }
    }
  }

  void replied(ReplicaReply reply) {
    Sent question = sent.remove(reply.id());
    if (question == null) {
      return;
    }
    question.to().replied();
    Asked asked = question.asked();
    ReplicaLiveness leader = finder.leader();
    switch (reply.verdict()) {
      case DONE -> asked.done().accept(new Result.Ok<>(new Input(reply.body())));
      case NEVER -> GroupClient.failSoon(loop, reply.reason(), asked.done());
      case NO_VIEW -> askAnother(asked, question.to(), reply.reason());

      case LATER -> (leader == null || leader == question.to() ? resting : forLeader).add(asked);
      case ELSEWHERE -> {
        question.to().shun();
        forNearest.add(asked);
      }
    }
    // One that must be asked again has waited enough, and so has a backlog.
    if (reply.verdict() != ReplicaReply.Verdict.DONE || lingering == null) {
      flushSoon();
    }
  }

  private void askAnother(Asked asked, ReplicaLiveness without, String reason) {
    List<ReplicaLiveness> lacking =
        Stream.concat(asked.lacking().stream(), Stream.of(without)).distinct().toList();
    Optional<ReplicaLiveness> other =
        finder.contacts().stream().filter(it -> it.serves() && !lacking.contains(it)).findFirst();
    if (other.isEmpty()) {
      GroupClient.failForGood(loop, reason, asked.done());
      return;
    }
    Deque<Asked> unsent =
        new ArrayDeque<>(
            List.of(
                new Asked(asked.body(), asked.weight(), asked.sinceMs(), lacking, asked.done())));
    send(unsent, other::get);
    resting.addAll(unsent);
  }

  /** Asks others what a lost replica was asked. */
  void abandon(ReplicaLiveness lost) {
    for (long id : sent.keySet().toLongArray()) {
      if (sent.get(id).to() == lost) {
        forNearest.add(excuse(id));
      }
    }
    flushSoon();
  }

  void tick() {
    long now = loop.millis();
    while (!sent.isEmpty() && now - sent.get(sent.firstLongKey()).atMs() > REPLY_TIMEOUT_MS) {
      sent.get(sent.firstLongKey()).to().leftAReadUnanswered(now);
      forNearest.add(excuse(sent.firstLongKey()));
    }

    if (!resting.isEmpty()) {
      finder.search();
      forNearest.addAll(resting);
      resting.clear();
    }
    // A backlog behind replicas that are answering is given longer than one with nowhere to go.
    long timeoutMs = sent.size() < MAX_IN_FLIGHT ? WAITING_TIMEOUT_MS : REPLY_TIMEOUT_MS;
    Predicate<Asked> expire = asked -> now - asked.sinceMs() > timeoutMs && giveUp(asked);
    forNearest.removeIf(expire);
    forLeader.removeIf(expire);
    flushSoon();
  }

  private boolean giveUp(Asked asked) {
    Result<Input> failure = new Result.Failed<>("no replica that has caught up can be reached");
    loop.execute(() -> asked.done().accept(failure));
    return true;
  }

  private Asked excuse(long id) {
    Sent question = sent.remove(id);
    question.to().excused();
    return question.asked();
  }
}
