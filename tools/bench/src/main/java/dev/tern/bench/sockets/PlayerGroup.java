package dev.tern.bench.sockets;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * The players of one thread. Their calls fall due at random, whatever became of earlier ones, and
 * are timed from then. Use it only on its loop.
 */
final class PlayerGroup {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final int PING_EVERY_S = 45;
  private static final int PING_ROUNDS = PING_EVERY_S * 100;

  /** A call that finds so many players busy, one after another, is never made, and so is late. */
  private static final int PLAYERS_TRIED = 16;

  /** The share of the full rate that the warm-up begins with. */
  private static final double FIRST_SHARE = 0.05;

  private final EventLoop loop;
  private final SocketLoad load;
  private final RandomGenerator random = new SplittableRandom();
  private final List<PlayerSocket> players = new ArrayList<>();
  private final List<CallWindow> windows;
  private int connected;
  private int open;
  private int pingRound;
  private boolean started;
  private long startNanos;
  private long nextDueNanos;

  PlayerGroup(EventLoop loop, SocketLoad load) {
    this.loop = loop;
    this.load = load;
    int count = Math.ceilDiv(load.plan().seconds(), CallWindow.SECONDS);
    this.windows = Stream.generate(CallWindow::new).limit(count).toList();
    loop.scheduleAtFixedRate(this::pingSome, 10, 10, TimeUnit.MILLISECONDS);
  }

  void join(PlayerSocket player) {
    players.add(player);
    player.connect();
  }

  /** Warms up at a rising rate, and measures from {@code measuredFromNanos}. */
  void play(long measuredFromNanos) {
    started = true;
    startNanos = measuredFromNanos;
    nextDueNanos = System.nanoTime();
    makeDueCalls();
  }

  void reconnectAll() {
    players.forEach(PlayerSocket::reconnect);
  }

  /** Has some players, from an index on, read their accounts. Returns whether more are left. */
  boolean readBack(int from, int count) {
    int to = Math.min(players.size(), from + count);
    for (int i = from; i < to; i++) {
      open++;
      players.get(i).call(startNanos - 1, true);
    }
    return to < players.size();
  }

  private void makeDueCalls() {
    SocketPlan plan = load.plan();
    double fullRate = (double) plan.callsPerSecond() * players.size() / plan.players();
    long endNanos = startNanos + plan.seconds() * SECOND_NANOS;
    for (long now = System.nanoTime(); nextDueNanos - now <= 0; ) {
      if (nextDueNanos - endNanos >= 0) {
        return;
      }
      makeCall(nextDueNanos);
      // The full rate is reached halfway through the warm-up.
      double earlyS = (double) (startNanos - nextDueNanos) / SECOND_NANOS;
      double share = Math.clamp(2 - 2 * earlyS / Math.max(1, plan.warmUpS()), FIRST_SHARE, 1);
      nextDueNanos += (long) (random.nextExponential() * SECOND_NANOS / (fullRate * share));
    }
    loop.schedule(this::makeDueCalls, nextDueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  private void makeCall(long dueNanos) {
    if (dueNanos - startNanos >= 0) {
      windowOf(dueNanos).fellDue();
    }
    for (int tried = 0; tried < PLAYERS_TRIED; tried++) {
      PlayerSocket player = players.get(random.nextInt(players.size()));
      if (!player.calling()) {
        open++;
        player.call(dueNanos, false);
        return;
      }
    }
  }

  private void pingSome() {
    for (int i = pingRound; i < players.size(); i += PING_ROUNDS) {
      players.get(i).ping();
    }
    pingRound = (pingRound + 1) % PING_ROUNDS;
  }

  void ended(long dueNanos, boolean retried) {
    open--;
    if (started && dueNanos - startNanos >= 0) {
      windowOf(dueNanos).ended((System.nanoTime() - dueNanos) / 1000, retried);
    }
  }

  private CallWindow windowOf(long dueNanos) {
    return windows.get((int) ((dueNanos - startNanos) / SECOND_NANOS / CallWindow.SECONDS));
  }

  void connected(int more) {
    connected += more;
  }

  void dropped() {
    load.dropped();
  }

  void couldNotConnect(Throwable cause) {
    load.noteTrouble(cause);
  }

  void wrong(String what) {
    load.wrong(what);
  }

  int connectedPlayers() {
    return connected;
  }

  int openCalls() {
    return open;
  }

  List<CallWindow> windows() {
    return windows;
  }

  EventLoop loop() {
    return loop;
  }

  RandomGenerator random() {
    return random;
  }
}
