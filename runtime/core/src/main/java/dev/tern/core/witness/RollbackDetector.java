package dev.tern.core.witness;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.cluster.Cluster;
import dev.tern.core.shard.OwedPushes;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One open shard's marks with its own region's hosts and the other regions, and theirs with it. */
public final class RollbackDetector {
  public static final Answer UNTRUSTED =
      new Answer.Refused(
          Answer.Cause.REGION_UNREACHABLE,
          "this region has restarted, or its nodes have lost touch, and confirms nothing until it has heard from the others; see 'tern status'");

  /** A region that is within reach may still not answer, as when its own store is away. */
  private static final int PATIENCE_MS = 1000;

  /** A store that has lost only so many epochs, and no write, may catch up by fencing again. */
  private static final int MOST_EPOCHS_REFENCED = 64;

  private static final int ASK_AGAIN_MS = 300;
  private static final int MARK_EVERY_MS = 1000;

  /** The same shard in another region. */
  private static final class Witness {
    final int region;

    /** The latest of its epochs that has been heard from, and its mark. */
    long epoch;

    CommitMark mark = CommitMark.NONE;

    /** The mark of this shard's that it holds. */
    CommitMark holds = CommitMark.NONE;

    boolean answered;
    long nextNoteMs = Long.MIN_VALUE;

    Witness(int region) {
      this.region = region;
    }
  }

  private final Shard shard;
  private final Cluster cluster;
  private final CommitMarkGossip exchange;
  private final long run;
  private final CommitHistory history;
  private final LocalWitnesses local;
  private final List<Witness> witnesses = new ArrayList<>(0);

  private @Nullable Runnable opening;
  private long askedAtMs;
  private boolean consulted;
  private boolean unsaved;
  private boolean saveDue;
  private boolean contradicted;
  private boolean trusted;

  public RollbackDetector(Shard shard) {
    this.shard = shard;
    this.cluster = shard.site().cluster();
    this.exchange = shard.site().marks();
    this.run = exchange.nextRun();
    this.history = new CommitHistory(shard, run);
    this.local = new LocalWitnesses(shard, exchange, history, this::attendNow);
  }

  /** Takes an entry that the shard found as it opened, and returns false if it is no mark. */
  public boolean restore(Store.Entry entry) {
    if (Arrays.equals(entry.key(), StoreKeys.earlierMarks())) {
      history.restoreEarlier(entry.value());
    } else if (Arrays.equals(entry.key(), StoreKeys.lastMark())) {
      history.restoreLast(entry.value());
    } else if (Arrays.equals(entry.key(), StoreKeys.othersMarks())) {
      takeMarks(entry.value());
    } else if (Arrays.equals(entry.key(), StoreKeys.witnessNames())) {
      local.restoreNames(entry.value());
    } else {
      return false;
    }
    return true;
  }

  /**
   * The other regions' marks. One that leaves passes them on with the actors that it was handed.
   */
  public Store.Entry othersMarks() {
    Output marks = new Output();
    witnesses.forEach(it -> it.mark.write(marks.writeVarLong(it.region)));
    return new Store.Entry(StoreKeys.othersMarks(), marks.toBytes());
  }

  /** Takes a leaver's {@link #othersMarks} into the open batch, and returns false for all else. */
  public boolean inherit(Store.Entry entry) {
    if (!Arrays.equals(entry.key(), StoreKeys.othersMarks())) {
      return false;
    }
    takeMarks(entry.value());
    shard.put(StoreKeys.othersMarks(), othersMarks().value());
    return true;
  }

  private void takeMarks(byte[] marks) {
    for (Input in = new Input(marks); in.remaining() > 0; ) {
      Witness witness = in(in.readVarInt());
      witness.mark = witness.mark.orLater(CommitMark.read(in));
      witness.epoch = Math.max(witness.epoch, witness.mark.epoch());
    }
  }

  /** Runs {@code then} once those who can answer have, unless the store has gone back. */
  public void consult(Runnable then) {
    cluster.storeTrust().opens(shard.number());
    if (exchange.repeatsEpoch(shard)) {
      contradicted = true;
      cluster
          .storeTrust()
          .wentBack("a host saw shard %d reach epoch %d".formatted(shard.number(), shard.epoch()));
    }
    judgeRemembered(exchange.remembered(shard.number()));
    local.opened();
    consulted = true;
    opening = then;
    askedAtMs = nowMs();
    exchange.add(shard, this);
    attend();
  }

