package dev.tern.core.shard;

import dev.tern.api.spi.Output;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds the answers of a lane that show only what is already durable. Each leaves once a fence
 * check that began after it was held has found its epoch current.
 *
 * <p>One check is in flight at a time, or one for each beat if the replicas are distant. They are
 * answered in order. If one fails, or finds any epoch stale, its answers move to the gate of the
 * open commit, which retries, and ends epochs in the order of their commits.
 *
 * <p>A commit checks its epochs too. So answers that are due on the same beat as a commit ride on
 * it, and save the messages of a check. If it is not confirmed in time, they get a check of their
 * own after all, so that a slow disk costs them no more than a long beat.
 */
final class ReadGate {
  /** Answers that wait for the commit which has the given gate. */
  private record Riders(long number, OutputGate commit, List<Shard> shards, OutputGate held) {}

  /** A fence check on its way. */
  private static final class Pending {
    final long number;
    final long sentNanos;
    final OutputGate held;
    final int shards;
    @Nullable Result<int[]> result;
    WitnessWait witnesses = WitnessWait.NONE;

    Pending(long number, long sentNanos, OutputGate held, int shards) {
      this.number = number;
      this.sentNanos = sentNanos;
      this.held = held;
      this.shards = shards;
    }
  }

  private final HostContext host;
  private final int group;
  private final CommitPacer cadence;
  private final BooleanSupplier laneIdle;
  private final BooleanSupplier sealDue;
  private final Output packed = new Output();
  private final Output noWrites = new Output();

  /** The shards of the next check, and what waits for it. */
  private List<Shard> shards = new ArrayList<>();

  private OutputGate gate = new OutputGate();
  private final ArrayDeque<Pending> inFlight = new ArrayDeque<>(1);
  private final ArrayDeque<Riders> riders = new ArrayDeque<>(2);

  private long sent;
  private long lastSentNanos;
  private Loop.@Nullable Timer timer;

  ReadGate(
      HostContext host,
      int group,
      CommitPacer cadence,
      BooleanSupplier laneIdle,
      BooleanSupplier sealDue) {
    this.sealDue = sealDue;
    this.host = host;
    this.group = group;
    this.cadence = cadence;
    this.laneIdle = laneIdle;
    this.lastSentNanos = cadence.longAgoNanos();
  }

  void hold(Shard shard, Runnable output) {
    if (shard.joinCheck(sent)) {
      shards.add(shard);
    }
    gate.hold(shard, output);
    schedule();
  }

  /** Whether the check that {@link Shard#joinCheck} was told of is still to be answered. */
  boolean awaits(long check) {
    return check
        >= (inFlight.peek() instanceof Pending oldest
            ? oldest.number
            : riders.peek() instanceof Riders first ? first.number() : sent);
  }

  boolean idle() {
    return inFlight.isEmpty() && riders.isEmpty() && shards.isEmpty();
  }

  /** For how long the oldest check has gone unanswered, or 0. */
  long unansweredNanos() {
    return inFlight.peek() instanceof Pending oldest ? host.loop().nanos() - oldest.sentNanos : 0;
  }

  /**
   * Call this just before a commit is sealed, while shards may still join it.
   *
   * @param commitsAhead how many are still unconfirmed
   */
  void sealing(OutputGate commit, int commitsAhead) {
    if (!due()) {
      if (idle() && cadence.gathers()) {
        lastSentNanos = host.loop().nanos(); // So that the next reads wait for the next beat.
      }
      return;
    }
    cancelTimer();
    if (commitsAhead >= cadence.mostRides() || !inFlight.isEmpty()) {
      send();
      return;
    }
    shards.forEach(Shard::touch);
    riders.add(new Riders(sent, commit, shards, gate));
    startNext();
    schedule();
  }

  /** Call this once a commit is confirmed, and the shards that it found stale are closed. */
  void confirmed(OutputGate commit) {
    if (riders.peek() instanceof Riders arrived && arrived.commit() == commit) {
      riders.remove();
      if (!due()) {
        cancelTimer();
      }
      arrived.held().open();
    }
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  /** Says that a {@link WitnessWait} may be over. */
  void witnessed() {
    while (inFlight.peek() instanceof Pending oldest
        && oldest.result != null
        && oldest.witnesses.over()) {
      answered(inFlight.remove(), oldest.result);
    }
  }

  private boolean due() {
    return inFlight.size() < cadence.mostChecks() && (!riders.isEmpty() || !shards.isEmpty());
  }

  private void schedule() {
    if (timer == null && due()) {
      timer =
          host.loop()
              .schedule(cadence.waitNanos(lastSentNanos, !inFlight.isEmpty(), 0), this::beat);
    }
  }

  private void beat() {
    timer = null;
    if (due() && !sealDue.getAsBoolean()) {
      send();
    }
  }

  private void startNext() {
    shards = new ArrayList<>();
    gate = new OutputGate();
    sent++;
    lastSentNanos = host.loop().nanos();
  }

  private void send() {
    while (riders.pollLast() instanceof Riders overdue) {
      overdue.shards().stream().filter(shard -> shard.joinCheck(sent)).forEach(shards::add);
      gate = overdue.held().followedBy(gate);
    }
    packed.truncate(0);
    for (Shard shard : shards) {
      if (!shard.closed()) {
        Commit.addBatch(packed, shard.number(), shard.epoch(), shard.token(), 0, noWrites);
      }
    }
    List<Shard> checked = shards;
    Pending check = new Pending(sent, host.loop().nanos(), gate, checked.size());
    inFlight.add(check);
    startNext();
    host.stats().add(HostStats.Event.READ_CHECK);
    host.store()
        .check(
            group,
            new Commit(packed.toBytes()),
            result -> checked(check, checked, host.standby().lease().admit(result)));
  }

  private void checked(Pending check, List<Shard> checked, Result<int[]> result) {
    check.result = result;
    if (result instanceof Result.Ok<int[]>(int[] stale)) {
      check.witnesses =
          WitnessWait.begin(
              host, group, checked, new long[checked.size()], stale, WitnessWait.NO_TICKET);
    }
    witnessed();
  }

  private void answered(Pending check, Result<int[]> result) {
    OutputGate held = check.held;
    cadence.checked(host.loop().nanos() - check.sentNanos);
    cadence.answered(check.shards, held.size(), laneIdle.getAsBoolean());
    if (result instanceof Result.Ok<int[]>(int[] stale) && stale.length == 0) {
      held.open();
    } else {
      host.stats().add(HostStats.Event.READ_CHECK_FAILED);
      held.moveToOpenCommit();
    }
    schedule();
  }
}
