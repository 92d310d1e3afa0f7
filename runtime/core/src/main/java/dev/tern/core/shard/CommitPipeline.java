package dev.tern.core.shard;

import dev.tern.api.spi.Output;
import dev.tern.core.Check;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The pipelined group commit of one host to one store group. All its shards' writes and fence
 * checks of an interval leave as one request, and requests are confirmed in the order that they
 * left.
 *
 * <p>The {@link CommitPacer} slows as the store does, and a failed request stops new ones until it
 * is through. A struggling store therefore sees fewer requests, never more.
 */
public final class CommitPipeline {
  /** A store whose commits take longer is slow. */
  public static final int SLOW_MS = 100;

  private static final int MAX_IN_FLIGHT = 8;
  private static final int MAX_SCANS_IN_TURN = 8;

  private static final long STALLED_AFTER_NANOS = 2_500_000_000L;
  private static final long SLOW_NANOS = SLOW_MS * 1_000_000L;
  private static final int KEPT_BUFFER_BYTES = 3 << 19;
  private static final int FIRST_RESEND_MS = 10;
  private static final int LONGEST_RESEND_MS = 100;

  private final HostContext host;
  private final int group;
  private final long windowBytes;
  private final CommitPacer cadence;
  private final ReadGate reads;
  private final ArrayDeque<Flight> flights = new ArrayDeque<>();
  private final LoadQueue loads = new LoadQueue();
  private final LoadQueue scans = new LoadQueue(MAX_SCANS_IN_TURN);
  private final WriteWindow verdicts = new WriteWindow();
  private Output packed = new Output();

  /** The shards with something for the next commit, and what waits for it. */
  private List<Shard> touched = new ArrayList<>();

  private OutputGate gate = new OutputGate();
  private long openBytes;
  private int openVerdictBytes;
  private long sealed;
  private long confirmed;
  private long lastSealNanos;
  private long typicalNanos;
  private long lastTookNanos;
  private long sealAtNanos;
  private boolean sealScheduled;
  private boolean resendScheduled;
  private boolean advanceScheduled;

  /**
   * From a failure until nothing is in flight. A new commit could overtake one whose failure is not
   * yet known, and so fail in its turn, and the next one too, for ever.
   */
  private boolean draining;

  private int resendMs = FIRST_RESEND_MS;

  public CommitPipeline(HostContext host, int group, LoopBeats beats) {
    this.host = host;
    this.group = group;
    this.windowBytes = Math.max(host.thresholds().commitBytes(), host.budgets().memoryBytes() / 32);
    this.cadence = new CommitPacer(host, group, beats);
    this.reads = new ReadGate(host, group, cadence, this::idle, this::sealDue);
    this.lastSealNanos = cadence.longAgoNanos();
  }

  /** Whether the store has left a request unconfirmed for longer than any caller waits. */
  public boolean stalled() {
    Flight oldest = flights.peek();
    return (oldest != null && host.loop().nanos() - oldest.sealedNanos > STALLED_AFTER_NANOS)
        || reads.unansweredNanos() > STALLED_AFTER_NANOS;
  }

  /** Whether a commit that starts now is likely to keep a player waiting. */
  public boolean slow() {
    Flight oldest = flights.peek();
    return typicalNanos > SLOW_NANOS
        || (oldest != null && host.loop().nanos() - oldest.sealedNanos > 10 * SLOW_NANOS);
  }

  /** Whether it is {@link #slow}, or a commit that starts now must wait for one that is overdue. */
  public boolean late() {
    return slow() || unansweredMs() > SLOW_MS;
  }

  /** How long the last commit took, or the oldest has taken so far if that is longer. */
  public long lagMs() {
    return Math.max(lastTookNanos / 1_000_000, unansweredMs());
  }

  /** How long the oldest commit in flight has taken so far. */
  public long unansweredMs() {
    Flight oldest = flights.peek();
    return oldest == null ? 0 : (host.loop().nanos() - oldest.sealedNanos) / 1_000_000;
  }

