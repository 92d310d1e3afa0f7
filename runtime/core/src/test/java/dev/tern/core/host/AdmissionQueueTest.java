package dev.tern.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.core.ActorId;
import dev.tern.core.BusyLoop;
import dev.tern.core.CallId;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.call.CallMessage;
import dev.tern.core.port.Peer;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.OpenAttempts;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** Each call takes a millisecond of virtual time, so the loop can serve 1,000 a second. */
final class AdmissionQueueTest {
  private static final long MS = 1_000_000;

  private final BusyLoop loop = new BusyLoop();
  private final HostStats stats = new HostStats();
  private final AdmissionQueue intake = new AdmissionQueue(loop, stats);
  private final OpenAttempts attempts =
      new OpenAttempts(loop, stats, 1700, new ByteBudget(Long.MAX_VALUE));
  private final List<Long> started = new ArrayList<>();
  private final Peer usual = _ -> true;
  private LongFunction<String> keyOf = _ -> "k";
  private LongFunction<Peer> callerOf = _ -> usual;
  private long offered;
  private long lastWaitMs;
  private long longestTurnMs;

  @Test
  void aLoopThatKeepsUpQueuesNothing() {
    offer(900, 10_000);

    assertThat(started).hasSize(9000);
    assertThat(stats.count(HostStats.Event.CALL_DEFERRED)).isZero();
  }

  @Test
  void aBurstWaitsInOrderAndTheNetworkIsStillRead() {
    burst(600);
    offer(500, 2000);

    assertThat(started).hasSize(1600).isSorted();
    assertThat(longestTurnMs).isLessThan(50);
  }

  @Test
  void aPauseIsNotTakenForOverload() {
    burst(300);
    loop.nanos += 1000 * MS;
    offer(500, 2000);

    assertThat(started).hasSize(1300);
  }

  @Test
  void underAFloodTheLoopServesAllItCanPromptlyAndThenRecovers() {
    offer(4000, 10_000);
    assertThat(started).hasSizeGreaterThan(9900).isSorted();
    assertThat(lastWaitMs).isLessThan(100);
    assertThat(stats.count(HostStats.Event.CALL_DEFERRED)).isLessThan(offered / 2);

    offer(500, 500);
    long shed = stats.count(HostStats.Event.CALL_SHED);
    assertThat(started.size() + shed).isEqualTo(offered);
    burst(600);
    offer(500, 2000);
    assertThat(stats.count(HostStats.Event.CALL_SHED)).isEqualTo(shed);
  }

  @Test
  void aFloodThatComesInWavesIsNotQueuedAnewWithEach() {
    offer(4000, 2000);
    for (int wave = 0; wave < 20; wave++) {
      offer(10, 100);
      offer(4000, 100);
      assertThat(lastWaitMs).isLessThan(60);
    }
  }

  @Test
  void longTurnsOfOtherWorkDoNotStarveCalls() {
    loop.otherWorkMs = 40;
    offer(500, 10_000);

    assertThat(stats.count(HostStats.Event.CALL_SHED)).isZero();
    assertThat(lastWaitMs).isLessThan(200);
  }

  @Test
  void aHotActorIsShedAndNotItsNeighboursOnTheSameConnection() {
    keyOf = ticket -> ticket % 10 == 0 ? "k" + ticket : "hot";
    offer(4000, 10_000);
    offer(10, 500);

    assertThat(started).filteredOn(it -> it < 40_000 && it % 10 == 0).hasSize(4000);
    assertThat(started).hasSizeGreaterThan(9900).isSorted();
  }

  @Test
  void aCallerThatFloodsManyActorsIsShedAndNoOther() {
    Peer flooder = _ -> true;
    keyOf = ticket -> "k" + ticket % 997;
    callerOf = ticket -> ticket % 10 == 0 ? usual : flooder;
    offer(4000, 10_000);
    offer(10, 500);

    assertThat(started).filteredOn(it -> it < 40_000 && it % 10 == 0).hasSize(4000);
  }

  @Test
  void lightCallsThatAreTooManyThemselvesDoNotLengthenTheQueue() {
    keyOf = ticket -> ticket % 2 == 0 ? "k" + ticket : "hot";
    offer(4000, 10_000);

    assertThat(started).hasSizeGreaterThan(9900);
    assertThat(lastWaitMs).isLessThan(200);
  }

  private void offer(long perS, long forMs) {
    long beganNanos = loop.nanos;
    for (long sent = 0; sent < perS * forMs / 1000; ) {
      long due = Math.min((loop.nanos - beganNanos) / MS, forMs) * perS / 1000;
      burst(due - sent);
      sent = due;
    }
  }

  /** One turn, which reads so many calls. */
  private void burst(long calls) {
    long beganNanos = loop.nanos;
    for (long i = 0; i < calls; i++) {
      read(offered++);
    }
    loop.endTurn();
    loop.nanos += loop.nanos == beganNanos ? MS : 0;
    longestTurnMs = Math.max(longestTurnMs, (loop.nanos - beganNanos) / MS);
  }

  private void read(long ticket) {
    ActorId actor = ActorId.of(1, keyOf.apply(ticket));
    Peer from = callerOf.apply(ticket);
    CallMessage.Call call =
        new CallMessage.Call(ticket, actor, 0, CallId.NONE, 0, View.LATEST, -1, false, new byte[0]);
    if (intake.turnsAway(call, from)) {
      return;
    }
    CallAttempt attempt = new CallAttempt(call, null, from, null);
    attempts.open(attempt, loop.millis());
    long readNanos = loop.nanos;
    Runnable start =
        () -> {
          started.add(ticket);
          lastWaitMs = (loop.nanos - readNanos) / MS;
          loop.nanos += MS;
        };
    if (intake.hasRoom()) {
      start.run();
    } else {
      intake.defer(attempt, start);
    }
  }
}
