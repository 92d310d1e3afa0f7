package dev.tern.core.witness;

import dev.tern.core.cluster.Cluster;
import dev.tern.core.link.CommitMark;
import dev.tern.core.link.CommitMarkMessage;
import dev.tern.core.link.CommitStamp;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.ShardWitnesses;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Store;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One open shard's marks with its own region's hosts and the other regions, and theirs with it. */
final class RollbackDetector implements ShardWitnesses {

  /** A region that is within reach may still not answer, as when its own store is away. */
  private static final int PATIENCE_MS = 1000;

  /** A store that has lost only so many epochs, and no write, may catch up by fencing again. */
  private static final int MOST_EPOCHS_REFENCED = 64;

  private final Shard shard;
  private final Cluster cluster;
  private final CommitMarkGossip exchange;
  private final long run;
  private final long coldStart;
  private final CommitHistory history;
  private final LocalWitnesses local;
  private final RemoteWitnesses remote;
  private final RemoteNotes notes;

  private @Nullable Runnable opening;
  private CommitMark heldApart = CommitMark.NONE;
  private long askedAtMs;
  private long quorumAtMs = Long.MAX_VALUE;
  private boolean consulted;
  private boolean warm;
  private boolean unsaved;
  private boolean saveDue;
  private boolean contradicted;
  private boolean answeredEnough;
  private boolean trusted;

  /** Whether nothing waits for any witness, so that all there is to do is to pass on new marks. */
  private boolean settled;

  /** Whether its mark has moved since its last {@linkplain #takeTurn turn}. */
  private boolean busy;

  /**
   * @param coldStart as in {@link Store.Fence}
   */
  RollbackDetector(Shard shard, CommitMarkGossip exchange, long coldStart) {
    this.shard = shard;
    this.coldStart = coldStart;
    this.cluster = shard.host().cluster();
    this.exchange = exchange;
    this.run = exchange.nextRun();
    this.history = new CommitHistory(shard, run);
    this.local = new LocalWitnesses(shard, exchange, history, this::attendNow);
    this.remote = new RemoteWitnesses(shard, exchange, history);
    this.notes = new RemoteNotes(shard, exchange, history, run, () -> trusted, () -> contradicted);
  }

  @Override
  public boolean restore(Store.Entry entry) {
    if (Arrays.equals(entry.key(), StoreKeys.earlierMarks())) {
      history.restoreEarlier(entry.value());
    } else if (Arrays.equals(entry.key(), StoreKeys.lastMark())) {
      history.restoreLast(entry.value());
    } else if (Arrays.equals(entry.key(), StoreKeys.othersMarks())) {
      remote.takeMarks(entry.value());
    } else if (Arrays.equals(entry.key(), StoreKeys.witnessRegions())) {
      remote.restore(entry.value());
    } else if (Arrays.equals(entry.key(), StoreKeys.witnessNames())) {
      local.restoreNames(entry.value());
    } else {
      return false;
    }
    return true;
  }

  @Override
  public Store.Entry othersMarks() {
    return new Store.Entry(StoreKeys.othersMarks(), remote.marks());
  }

  @Override
  public boolean inherit(Store.Entry entry) {
    if (!Arrays.equals(entry.key(), StoreKeys.othersMarks())) {
      return false;
    }
    remote.takeMarks(entry.value());
    shard.put(StoreKeys.othersMarks(), othersMarks().value());
    return true;
  }

  @Override
  public void consult(Runnable then) {
    if (exchange.repeatsEpoch(shard)) {
      contradicted = true;
      cluster
          .storeTrust()
          .wentBack(
              "a host saw shard %d reach epoch %d".formatted(shard.number(), shard.epoch()),
              coldStart);
    }
    warm = coldStart != Store.NO_COLD_START && coldStart == shard.meta().trustedColdStart();
    CommitMark inDoubt = exchange.fenced(shard.number(), shard.epoch());
    exchange.showOwn(shard.number(), shard.epoch()).forEach(this::judgeRemembered);
    lookFor(inDoubt);
    local.opened();
    remote.opened(warm);
    consulted = true;
    askedAtMs = nowMs();
    exchange.fencedUnder(shard, coldStart);
    exchange.add(shard, this);
    if (warm && !contradicted) {
      shard.host().stats().add(HostStats.Event.SHARD_OPENED_WARM);
      trust();
      shard.run(then);
    } else {
      opening = then;
      cluster.storeTrust().awaitsWord(shard.number());
    }
    attend();
  }

