package dev.tern.core.witness;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.cluster.LocalWitness;
import dev.tern.core.link.CommitMark;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Peer;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.WitnessWait;
import dev.tern.core.store.Commit;
import dev.tern.core.store.EpochToken;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Shipping;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a commit of Tern's own store until a witness could tell or mend its loss. Only one on
 * another node, with no replica of the group, will do: a disk goes back while its node is stopped,
 * and the host may die as it answers. If there is no such witness, nothing waits.
 *
 * <p>A witness is sent a commit's {@link LateBatch}es as it leaves, and has usually answered before
 * the store has. Whatever it does not then hold, it is told the marks of. That can be done only
 * once the store has the commit: from marks alone it could not tell a store that has lost one from
 * a store that it never reached. journal/witnessed-commits.md has the argument and the cost.
 */
final class StoredMarkRounds {
  private static final long REPEAT_NANOS = 100_000_000;

  /** With one message in so many the others are sent an empty one, to see how quick they are. */
  private static final int PROBE_ONE_IN = 31;

  /** A larger commit takes longer to send twice than a round trip does. */
  private static final int MOST_SENT_AHEAD_BYTES = 256 << 10;

  private static final int MOST_UNANSWERED = 1024;
  private static final byte[] NOTHING = {};

  private record Told(Shard shard, CommitMark mark) {}

  private record Sent(LocalWitness to, long atNanos, List<Told> marks) {}

  /** A commit whose batches were sent ahead, until the store has answered. */
  private static final class Ahead {
    final Sent sent;
    final boolean busy;
    boolean held;

    Ahead(Sent sent, boolean busy) {
      this.sent = sent;
      this.busy = busy;
    }
  }

  private final Loop loop;
  private final Store store;
  private final CommitMarkGossip exchange;
  private final HeldBatches held;
  private final WitnessSpeeds speeds = new WitnessSpeeds();
  private final SequencedMap<Long, Sent> unanswered = new LinkedHashMap<>();
  private final Map<Long, Ahead> ahead = new HashMap<>();
  private final OutcomeNotices notices;
  private final List<Round> open = new ArrayList<>();

  /** Forgotten now and then, since the store does not say when a replica moves. */
  private final Map<Integer, List<LocalWitness>> apart = new HashMap<>();

  private long apartAtNanos;
  private long aheadAtNanos;
  private long lastTicket;
  private long toldFirst;

  StoredMarkRounds(Loop loop, Store store, CommitMarkGossip exchange, HeldBatches held) {
    this.loop = loop;
    this.store = store;
    this.exchange = exchange;
    this.held = held;
    this.notices = new OutcomeNotices(loop, exchange);
    this.apartAtNanos = loop.nanos();
    this.aheadAtNanos = loop.nanos() - OutcomeNotices.BUSY_NANOS;
    // An answer that was meant for an earlier run of this host must match no ticket.
    this.lastTicket = exchange.nextRun() >>> 24;
  }

  /** See {@link dev.tern.core.shard.MarkExchange#tellLeaving}. */
  long sendAhead(int group, Commit commit) {
    if (!store.takesLateBatches()
        || commit.bytes().length > MOST_SENT_AHEAD_BYTES
        || apart(group).isEmpty()) {
      return WitnessWait.NO_TICKET;
    }
    List<Told> marks = new ArrayList<>();
    Output stored = new Output();
    Output batches = new Output(commit.bytes().length + 64);
    for (Input in = new Input(commit.bytes()); in.remaining() > 0; ) {
      int head = in.readVarInt();
      int number = EpochToken.shardOf(head);
      int token = EpochToken.read(head, in);
      long epoch = in.readVarLong();
      long sequence = in.readVarLong();
      Input writes = in.readSlice();
      if (store.groupOf(number) == group
          && exchange.trustedHistory(number, epoch) instanceof CommitHistory history
          && history.shard().token() == token
          && history.before(sequence) instanceof CommitMark previous) {
        CommitMark mark = history.through(sequence);
        marks.add(new Told(history.shard(), mark));
        history.committed().write(stored.writeVarLong(number));
        LateBatch.write(batches, number, mark, previous.sequence(), writes);
      }
    }
    List<LocalWitness> witnesses = apart(group);
    if (marks.isEmpty() || witnesses.isEmpty()) {
      return WitnessWait.NO_TICKET;
    }
    LogVector needs = store.shipping() instanceof Shipping it ? it.seen() : LogVector.NONE;
    long ticket =
        send(
            first(group, witnesses),
            marks,
            stored.toBytes(),
            needs.write(new Output(32)).toBytes(),
            batches.toBytes());
    boolean busy = loop.nanos() - aheadAtNanos < OutcomeNotices.BUSY_NANOS;
    aheadAtNanos = loop.nanos();
    ahead.put(ticket, new Ahead(unanswered.lastEntry().getValue(), busy));
    return ticket;
  }