  /**
   * Counts verdicts until the open commit is confirmed. Returns whether all the sequencers here
   * together now have so many on their way that other calls wait behind them, unless most are in
   * this one's own window.
   */
  public boolean addVerdicts(int bytes, WriteWindow own) {
    openVerdictBytes += bytes;
    verdicts.written(bytes, host.loop().millis());
    return verdicts.full() && !verdicts.isMostlyOf(own);
  }

  /** Says that a {@link WitnessWait} may be over. */
  public void witnessed() {
    if (!advanceScheduled) {
      advanceScheduled = true;
      host.loop()
          .execute(
              () -> {
                advanceScheduled = false;
                advance();
                reads.witnessed();
              });
    }
  }

  /**
   * Runs a turn if the shard's epoch is current, whatever waits in the lane. Ends it either way.
   */
  public void endAfterFenceCheck(Shard shard, Runnable ifCurrent) {
    Output check = new Output();
    Commit.addBatch(check, shard.number(), shard.epoch(), shard.token(), 0, new Output());
    host.store()
        .check(
            group,
            new Commit(check.toBytes()),
            result -> {
              if (result instanceof Result.Ok<int[]>(int[] stale)) {
                if (stale.length == 0) {
                  ifCurrent.run();
                }
                shard.fencedOut();
              } else {
                shard.schedule(LONGEST_RESEND_MS, () -> endAfterFenceCheck(shard, ifCurrent));
              }
            });
  }

  /** Counts the commits sealed so far, and so names the one now open. */
  long openCommit() {
    return sealed;
  }

  /** Whether a commit that {@link #openCommit} once named has been confirmed. */
  boolean hasConfirmed(long commit) {
    return commit < confirmed;
  }

  int group() {
    return group;
  }

  LoadQueue loads() {
    return loads;
  }

  LoadQueue scans() {
    return scans;
  }

  void touch(Shard shard) {
    touched.add(shard);
    scheduleSeal();
  }

  void grew(int bytes) {
    openBytes += bytes;
    host.budgets().unconfirmed().take(bytes);
    scheduleSeal();
  }

  void hold(Shard shard, Runnable output) {
    gate.hold(shard, output);
  }

  /** While the store is failing, only the oldest commit tries it. */
  void holdRead(Shard shard, Runnable output) {
    if (draining) {
      shard.afterCommit(output);
    } else {
      reads.hold(shard, output);
    }
  }

  /**
   * Runs a turn once the store has passed a fence check, which goes ahead even of a commit that has
   * been sent again. Does nothing while the store is turning commits away.
   */
  public void probe(Shard shard, Runnable ifInTouch) {
    if (flights.stream().noneMatch(it -> it.failed)
        || flights.stream().anyMatch(it -> it.resent && !it.failed)) {
      reads.hold(shard, ifInTouch);
    }
  }

  boolean awaitsCheck(long check) {
    return reads.awaits(check);
  }

  private void scheduleSeal() {
    boolean blocked = flights.size() >= MAX_IN_FLIGHT || draining;
    if (sealScheduled
        || touched.isEmpty()
        || (blocked && openBytes < host.thresholds().commitBytes())) {
      return;
    }
    sealScheduled = true;
    long waitNanos = cadence.waitNanos(lastSealNanos, !flights.isEmpty(), typicalNanos);
    sealAtNanos = host.loop().nanos() + waitNanos;
    host.loop().schedule(waitNanos, this::seal);
  }

  private boolean sealDue() {
    return sealScheduled && cadence.isThisBeat(sealAtNanos);
  }

  private boolean idle() {
    return flights.isEmpty() && touched.isEmpty() && reads.idle();
  }