  @Override
  public boolean trusted() {
    if (!trusted) {
      long vouchedAtMs = cluster.storeTrust().vouchedAtMs(shard.number());
      if (witnessed() && heardEnough(Math.max(askedAtMs, vouchedAtMs))) {
        trust();
      }
    }
    return trusted && !local.tooFew();
  }

  @Override
  public int prefetch() {
    return Boolean.hashCode(local.tooFew());
  }

  private void trust() {
    trusted = true;
    passOnMark();
    cluster.storeTrust().awaitsNoWord(shard.number());
    local.trust();
    review();
    exchange.watch(shard.number());
  }

  /** The mark is known to cover every handover, so those who hold it may go on vouching. */
  private void passOnMark() {
    exchange.remember(shard.number(), history.committed());
    cluster.storeTrust().holdsMarkOf(shard.number());
    local.passOnMark();
  }

  /** Has a batch store what a shard that is trusted has learned. */
  private void review() {
    if (!shard.closed() && (remote.review() || coldStart != shard.meta().trustedColdStart())) {
      saveSoon();
    }
  }

  /** Has a batch store the other regions' marks, if any is new. */
  void saveMarks() {
    if (unsaved && !shard.closed()) {
      saveSoon();
    }
  }

  private void saveSoon() {
    if (!saveDue) {
      saveDue = true;
      shard.afterCommit(() -> {});
    }
  }

  @Override
  public boolean mayHandOver(int receiver) {
    return trusted() && remote.canWitness(receiver) && !shard.host().standby().gate().mayDrop();
  }

  @Override
  public void afterWitnessed(int receiver, Runnable output) {
    shard.afterCommit(
        () -> {
          if (local.ofDatabase()) {
            local.await(() -> remote.await(receiver, output));
          } else {
            remote.await(receiver, output);
          }
          attendNow();
        });
  }

  @Override
  public boolean cleared(int region) {
    return region == cluster.region()
        || (!contradicted && (remote.in(region).checked || cluster.topology().gone(region)));
  }

  @Override
  public boolean allAnswered() {
    return remote.allAnswered();
  }

  @Override
  public long lastEpochThatWrote() {
    return history.lastEarlierEpoch();
  }

  @Override
  public CommitStamp postmark() {
    return new CommitStamp(shard.epoch(), history.committed());
  }

  @Override
  public boolean admits(int region, CommitStamp sender) {
    return sender.epoch() == 0
        || region == cluster.region()
        || (cleared(region) && hear(remote.in(region), sender));
  }

  @Override
  public void finishBatch(boolean writes, long sequence) {
    if (unsaved && (writes || saveDue)) {
      unsaved = false;
      shard.put(StoreKeys.othersMarks(), othersMarks().value());
    }
    if (trusted && !contradicted) {
      shard.meta().trustColdStart(coldStart);
      remote.finishBatch();
    }
    saveDue = false;
    // A batch that saves no more than this gets no mark. Two regions would answer each other for
    // ever, and a try with an old store would leave marks that the right one lacks.
    if (writes) {
      history.mark(sequence, remote::allAnswered);
    }
  }

  @Override
  public void confirmed(long sequence) {
    if (sequence > 0) {
      exchange.wrote(shard);
    }
    if (history.confirmed(sequence) || (local.ofDatabase() && trusted)) {
      exchange.remember(shard.number(), history.committed());
      if (!local.ofDatabase() && !contradicted && exchange.hasWitnesses()) {
        busy = true;
        exchange.settled().moved(shard.number());
      }
      attendLater();
    }
  }

  /** A database that lacks this epoch's batches fails its reads, and passes its fence checks. */
  @Override
  public void readFailed() {
    if (local.ofDatabase() && history.committed().epoch() == shard.epoch() && !contradicted) {
      shard.put(StoreKeys.othersMarks(), othersMarks().value());
    }
  }

