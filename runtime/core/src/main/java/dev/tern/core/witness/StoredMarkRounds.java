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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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
  private static final int REPEAT_MS = 100;

  /** So that one pause holds nothing up. The rest are told only if both are silent. */
  private static final int TOLD_AT_FIRST = 2;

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
    List<LocalWitness> witnesses = apart(group);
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
    round.tell(witnesses.subList(0, Math.min(TOLD_AT_FIRST, witnesses.size())));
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
    return new ShardMessage.MarksHeld(request.round());
  }

  void heard(ShardMessage.MarksHeld answer) {
    if (open.get(answer.round()) instanceof Round round) {
      round.end();
    }
  }

  /** Tells all witnesses of the open rounds, as when they have changed. */
  void repeat() {
    for (Round round : List.copyOf(open.values())) {
      List<LocalWitness> witnesses = apart(round.group);
      // Nothing that waits will run once its shard is closed.
      if (witnesses.isEmpty() || round.marks.stream().allMatch(it -> it.shard().closed())) {
        round.end();
      } else {
        round.tell(witnesses);
      }
    }
  }

  /** The group's witnesses that share a node neither with this host nor with a replica. */
  private List<LocalWitness> apart(int group) {
    List<LocalWitness> apart = new ArrayList<>(0);
    for (LocalWitness witness : exchange.neighbours(group)) {
      if (!exchange.isOnThisNode(witness) && !store.hasReplicaOn(group, witness.address())) {
        apart.add(witness);
      }
    }
    return apart;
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

    void tell(List<LocalWitness> witnesses) {
      witnesses.forEach(it -> exchange.send(it, new ShardMessage.HoldMarks(number, packed)));
    }

    void end() {
      over = true;
      open.remove(number);
      marks.forEach(it -> it.shard().witnesses().witnessed(it.mark()));
      marks.getFirst().shard().pipeline().witnessed();
    }
  }
}