  private void seal() {
    reads.sealing(gate, flights.size());
    for (int i = 0; i < touched.size(); i++) {
      touched.get(i).finishBatch();
    }
    List<Shard> shards = touched;
    OutputGate outputs = gate;
    touched = new ArrayList<>();
    gate = new OutputGate();
    giveBack(openBytes, shards);
    openBytes = 0;
    sealed++;
    lastSealNanos = host.loop().nanos();
    sealScheduled = false;
    cadence.sealed(lastSealNanos, shards.size());

    // What is too much for one message leaves as several; the outputs wait for the last.
    int first = 0;
    boolean writes = false;
    packed.truncate(0);
    for (int i = 0; i < shards.size(); i++) {
      writes |= shards.get(i).sealBatch(packed);
      boolean last = i == shards.size() - 1;
      if (last || packed.size() > host.thresholds().flightBytes()) {
        Flight flight =
            new Flight(
                new Commit(packed.toBytes(), cadence.unhurried()),
                writes,
                shards.subList(first, i + 1),
                last ? outputs : new OutputGate());
        flights.add(flight);
        host.budgets().unconfirmed().take(packed.size());
        first = i + 1;
        writes = false;
        packed = packed.size() > KEPT_BUFFER_BYTES ? new Output() : packed.truncate(0);
      }
    }
    flights.getLast().verdictBytes = openVerdictBytes;
    openVerdictBytes = 0;
    sendWithinWindow();
  }

  /**
   * What has been sent is held several times over, here and by the store's leader, which all hosts
   * share. So only a window's worth is, and the rest of a backlog waits here.
   */
  private void sendWithinWindow() {
    long sentBytes = 0;
    for (Flight flight : flights) {
      if (!flight.sent) {
        if (sentBytes > windowBytes) {
          return;
        }
        send(flight);
      }
      sentBytes += flight.commit.bytes().length;
    }
  }

  private void send(Flight flight) {
    flight.failed = false;
    flight.sent = true;
    flight.sentFirst = flight == flights.peek();
    if (flight.writes) {
      host.stats().add(HostStats.Event.COMMIT);
      host.stats().add(HostStats.Event.COMMIT_BYTES, flight.commit.bytes().length);
      if (!flight.resent) {
        flight.ticket = host.marks().tellLeaving(group, flight.commit);
      }
      host.store()
          .commit(
              group,
              flight.commit,
              result -> answered(flight, host.standby().lease().admit(result)));
    } else {
      host.stats().add(HostStats.Event.FENCE_CHECK);
      host.store()
          .check(
              group,
              flight.commit,
              result -> answered(flight, host.standby().lease().admit(result)));
    }
  }

  private void answered(Flight flight, Result<int[]> result) {
    switch (result) {
      case Result.Ok<int[]> ok -> {
        flight.stale = ok.value();
        resendMs = FIRST_RESEND_MS;
        flight.witnesses =
            WitnessWait.begin(
                host, group, flight.shards, flight.written, ok.value(), flight.ticket);
        advance();
      }
      case Result.Failed<int[]> refusal when refusal.forGood() -> abandon(flight, refusal.reason());
      case Result.Failed<int[]> failure -> {
        if (failure.reason().equals(Store.TOO_EARLY) && flight.followsOnlyConfirmed()) {
          host.cluster()
              .storeTrust()
              .wentBack("a host saw store group " + group + " confirm a commit");
        }
        flight.failed = true;
        draining = true;
        if (!resendScheduled) {
          resendScheduled = true;
          host.loop().scheduleMs(resendMs, this::resend);
          resendMs = Math.min(2 * resendMs, LONGEST_RESEND_MS);
        }
      }
    }
  }

  private void advance() {
    while (!flights.isEmpty() && flights.element().settled()) {
      confirm(flights.remove());
    }
    draining &= !flights.isEmpty();
    sendWithinWindow();
    scheduleSeal();
  }

  /** Gives up the epochs of a commit that can never succeed, so that the lane's others go on. */
  private void abandon(Flight flight, String reason) {
    RuntimeException cause = new IllegalStateException("the store refuses a commit: " + reason);
    flight.shards.stream().filter(shard -> !shard.closed()).forEach(shard -> shard.fail(cause));
    answered(flight, new Result.Ok<>(flight.shards.stream().mapToInt(Shard::number).toArray()));
  }

