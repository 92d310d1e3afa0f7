package dev.tern.simulator.standby;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.testkit.cluster.SteppedClocks;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.economy.CoinJarType;
import dev.tern.testkit.economy.NoticeBoardRef;
import dev.tern.testkit.world.World;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Clients that pass coins by letters, tasks and trades, and move the jars. Each transfer has a tag,
 * which its giver notes as a negative and its taker as a positive.
 */
final class CoinTransfers {
  private static final List<String> BOARDS = List.of("board0", "board1");

  /** A task whose caller has gone may pause for 30 s, more than once. */
  private static final long PATIENCE_MS = 150_000;

  private final StandbyCluster sites;
  private final World world;
  private final List<String> jars;
  private final double gapMs;
  private final Set<Integer> confirmed = new TreeSet<>();
  private final Set<Integer> pledged = new TreeSet<>();
  private int lastTag;
  private boolean running;

  CoinTransfers(StandbyCluster sites) {
    this.sites = sites;
    this.world = sites.world;
    this.jars =
        IntStream.range(0, 6 << world.random().nextInt(3)).mapToObj(it -> "jar" + it).toList();
    this.gapMs = 20L << world.random().nextInt(3);
    tick();
  }

  void run(boolean on) {
    running = on;
  }

  boolean isRunning() {
    return running;
  }

  /** The tags of the transfers that have been confirmed so far. */
  Set<Integer> confirmed() {
    return new TreeSet<>(confirmed);
  }

  /** Says that a region has been lost, with whatever it confirmed last. */
  void forgetConfirmed() {
    confirmed.clear();
  }

  private void tick() {
    if (running) {
      call();
    }
    world.after((long) (world.random().nextExponential() * gapMs * World.MS), this::tick);
  }

  private void call() {
    int tag = ++lastTag;
    String from = sites.any(jars);
    String to = sites.any(jars.stream().filter(it -> !it.equals(from)).toList());
    Request request =
        switch (world.random().nextInt(6)) {
          case 0 -> CoinJarRef.Requests.give(from, tag, to);
          case 1 -> CoinJarRef.Requests.pledge(from, tag, to, tag % 3 * 6);
          case 2 -> CoinJarRef.Requests.pay(sites.any(jars), tag, from, to);
          case 3 -> CoinJarRef.Requests.trade(from, tag, to);
          case 4 -> CoinJarRef.Requests.donate(from, tag, sites.any(BOARDS));
          default -> CoinJarRef.Requests.tags(from).withMoveHere();
        };
    String kind = request.method().name();
    if (kind.equals("pledge")) {
      pledged.add(tag);
    }
    StandbyCluster.clientOf(sites.any(sites.sites()))
        .caller()
        .call(
            request,
            answer -> {
              world.trace(
                  () -> "COINS " + kind + " " + tag + " of " + from + " is answered " + answer);
              if (answer instanceof Answer.Confirmed) {
                world.count("backups: " + kind + " confirmed");
                if (!kind.equals("tags")) {
                  confirmed.add(tag);
                }
              }
            });
  }

  /** Waits until a restored cluster has each transfer whole or not at all, and all of these. */
  void audit(StandbyCluster restored, Set<Integer> owed) {
    // A pledge's sleep may have been dated by a clock that was hours ahead.
    if (!awaitWhole(restored, owed, pledged).isEmpty()) {
      SteppedClocks.catchUp(restored.cluster);
    }
    awaitWhole(restored, owed, Set.of());
  }

  /** Returns the transfers that are not whole yet, once all of those are {@code excused}. */
  private List<Integer> awaitWhole(
      StandbyCluster restored, Set<Integer> owed, Set<Integer> excused) {
    long untilMs = world.millis() + PATIENCE_MS;
    for (long pauseMs = 2000; ; pauseMs *= 2) {
      world.runForMs(pauseMs);
      List<Integer> noted = notedIn(restored);
      Set<Integer> distinct = new TreeSet<>(noted);
      MixedWorkload.require(
          distinct.size() == noted.size(),
          "noted twice: "
              + distinct.stream().filter(it -> Collections.frequency(noted, it) > 1).toList());
      List<Integer> torn = distinct.stream().filter(it -> !distinct.contains(-it)).toList();
      List<Integer> lost = owed.stream().filter(it -> !distinct.contains(it)).toList();
      List<Integer> open = Stream.concat(torn.stream(), lost.stream()).map(Math::abs).toList();
      if (excused.containsAll(open)) {
        return open;
      }
      MixedWorkload.require(world.millis() < untilMs, "torn: " + torn + ", lost: " + lost);
    }
  }

  private List<Integer> notedIn(StandbyCluster in) {
    return Stream.concat(
            jars.stream().map(CoinJarRef.Requests::tags),
            BOARDS.stream().map(NoticeBoardRef.Requests::tags))
        .flatMap(
            it ->
                CoinJarType.TAGS.decode(MixedWorkload.read(in, it.withView(View.LATEST))).stream())
        .toList();
  }
}