  /** A shard that is not trusted confirms nothing, and its store may be an old one. */
  @Override
  public CommitMark unwitnessed(long sequence) {
    CommitMark mark = history.through(sequence);
    return trusted && !contradicted && mark.isAfter(heldApart) ? mark : CommitMark.NONE;
  }

  @Override
  public void witnessed(CommitMark mark) {
    heldApart = heldApart.orLater(mark);
  }

  @Override
  public boolean isWitnessed(CommitMark mark) {
    return !mark.isAfter(heldApart);
  }

  @Nullable CommitHistory trustedHistory(long epoch) {
    return trusted && !contradicted && epoch == shard.epoch() ? history : null;
  }

  @Override
  public boolean consulted() {
    return consulted;
  }

  @Override
  public CommitMark stored(long sequence) {
    exchange.wrote(shard);
    var _ = history.confirmed(sequence);
    return history.committed();
  }

  @Override
  public long ask() {
    long round = local.beginRound();
    attendNow();
    return round;
  }

  @Override
  public boolean awaitedFor(CommitMark mark, long round) {
    return !shard.closed() && (contradicted || !local.witnessed(mark, round));
  }

  void checkEpoch() {
    shard.run(() -> shard.afterCommit(() -> {}));
  }

  void finish() {
    if (!contradicted) {
      local.finish();
    }
    cluster.storeTrust().awaitsNoWord(shard.number());
    cluster.storeTrust().databaseWitnesses().lacks(shard.number(), false);
    local.wakeLane();
  }

  void attendNow() {
    if (attend()) {
      attendLater();
    }
  }

  private void attendLater() {
    if (!settled) {
      exchange.watch(shard.number());
    } else if (exchange.hasWitnesses()) {
      exchange.settled().awaitTurn(shard.number());
    }
  }

  /** Says that the witnesses have changed. */
  void unsettle() {
    settled = false;
  }

  /** Passes on a settled shard's mark, once a second. */
  void takeTurn() {
    if (!settled || contradicted || shard.closed()) {
      return;
    }
    boolean unfinished = tellOthers(true);
    if (busy || local.attend() || unfinished) {
      attendLater();
    }
    busy = false;
  }

