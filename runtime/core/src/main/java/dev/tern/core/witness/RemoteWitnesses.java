package dev.tern.core.witness;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.directory.Topology;
import dev.tern.core.link.CommitMark;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * One open shard's witnesses in the other regions, and how many of them it needs.
 *
 * <p>If there are three or more, the shard stores their ids as its <em>quorum</em>, and promises
 * that two of them hold the mark of each later handover: the receiver, and one more. A copy of the
 * store that names a quorum is therefore found out by all but one. The promise to a quorum that is
 * replaced holds until two of it have saved a later mark, since older copies still name it.
 */
final class RemoteWitnesses {
  /** With fewer, one region that is down would stop all handovers between the others. */
  private static final int LEAST_QUORUM = 3;

  private record Handover(int receiver, CommitMark mark, Runnable start) {}

  private final Shard shard;
  private final CommitMarkGossip exchange;
  private final CommitHistory history;
  private final List<RemoteWitness> witnesses = new ArrayList<>(0);
  private final List<Handover> handovers = new ArrayList<>(0);

  /** Those that have answered since the cold start under which the shard was last trusted. */
  private List<Integer> checked = List.of();

  private List<Integer> quorum = List.of();
  private List<Integer> former = List.of();
  private boolean unsaved;

  /** A mark at or after the batch that replaced the former quorum, once that is confirmed. */
  private CommitMark replacedAt = CommitMark.NONE;

  RemoteWitnesses(Shard shard, CommitMarkGossip exchange, CommitHistory history) {
    this.exchange = exchange;
    this.shard = shard;
    this.history = history;
  }

  RemoteWitness in(int region) {
    for (int i = 0; i < witnesses.size(); i++) {
      if (witnesses.get(i).region == region) {
        return witnesses.get(i);
      }
    }
    witnesses.add(new RemoteWitness(region));
    return witnesses.getLast();
  }

  /** The value under {@link StoreKeys#othersMarks}. */
  byte[] marks() {
    Output marks = new Output();
    witnesses.forEach(it -> it.mark.write(marks.writeVarLong(it.region)));
    return marks.toBytes();
  }

  void takeMarks(byte[] marks) {
    for (Input in = new Input(marks); in.remaining() > 0; ) {
      RemoteWitness witness = in(in.readVarInt());
      witness.mark = witness.mark.orLater(CommitMark.read(in));
      witness.epoch = Math.max(witness.epoch, witness.mark.epoch());
    }
  }

  /** Takes the value under {@link StoreKeys#witnessRegions}. */
  void restore(byte[] stored) {
    Input in = new Input(stored);
    checked = in.readList(Input::readVarInt);
    quorum = in.readList(Input::readVarInt);
    former = in.readList(Input::readVarInt);
  }

  /**
   * @param warm whether the store has had no cold start since the shard was last trusted
   */
  void opened(boolean warm) {
    replacedAt = history.committed();
    if (warm) {
      checked.forEach(region -> in(region).checked = true);
    }
  }

  boolean allAnswered() {
    return Arrays.stream(others()).allMatch(it -> in(it).answered);
  }

  /**
   * Whether the regions are still those of the quorum, and all but one have answered. One of them
   * must be trusted, or regions that were lost together could come back and answer each other.
   */
  boolean quorumAnswered() {
    return quorum.equals(wantedQuorum())
        && count(quorum, it -> in(it).trusted) > 0
        && count(quorum, it -> !in(it).answered) <= 1;
  }

  /** Brings the lists up to date, and returns whether they are unsaved. The shard is trusted. */
  boolean review() {
    List<Integer> now = Arrays.stream(others()).filter(it -> in(it).checked).boxed().toList();
    if (!now.equals(checked) && !shard.host().store().mayFailOverToALateCopy()) {
      checked = now;
      unsaved = true;
    }
    if (!former.isEmpty()
        && !replacedAt.equals(CommitMark.NONE)
        && enough(former, it -> hasSaved(it, replacedAt))) {
      former = List.of();
      unsaved = true;
    }
    if (former.isEmpty() && !quorum.equals(wantedQuorum())) {
      former = quorum;
      quorum = wantedQuorum();
      unsaved = true;
      if (!former.isEmpty()) {
        // Written at once, so that the batch has a mark.
        replacedAt = CommitMark.NONE;
        shard.run(this::finishBatch);
        shard.afterCommit(() -> replacedAt = history.committed());
      }
    }
    return unsaved;
  }

  /** Adds the lists to the open batch, if they have changed. */
  void finishBatch() {
    if (unsaved) {
      unsaved = false;
      Output value = new Output();
      List.of(checked, quorum, former)
          .forEach(ids -> value.writeList(ids, (id, out) -> out.writeVarLong(id)));
      shard.put(StoreKeys.witnessRegions(), value.toBytes());
    }
  }

  /** Whether a handover to a region would find enough witnesses among those within reach. */
  boolean canWitness(int receiver) {
    return keepsPromise(it -> it == receiver || shard.reaches(it));
  }

  /** Runs a handover once enough have saved the mark of what is confirmed by now. */
  void await(int receiver, Runnable start) {
    handovers.add(new Handover(receiver, history.committed(), start));
  }

  /** The mark that a witness is to save without delay, or none. */
  CommitMark toSave(RemoteWitness witness) {
    CommitMark wanted = former.contains(witness.region) ? replacedAt : CommitMark.NONE;
    for (Handover it : handovers) {
      wanted = it.receiver() == witness.region ? wanted : wanted.orLater(it.mark());
    }
    return wanted.isAfter(witness.saved) ? wanted : CommitMark.NONE;
  }

  /** Runs the handovers that may leave. */
  void release() {
    if (!handovers.isEmpty()) {
      List<Handover> due = handovers.stream().filter(this::isWitnessed).toList();
      handovers.removeAll(due);
      due.forEach(it -> shard.run(it.start()));
    }
  }

  boolean unfinished() {
    return !handovers.isEmpty() || !former.isEmpty();
  }

  private boolean isWitnessed(Handover handover) {
    return keepsPromise(it -> it == handover.receiver() || hasSaved(it, handover.mark()));
  }

  private boolean hasSaved(int region, CommitMark mark) {
    return !mark.isAfter(in(region).saved);
  }

  private boolean keepsPromise(IntPredicate holdsMark) {
    return enough(quorum, holdsMark) && enough(former, holdsMark);
  }

  /** A region that is gone is silent, so a copy that names it needs all the rest to answer. */
  private boolean enough(List<Integer> regions, IntPredicate holdsMark) {
    Topology topology = shard.host().cluster().topology();
    int gone = count(regions, topology::gone);
    int holders = count(regions, it -> !topology.gone(it) && holdsMark.test(it));
    return gone == regions.size() || holders >= (gone == 0 ? 2 : 1);
  }

  private static int count(List<Integer> regions, IntPredicate test) {
    int count = 0;
    for (int region : regions) {
      count += test.test(region) ? 1 : 0;
    }
    return count;
  }

  private List<Integer> wantedQuorum() {
    int[] others = others();
    return others.length < LEAST_QUORUM ? List.of() : Arrays.stream(others).boxed().toList();
  }

  private int[] others() {
    return exchange.others();
  }
}