  /**
   * Whether the shard may confirm anything. It may not while its region has restarted and not heard
   * from every other, for any of them may have been handed an actor that the store still has.
   */
  public boolean trusted() {
    if (!trusted) {
      long vouchedAtMs = cluster.storeTrust().vouchedAtMs(shard.number());
      if (witnessed() && heardEnough(Math.max(askedAtMs, vouchedAtMs))) {
        trust();
      }
    }
    return trusted && !local.tooFew();
  }

  private void trust() {
    trusted = true;
    exchange.remember(shard.number(), history.committed());
    cluster.storeTrust().holdsMarkOf(shard.number());
    local.trust();
    exchange.watch(this);
  }

  /**
   * As {@link Shard#afterCommit}, for an output that gives an actor to another region. It also
   * waits until this region's witnesses hold the mark, since that region may be out of reach when
   * the shard is next opened.
   */
  public void afterWitnessed(Runnable output) {
    shard.afterCommit(
        () -> {
          local.await(output);
          attendNow();
        });
  }

  /** Whether anything but marks may pass between this shard and a region. */
  public boolean cleared(int region) {
    return region == cluster.region()
        || (!contradicted && (in(region).answered || cluster.topology().gone(region)));
  }

  public boolean allAnswered() {
    return Arrays.stream(exchange.others()).allMatch(it -> in(it).answered);
  }

  public CommitStamp postmark() {
    return new CommitStamp(shard.epoch(), history.committed());
  }

  /**
   * Whether a message may be acted on. If so, its mark is saved with whatever it causes. One from
   * an epoch that has been succeeded may not: its successor did not have to reach this mark.
   */
  public boolean admits(int region, CommitStamp sender) {
    return sender.epoch() == 0
        || region == cluster.region()
        || (cleared(region) && hear(in(region), sender));
  }

  /**
   * Says that a batch is about to be sealed.
   *
   * @param sequence its number, if it writes
   */
  public void finishBatch(boolean writes, long sequence) {
    if (unsaved && (writes || saveDue)) {
      unsaved = false;
      shard.put(StoreKeys.othersMarks(), othersMarks().value());
    }
    saveDue = false;
    // A batch that only saves marks gets none, or two regions would answer each other for ever.
    if (writes) {
      history.mark(sequence);
    }
  }

  public void confirmed(long sequence) {
    if (sequence > 0) {
      exchange.wrote(shard);
    }
    if (history.confirmed(sequence) || (local.ofDatabase() && trusted)) {
      exchange.remember(shard.number(), history.committed());
      exchange.watch(this);
    }
  }

  /** Until then the shard has shown nothing, and would not hear their answers. */
  public boolean consulted() {
    return consulted;
  }

  /** Takes a batch that is in the database, and not yet witnessed. Returns its mark. */
  public CommitMark stored(long sequence) {
    exchange.wrote(shard);
    var _ = history.confirmed(sequence);
    return history.committed();
  }

  /** Tells the local witnesses the latest mark, and asks them for theirs. Returns the round. */
  public long ask() {
    long round = local.beginRound();
    attendNow();
    return round;
  }

  /** Whether most have yet to answer, or to save the mark. The lane is told when that changes. */
  public boolean awaitedFor(CommitMark mark, long round) {
    return !shard.closed() && (contradicted || !local.witnessed(mark, round));
  }

  void finish() {
    if (!contradicted) {
      local.finish();
    }
    cluster.storeTrust().databaseWitnesses().lacks(shard.number(), false);
    local.wakeLane();
  }

  private void attendNow() {
    if (attend()) {
      exchange.watch(this);
    }
  }

  /** Sends what is due, and returns whether anything is left to do. */
  boolean attend() {
    local.wakeLane();
    if (shard.closed() || contradicted) {
      return false;
    }
    boolean unfinished = opening == null && !trusted();
    unfinished |= local.attend();
    for (int region : exchange.others()) {
      Witness witness = in(region);
      if (awaits(witness) || history.committed().isAfter(witness.holds)) {
        unfinished = true;
        tell(witness);
      }
    }
    if (opening instanceof Runnable open && heardEnough(askedAtMs)) {
      opening = null;
      // An epoch that begins trusted stays so, whatever becomes of the host's touch with others.
      if (witnessed()) {
        trust();
      }
      shard.run(open);
    }
    return unfinished;
  }

  private boolean awaits(Witness witness) {
    return !witness.answered || !vouchedFor();
  }

  private void tell(Witness witness) {
    if (nowMs() >= witness.nextNoteMs
        && reachable(witness.region)
        && exchange.send(witness.region, note(witness, run, null))) {
      witness.nextNoteMs = nowMs() + (witness.answered ? MARK_EVERY_MS : ASK_AGAIN_MS);
    }
  }