  /** Begins the wait for what the store has passed, and no witness yet holds. */
  WitnessWait begin(int group, List<Shard> shards, long[] written, int[] stale, long ticket) {
    if (ahead.remove(ticket) instanceof Ahead it) {
      if (it.held) {
        witnessed(it.sent);
      }
      if (stale.length == 0) {
        notices.add(it.sent.to(), ticket, it.busy);
      }
    }
    // A shard that has just moved may still be in the commits of its last group.
    boolean hasWitness = !apart(group).isEmpty();
    Map<Integer, List<Told>> byGroup = new TreeMap<>();
    for (int i = 0; i < shards.size(); i++) {
      Shard shard = shards.get(i);
      int own = store.groupOf(shard.number());
      if ((own == group ? hasWitness : !apart(own).isEmpty()) && WitnessWait.passed(shard, stale)) {
        CommitMark mark = shard.witnesses().unwitnessed(written[i]);
        if (!mark.equals(CommitMark.NONE)) {
          exchange.remember(shard.number(), mark);
          byGroup.computeIfAbsent(own, _ -> new ArrayList<>()).add(new Told(shard, mark));
        }
      }
    }
    if (byGroup.isEmpty()) {
      return WitnessWait.NONE;
    }
    List<Round> rounds = new ArrayList<>(1);
    byGroup.forEach((own, marks) -> rounds.add(begin(own, marks, ticket)));
    return () -> rounds.stream().allMatch(Round::over);
  }

  private Round begin(int group, List<Told> marks, long ticket) {
    Round round = new Round(group, marks);
    open.add(round);
    if (unanswered.get(ticket) instanceof Sent sent
        && apart(group).contains(sent.to())
        && Set.copyOf(sent.marks()).containsAll(marks)) {
      round.await(ticket, sent);
    } else {
      round.tellFirst();
    }
    return round;
  }

  /** Takes another host's marks and batches, and returns the answer. */
  ShardMessage.MarksHeld hold(Peer host, ShardMessage.HoldMarks request) {
    for (Input in = new Input(request.marks()); in.remaining() > 0; ) {
      exchange.remember(readShard(in), CommitMark.read(in));
    }
    boolean all = true;
    if (request.batches().length > 0) {
      HeldBatches.Outcome outcome = held.await(host, request.ticket());
      for (Input in = new Input(request.batches()); in.remaining() > 0; ) {
        LateBatch batch = LateBatch.read(in);
        all &= held.hold(batch, request.needs(), outcome, exchange.remembered(batch.shard()));
      }
    }
    return new ShardMessage.MarksHeld(request.ticket(), all);
  }

  static int readShard(Input in) {
    return checkShard(in.readVarInt());
  }

  static int checkShard(int shard) {
    if (shard >= Limits.SHARDS) {
      throw new Malformed("there is no shard " + shard);
    }
    return shard;
  }

  void heard(ShardMessage.MarksHeld answer) {
    if (!(unanswered.remove(answer.ticket()) instanceof Sent sent)) {
      return;
    }
    speeds.answered(sent.to(), loop.nanos() - sent.atNanos());
    if (ahead.get(answer.ticket()) instanceof Ahead it) {
      it.held = answer.all(); // Only the store's answer says which group has taken each batch.
    } else if (answer.all()) {
      witnessed(sent);
    }
    for (Round round : List.copyOf(open)) {
      if (round.isWitnessed() || (answer.all() && round.asked.contains(answer.ticket()))) {
        round.end();
      } else if (round.awaitedTicket == answer.ticket()) {
        round.tellFirst();
      }
    }
  }

  /** A witness counts for the batches of the groups of which it has no replica. */
  private void witnessed(Sent sent) {
    int checked = -1;
    boolean counts = false;
    for (Told it : sent.marks()) {
      int own = store.groupOf(it.shard().number());
      if (own != checked) {
        checked = own;
        counts = apart(own).contains(sent.to());
      }
      if (counts) {
        it.shard().witnesses().witnessed(it.mark());
      }
    }
  }