  /** Sends what is due, and returns whether anything is left to do. */
  private boolean attend() {
    local.wakeLane();
    if (shard.closed() || contradicted) {
      return false;
    }
    if (!trusted) {
      weighAnswers();
      if (local.ofDatabase() && witnessed()) {
        passOnMark(); // Its last holder may stop while a silent region is given its time.
      }
    }
    boolean unfinished = opening == null && !trusted();
    unfinished |= local.attend();
    remote.release();
    if (trusted && !settled) {
      review();
    }
    unfinished |= remote.unfinished();
    settled =
        trusted
            && opening == null
            && !local.ofDatabase()
            && !remote.unfinished()
            && remote.allAnswered()
            && local.allAnswered();
    unfinished |= tellOthers(false);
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

  /** Tells the regions that are due a note, and returns whether any has yet to hold the mark. */
  private boolean tellOthers(boolean allDue) {
    boolean unfinished = false;
    for (int region : exchange.others()) {
      RemoteWitness witness = remote.in(region);
      CommitMark toSave = remote.toSave(witness);
      if (awaits(witness)
          || history.committed().isAfter(witness.holds)
          || !toSave.equals(CommitMark.NONE)) {
        unfinished = true;
        witness.nextNoteMs = allDue ? Long.MIN_VALUE : witness.nextNoteMs;
        notes.tell(witness, toSave, settled);
      }
    }
    return unfinished;
  }

  private boolean awaits(RemoteWitness witness) {
    return !witness.answered || !vouchedFor();
  }

  /** Takes a note, and returns the answer to it, if it wants one. */
  @Nullable CommitMarkMessage receive(int region, CommitMarkMessage note) {
    if (shard.closed()) {
      return null;
    }
    if (region == cluster.region()) {
      judgeRemembered(note.receiver().committed());
      local.heard(note);
      if (!settled) {
        attendNow();
      }
      return null;
    }
    if (shard.meta().aheadOf(cluster.topology())) {
      return null; // The asker may have been declared lost, and must then get no answer.
    }
    RemoteWitness witness = remote.in(region);
    judge(region, note.receiver());
    if (hear(witness, note.sender())) {
      witness.holds = note.receiver().committed();
      if (note.answers() == run && !contradicted) {
        if (!witness.answered) {
          shard.missedPushes().firstAnswer(region, note.owedPushes());
        }
        witness.answered = true;
        witness.checked = true;
        witness.trusted |= note.trusted();
        if (note.onDisk()) {
          witness.saved = witness.saved.orLater(note.receiver().committed());
        }
        weighAnswers();
      }
    }
    // If this epoch ends before the save, the next one asks, and is given the mark again.
    if (unsaved && settled) {
      exchange.settled().saveLater(shard.number());
    } else {
      saveMarks();
    }
    if (settled && note.question() == 0 && !note.onDisk()) {
      attendLater();
      return null;
    }
    if (note.onDisk() && note.answers() == 0 && !contradicted) {
      saveDue = true;
      CommitMarkMessage saved = notes.write(witness, 0, note, true);
      shard.afterCommit(() -> notes.tellSaved(region, saved));
    }
    boolean asksBack = !witness.answered && note.answers() == 0;
    CommitMarkMessage answer = notes.write(witness, asksBack ? run : 0, note, false);
    if (note.question() != 0 && note.showsNoMark() && !contradicted) {
      notes.answerPastGate(region, answer);
    }
    if (settled && !note.onDisk()) {
      attendLater(); // Its own region's witnesses are asked in its turn, with other shards'.
    } else {
      attendNow();
    }
    return note.question() == 0 ? null : answer;
  }

  /** The last of a quorum is given time too: if the store is old, it may be the one that knows. */
  private void weighAnswers() {
    quorumAtMs = remote.quorumAnswered() ? Math.min(quorumAtMs, nowMs()) : Long.MAX_VALUE;
    answeredEnough =
        !cluster.storeTrust().mayLackRegions()
            && (remote.allAnswered() || quorumAtMs <= nowMs() - PATIENCE_MS);
    if (answeredEnough && local.ofDatabase() && exchange.others().length > 0) {
      cluster.storeTrust().vouchFor(shard.number());
    }
  }

  /**
   * Takes the mark of a batch whose host died before its witness had heard the outcome. If a cold
   * start came too, and the witness was too late to give it back, a crash and a loss look the same.
   * A crash must not stop the region, so this only reports it.
   */
  void lookFor(CommitMark inDoubt) {
    if (!warm && inDoubt.epoch() < shard.epoch() && !history.holds(inDoubt)) {
      cluster.storeTrust().mayLack("%s of shard %d".formatted(inDoubt, shard.number()));
    }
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
    Runnable stop = () -> cluster.storeTrust().wentBack(evidence, coldStart);
    if (local.ofDatabase()) {
      shard.pipeline().endAfterFenceCheck(shard, stop);
    } else {
      shard.afterCommit(stop);
    }
  }

  private boolean hear(RemoteWitness witness, CommitStamp sender) {
    CommitMark mark = sender.committed();
    if (sender.epoch() < witness.epoch
        || (mark.epoch() == witness.mark.epoch() && mark.run() != witness.mark.run())) {
      return false;
    }
    witness.epoch = sender.epoch();
    if (mark.isAfter(witness.mark)) {
      witness.mark = mark;
      witness.movedOn = true;
      unsaved = true;
    }
    return true;
  }

  private boolean heardEnough(long sinceMs) {
    return !contradicted
        && (nowMs() - sinceMs >= PATIENCE_MS
            || (local.enoughAnswered()
                && Arrays.stream(exchange.others())
                    .allMatch(it -> remote.in(it).answered || !notes.reachable(it))));
  }

  private boolean witnessed() {
    return vouchedFor() && local.mostAnswered();
  }

  private boolean vouchedFor() {
    return cluster.storeTrust().vouchedFor(shard.number())
        || (!local.ofDatabase() && (trusted || answeredEnough || newlyFounded()));
  }

  private boolean newlyFounded() {
    return shard.meta().trustedColdStart() == Store.NO_COLD_START
        && cluster.storeTrust().vouchedForFounding();
  }

  private long nowMs() {
    return shard.host().loop().millis();
  }
}