  /** Takes a note, and returns the answer to it, if it wants one. */
  @Nullable CommitMarkMessage receive(int region, CommitMarkMessage note) {
    if (shard.closed()) {
      return null;
    }
    if (region == cluster.region()) {
      judgeRemembered(note.receiver().committed());
      local.heard(note);
      attendNow();
      return null;
    }
    Witness witness = in(region);
    judge(region, note.receiver());
    if (hear(witness, note.sender())) {
      witness.holds = note.receiver().committed();
      if (note.answers() == run && !contradicted) {
        if (!witness.answered) {
          shard.lapses().firstAnswer(region, note.owedPushes());
        }
        witness.answered = true;
        if (Arrays.stream(exchange.others()).allMatch(it -> in(it).answered)) {
          cluster.storeTrust().vouchFor(shard.number());
        }
      }
    }
    // If this epoch ends before the save, the next one asks, and is given the mark again.
    if (unsaved && !saveDue) {
      saveDue = true;
      shard.afterCommit(() -> {});
    }
    boolean asksBack = !witness.answered && note.answers() == 0;
    CommitMarkMessage answer = note(witness, asksBack ? run : 0, note);
    attendNow();
    return note.question() == 0 ? null : answer;
  }

  /** What was committed before an operator accepted a loss is known to be missing. */
  private void judgeRemembered(CommitMark mark) {
    if (mark.epoch() >= shard.epoch() - shard.epoch() % Store.EPOCHS_BETWEEN_LOSSES) {
      judge(cluster.region(), new CommitStamp(mark.epoch(), mark));
    }
  }

  /** What a successor has told the witness looks just the same, so the store is asked first. */
  private void judge(int region, CommitStamp heard) {
    if (contradicted || (heard.epoch() <= shard.epoch() && history.holds(heard.committed()))) {
      return;
    }
    contradicted = true;
    if (history.holds(heard.committed()) && heard.epoch() - shard.epoch() <= MOST_EPOCHS_REFENCED) {
      shard.fencedOut();
      return;
    }
    String evidence =
        "%s saw shard %d reach %s"
            .formatted(
                region == cluster.region() ? "a host" : exchange.nameOf(region),
                shard.number(),
                history.holds(heard.committed()) ? "epoch " + heard.epoch() : heard.committed());
    Runnable stop = () -> cluster.storeTrust().wentBack(evidence);
    if (local.ofDatabase()) {
      shard.lane().endAfterFenceCheck(shard, stop);
    } else {
      shard.afterCommit(stop);
    }
  }

  private boolean hear(Witness witness, CommitStamp sender) {
    CommitMark mark = sender.committed();
    if (sender.epoch() < witness.epoch
        || (mark.epoch() == witness.mark.epoch() && mark.run() != witness.mark.run())) {
      return false;
    }
    witness.epoch = sender.epoch();
    if (mark.isAfter(witness.mark)) {
      witness.mark = mark;
      unsaved = true;
    }
    return true;
  }

  private CommitMarkMessage note(
      Witness witness, long question, @Nullable CommitMarkMessage asked) {
    CommitMark own = witness.answered && !contradicted ? history.committed() : CommitMark.NONE;
    boolean opens = asked != null && asked.sender().committed().equals(CommitMark.NONE);
    return new CommitMarkMessage(
        shard.number(),
        new CommitStamp(shard.epoch(), own),
        new CommitStamp(witness.epoch, witness.mark),
        question,
        asked == null ? 0 : asked.question(),
        false,
        false,
        0,
        opens ? shard.lapses().owed().owedFromHere() : OwedPushes.ANY_ACTOR);
  }

  private boolean heardEnough(long sinceMs) {
    return !contradicted
        && (nowMs() - sinceMs >= PATIENCE_MS
            || (local.enoughAnswered()
                && Arrays.stream(exchange.others())
                    .allMatch(it -> in(it).answered || !reachable(it))));
  }

  private boolean witnessed() {
    return vouchedFor() && local.mostAnswered();
  }

  private boolean vouchedFor() {
    return cluster.storeTrust().vouchedFor(shard.number());
  }

  private boolean reachable(int region) {
    return shard.site().links().reachable(region, shard.number());
  }

  private Witness in(int region) {
    for (int i = 0; i < witnesses.size(); i++) {
      if (witnesses.get(i).region == region) {
        return witnesses.get(i);
      }
    }
    witnesses.add(new Witness(region));
    return witnesses.getLast();
  }

  private long nowMs() {
    return shard.site().loop().millis();
  }
}