  /** Says that the witnesses have changed, to these. */
  void regroup(List<LocalWitness> witnesses) {
    apart.clear();
    speeds.keepOnly(witnesses);
    List.copyOf(open).forEach(Round::tellAll);
  }

  private LocalWitness first(int group, List<LocalWitness> witnesses) {
    LocalWitness first = speeds.first(group, witnesses);
    if (++toldFirst % PROBE_ONE_IN == 0) {
      witnesses.stream()
          .filter(it -> !it.equals(first))
          .forEach(it -> send(it, List.of(), NOTHING, NOTHING, NOTHING));
    }
    return first;
  }

  private long send(LocalWitness to, List<Told> told, byte[] marks, byte[] needs, byte[] batches) {
    if (unanswered.size() == MOST_UNANSWERED) {
      unanswered.pollFirstEntry();
    }
    unanswered.put(++lastTicket, new Sent(to, loop.nanos(), told));
    notices.sendTo(to);
    exchange.send(to, new ShardMessage.HoldMarks(lastTicket, marks, needs, batches));
    return lastTicket;
  }

  /** The group's witnesses that share a node neither with this host nor with a replica. */
  private List<LocalWitness> apart(int group) {
    if (loop.nanos() - apartAtNanos >= REPEAT_NANOS) {
      apartAtNanos = loop.nanos();
      apart.clear();
    }
    return apart.computeIfAbsent(group, this::findApart);
  }

  private List<LocalWitness> findApart(int group) {
    List<LocalWitness> found = new ArrayList<>(0);
    for (LocalWitness witness : exchange.neighbours(group)) {
      if (!exchange.isOnThisNode(witness) && !store.hasReplicaOn(group, witness.address())) {
        found.add(witness);
      }
    }
    return found;
  }

  /** One group's marks of a commit or fence check. One witness is awaited first, and then any. */
  private final class Round {
    final int group;
    final List<Told> marks;
    long awaitedTicket = WitnessWait.NO_TICKET;

    /** An answer to one of these ends it, even if a shard has moved on since it was stored. */
    final List<Long> asked = new ArrayList<>(1);

    Loop.@Nullable Timer timer;
    boolean over;

    Round(int group, List<Told> marks) {
      this.group = group;
      this.marks = marks;
    }

    boolean over() {
      return over;
    }

    /** Nothing that waits will run once its shard is closed. */
    boolean isWitnessed() {
      return marks.stream()
          .allMatch(it -> it.shard().closed() || it.shard().witnesses().isWitnessed(it.mark()));
    }

    void await(long ticket, Sent sent) {
      awaitedTicket = ticket;
      long leftNanos = sent.atNanos() + speeds.patienceNanos(sent.to()) - loop.nanos();
      after(
          Math.max(0, leftNanos),
          () -> {
            speeds.overdue(sent.to());
            tellAll();
          });
    }

    void tellFirst() {
      List<LocalWitness> witnesses = apart(group);
      if (witnesses.isEmpty()) {
        end();
      } else {
        long ticket = tell(first(group, witnesses));
        await(ticket, unanswered.lastEntry().getValue());
      }
    }

    void tellAll() {
      List<LocalWitness> witnesses = apart(group);
      awaitedTicket = WitnessWait.NO_TICKET;
      if (witnesses.isEmpty() || isWitnessed()) {
        end();
      } else {
        witnesses.forEach(this::tell);
        after(REPEAT_NANOS, this::tellAll);
      }
    }

    private long tell(LocalWitness witness) {
      Output out = new Output(16 * marks.size());
      marks.forEach(it -> it.mark().write(out.writeVarLong(it.shard().number())));
      long ticket = send(witness, marks, out.toBytes(), NOTHING, NOTHING);
      if (asked.size() == MOST_UNANSWERED) {
        asked.removeFirst();
      }
      asked.add(ticket);
      return ticket;
    }

    private void after(long nanos, Runnable step) {
      cancelTimer();
      timer = loop.schedule(nanos, step);
    }

    private void cancelTimer() {
      if (timer != null) {
        timer.cancel();
      }
    }

    void end() {
      cancelTimer();
      over = true;
      open.remove(this);
      marks.forEach(it -> it.shard().witnesses().witnessed(it.mark()));
      marks.getFirst().shard().pipeline().witnessed();
    }
  }
}
