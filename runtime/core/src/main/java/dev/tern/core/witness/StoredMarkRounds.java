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
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Holds back a commit of Tern's own store until most of its group's witnesses have its marks in
 * memory. So nothing is confirmed whose loss they would miss, even if its host dies at once.
 *
 * <p>A round begins only when the store has the commit. A witness that was told sooner could not
 * tell a store that has lost it from one that it never reached. journal/witnessed-commits.md has
 * the argument and the cost.
 */
final class StoredMarkRounds {
  private static final int REPEAT_MS = 100;

  /** With no more nodes than this, the replicas that hold a commit are most of the witnesses. */
  private static final int REPLICAS = 3;

  private record Told(Shard shard, CommitMark mark) {}

  private final Loop loop;
  private final Store store;
  private final CommitMarkGossip exchange;
  private final Map<Long, Round> open = new LinkedHashMap<>();
  private long lastRound;
  private boolean repeatScheduled;

  StoredMarkRounds(Loop loop, Store store, CommitMarkGossip exchange) {
    this.loop = loop;
    this.store = store;
    this.exchange = exchange;
  }

  WitnessWait begin(int group, List<Shard> shards, long[] written, int[] stale) {
    if (!needed(group)) {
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
    round.tell();
    repeatLater();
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
    if (open.get(answer.round()) instanceof Round round && answer.witness() < round.asked.size()) {
      round.answered.set(answer.witness());
      round.endIfHeld();
    }
  }

  /** Tells all who have not answered, as when the witnesses have changed. */
  void repeat() {
    for (Round round : List.copyOf(open.values())) {
      if (!round.endIfHeld()) {
        round.tell();
      }
    }
  }

  /** A node that has a replica is told by the commit's own replication. */
  private boolean needed(int group) {
    List<LocalWitness> others = exchange.neighbours(group);
    if (exchange.witnessCount() > REPLICAS) {
      return true;
    }
    for (LocalWitness witness : others) {
      if (!store.hasReplicaOn(group, witness.address())) {
        return true;
      }
    }
    return false;
  }

  private void repeatLater() {
    if (!repeatScheduled && !open.isEmpty()) {
      repeatScheduled = true;
      loop.scheduleMs(
          REPEAT_MS,
          () -> {
            repeatScheduled = false;
            repeat();
            repeatLater();
          });
    }
  }

  /** The marks of one commit or fence check. */
  private final class Round implements WitnessWait {
    final long number;
    final int group;
    final List<Told> marks;
    final byte[] packed;
    final List<LocalWitness> asked = new ArrayList<>();

    /** By their places in {@link #asked}. */
    final BitSet answered = new BitSet();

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

    void tell() {
      for (LocalWitness witness : exchange.neighbours(group)) {
        if (!asked.contains(witness)) {
          asked.add(witness);
        }
        if (!holds(witness)) {
          exchange.send(
              witness, new ShardMessage.HoldMarks(number, asked.indexOf(witness), packed));
        }
      }
    }

    /** It also ends once it has no open shard, since nothing that waits for it will then run. */
    boolean endIfHeld() {
      int lacking = 0;
      for (LocalWitness witness : exchange.neighbours(group)) {
        lacking += holds(witness) ? 0 : 1;
      }
      over =
          2 * lacking < exchange.witnessCount()
              || !needed(group)
              || marks.stream().allMatch(it -> it.shard().closed());
      if (over) {
        open.remove(number);
        marks.forEach(it -> it.shard().witnesses().witnessed(it.mark()));
        marks.getFirst().shard().pipeline().witnessed();
      }
      return over;
    }

    private boolean holds(LocalWitness witness) {
      int place = asked.indexOf(witness);
      return place >= 0 && answered.get(place);
    }
  }
}
