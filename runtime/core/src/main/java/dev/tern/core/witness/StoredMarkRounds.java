package dev.tern.core.witness;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.cluster.LocalWitness;
import dev.tern.core.link.CommitMark;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.port.Loop;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.WitnessWait;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a commit of Tern's own store until a witness has its marks in memory. Only one on
 * another node, with no replica of the group, will do: a disk goes back while its node is stopped,
 * and the host may die as it answers. If there is no such witness, nothing waits.
 *
 * <p>A round begins only when the store has the commit. A witness that was told sooner could not
 * tell a store that has lost it from one that it never reached. journal/witnessed-commits.md has
 * the argument and the cost.
 */
final class StoredMarkRounds {
  private static final long REPEAT_NANOS = 100_000_000;

  /** The others are told once the first has taken twice the usual time, and this much more. */
  private static final long SLACK_NANOS = 1_000_000;

  /** One round in so many tells them all at once, to see which is the quickest now. */
  private static final int RACE_ONE_IN = 31;

  private record Told(Shard shard, CommitMark mark) {}

  private final Loop loop;
  private final Store store;
  private final CommitMarkGossip exchange;
  private final Map<Long, Round> open = new LinkedHashMap<>();

  /** For each group, the witness that ended its last round. */
  private final Map<Integer, LocalWitness> quickest = new HashMap<>();

  /** Forgotten now and then, since the store does not say when a replica moves. */
  private final Map<Integer, List<LocalWitness>> apart = new HashMap<>();

  private long apartAtNanos;
  private long lastRound;
  private long usualNanos = SLACK_NANOS;

  StoredMarkRounds(Loop loop, Store store, CommitMarkGossip exchange) {
    this.loop = loop;
    this.store = store;
    this.exchange = exchange;
    this.apartAtNanos = loop.nanos();
  }

  WitnessWait begin(int group, List<Shard> shards, long[] written, int[] stale) {
    List<LocalWitness> witnesses = apart(group, shards);
    if (witnesses.isEmpty()) {
      return WitnessWait.NONE;
    }
    List<Told> marks = new ArrayList<>(0);
    for (int i = 0; i < shards.size(); i++) {
      Shard shard = shards.get(i);
      if (WitnessWait.passed(shard, stale)) {
        CommitMark mark = shard.witnesses().unwitnessed(written[i]);
        if (!mark.equals(CommitMark.NONE)) {
          exchange.remember(shard.number(), mark);
          marks.add(new Told(shard, mark));
        }
      }
    }
    if (marks.isEmpty()) {
      return WitnessWait.NONE;
    }
    Round round = new Round(++lastRound, group, marks);
    open.put(round.number, round);
    if (round.number % RACE_ONE_IN > 0
        && quickest.get(group) instanceof LocalWitness first
        && witnesses.contains(first)) {
      round.tell(List.of(first), 2 * usualNanos + SLACK_NANOS);
    } else {
      round.tell(witnesses, REPEAT_NANOS);
    }
    return round;
  }

  /** Takes another host's marks, and returns the answer. */
  ShardMessage.MarksHeld hold(ShardMessage.HoldMarks request) {
    for (Input in = new Input(request.marks()); in.remaining() > 0; ) {
      int shard = in.readVarInt();
      if (shard >= Limits.SHARDS) {
        throw new Malformed("there is no shard " + shard);
      }
      exchange.remember(shard, CommitMark.read(in));
    }
    return new ShardMessage.MarksHeld(request.round(), request.witness());
  }

  void heard(ShardMessage.MarksHeld answer) {
    if (open.get(answer.round()) instanceof Round round && answer.witness() < round.told.size()) {
      quickest.put(round.group, round.told.get(answer.witness()));
      // One long wait must not delay the next rounds' second tries.
      long tookNanos = Math.min(loop.nanos() - round.beganNanos, 4 * usualNanos + SLACK_NANOS);
      usualNanos += (tookNanos - usualNanos) / 16;
      round.end();
    }
  }

  /** Says that the witnesses have changed. */
  void regroup() {
    apart.clear();
    List.copyOf(open.values()).forEach(Round::repeat);
  }

  /** A shard that has just moved may still be in the commits of its last group. */
  private List<LocalWitness> apart(int group, List<Shard> shards) {
    List<LocalWitness> found = apart(group);
    for (int i = 0; i < shards.size(); i++) {
      int own = store.groupOf(shards.get(i).number());
      found = own == group ? found : found.stream().filter(apart(own)::contains).toList();
    }
    return found;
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

  /** The marks of one commit or fence check. */
  private final class Round implements WitnessWait {
    final long number;
    final int group;
    final List<Told> marks;
    final byte[] packed;
    final long beganNanos = loop.nanos();
    final List<LocalWitness> told = new ArrayList<>(1);
    Loop.@Nullable Timer timer;
    boolean over;

    Round(long number, int group, List<Told> marks) {
      this.number = number;
      this.group = group;
      this.marks = marks;
      Output out = new Output(16 * marks.size());
      marks.forEach(it -> it.mark().write(out.writeVarLong(it.shard().number())));
      this.packed = out.toBytes();
    }

    @Override
    public boolean over() {
      return over;
    }

    void tell(List<LocalWitness> witnesses, long patienceNanos) {
      for (LocalWitness witness : witnesses) {
        if (!told.contains(witness)) {
          told.add(witness);
        }
        exchange.send(witness, new ShardMessage.HoldMarks(number, told.indexOf(witness), packed));
      }
      cancelTimer();
      timer = loop.schedule(patienceNanos, this::repeat);
    }

    void repeat() {
      List<LocalWitness> witnesses = apart(group, marks.stream().map(Told::shard).toList());
      // Nothing that waits will run once its shard is closed.
      if (witnesses.isEmpty() || marks.stream().allMatch(it -> it.shard().closed())) {
        end();
      } else {
        tell(witnesses, REPEAT_NANOS);
      }
    }

    private void cancelTimer() {
      if (timer != null) {
        timer.cancel();
      }
    }

    void end() {
      cancelTimer();
      over = true;
      open.remove(number);
      marks.forEach(it -> it.shard().witnesses().witnessed(it.mark()));
      marks.getFirst().shard().pipeline().witnessed();
    }
  }
}