  /**
   * Until one gets through, only the oldest is tried: the others could not be applied before it.
   */
  private void resend() {
    boolean recovered = resendMs <= 2 * FIRST_RESEND_MS;
    resendScheduled = false;
    boolean sentOne = false;
    for (Flight flight : flights) {
      if (flight.failed && (recovered || !sentOne)) {
        host.stats().add(HostStats.Event.COMMIT_RESENT);
        flight.resent = true;
        send(flight);
        sentOne = true;
      } else if (flight.failed) {
        resendScheduled = true;
      }
    }
    if (resendScheduled) {
      host.loop().scheduleMs(resendMs / 2, this::resend);
    }
    scheduleSeal();
  }

  private void confirm(Flight flight) {
    confirmed = flights.isEmpty() ? sealed : flights.element().number;
    giveBack(flight.commit.bytes().length, flight.shards);
    if (flight.verdictBytes > 0) {
      verdicts.confirmed(flight.verdictBytes, host.loop().millis());
    }
    long tookNanos = host.loop().nanos() - flight.sealedNanos;
    if (flight.writes) {
      lastTookNanos = tookNanos;
      host.stats().commits().record(tookNanos / 1000, 1);
    }
    if (flight.writes && !flight.resent) {
      host.stats().add(HostStats.Event.COMMIT_MICROS, tookNanos / 1000);
      cadence.committed(tookNanos, flight.gate.size());
      if (cadence.staysAwakeAfter(flight.sealedNanos)) {
        int carried = flight.gate.size();
        // After the calls that this turn has read.
        host.loop().schedule(0, () -> cadence.gathered(gate.size(), outputsInFlight(), carried));
      }
      // Quick to fall and slow to rise, so that one hiccup does not slow the commits after it.
      typicalNanos = Math.min(tookNanos, typicalNanos + typicalNanos / 4 + 100_000);
    }
    cadence.answered(flight.shards.size(), flight.gate.size(), idle());
    BitSet stale = new BitSet();
    for (int number : Objects.requireNonNull(flight.stale)) {
      stale.set(number);
    }
    for (int i = 0; i < flight.shards.size(); i++) {
      Shard shard = flight.shards.get(i);
      if (stale.get(shard.number())) {
        shard.fencedOut();
      } else {
        long sequence = flight.sequences[i];
        shard.run(() -> shard.confirmed(sequence, flight.sealedNanos));
      }
    }
    reads.confirmed(flight.gate);
    flight.gate.open();
  }

  private int outputsInFlight() {
    return flights.stream().mapToInt(it -> it.gate.size()).sum();
  }

  /** A miscount ends the epochs of the shards that were counted, and the lane goes on. */
  private void giveBack(long bytes, List<Shard> counted) {
    try {
      host.budgets().unconfirmed().take(-bytes);
    } catch (Check.Failed e) {
      counted.forEach(shard -> shard.fail(e));
    }
  }

  /** A commit or fence check on its way. */
  private final class Flight {
    final long number = sealed - 1;
    final long sealedNanos = lastSealNanos;
    final Commit commit;
    final boolean writes;
    final List<Shard> shards;
    final long[] sequences;

    /** Each shard's {@link Shard#writtenSequence}. */
    final long[] written;

    final OutputGate gate;
    int verdictBytes;
    boolean sent;
    boolean failed;
    boolean resent;
    boolean sentFirst;
    int @Nullable [] stale;
    long ticket = WitnessWait.NO_TICKET;
    WitnessWait witnesses = WitnessWait.NONE;

    Flight(Commit commit, boolean writes, List<Shard> shards, OutputGate gate) {
      this.commit = commit;
      this.writes = writes;
      this.shards = shards;
      this.gate = gate;
      this.sequences = new long[shards.size()];
      Arrays.setAll(sequences, i -> shards.get(i).sealedSequence());
      this.written = new long[shards.size()];
      Arrays.setAll(written, i -> shards.get(i).writtenSequence());
    }

    boolean settled() {
      return stale != null && witnesses.over();
    }

    /** Whether the store had confirmed every earlier batch of its shards when this was sent. */
    boolean followsOnlyConfirmed() {
      return sentFirst && shards.stream().noneMatch(Shard::closed);
    }
  }
}
