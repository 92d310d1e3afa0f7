package dev.tern.simulator.rollback;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;

/** A few single-instance logs, which every region appends to and now and then pulls over. */
final class MovingActors {
  private static final int ACTORS = 4;

  /** A confirmed append, with the whole log as it then was. */
  private record Append(int actor, String region, long sentMs, long answeredMs, List<Long> log) {}

  private final SimCluster cluster;
  private final World world;
  private final List<Append> confirmed = new ArrayList<>();
  private long tags;
  private long safeUntilMs;
  private long wentBackAtMs;

  MovingActors(SimCluster cluster) {
    this.cluster = cluster;
    this.world = cluster.world();
  }

  void start() {
    world.after(world.random().nextLong(150 * World.MS), this::start);
    SimRegion region = cluster.regions().get(world.random().nextInt(cluster.regions().size()));
    int actor = world.random().nextInt(ACTORS);
    long sentMs = world.millis();
    Request append = SingleProbeRef.Requests.append("log-" + actor, tags++, 0);
    region
        .clients()
        .getFirst()
        .caller()
        .call(
            world.chance(0.15) ? append.withMoveHere() : append,
            answer -> {
              if (answer instanceof Answer.Confirmed it && it.result() != null) {
                List<Long> log = SingleProbeType.LOOK.decode(it.result()).log();
                confirmed.add(new Append(actor, region.name(), sentMs, world.millis(), log));
              }
            });
  }

  /** Says that a store goes back now, and that so much of the past may be lost unnoticed. */
  void excuseLast(long ms) {
    wentBackAtMs = world.millis();
    safeUntilMs = wentBackAtMs - ms;
  }

  /** Says that the store is swapped again, which excuses what it has confirmed in between. */
  void excuseSince() {
    wentBackAtMs = world.millis();
  }

  /** All that was confirmed in time to be marked, and all that was sent since, is in one order. */
  void check() {
    for (int actor = 0; actor < ACTORS; actor++) {
      int wanted = actor;
      List<Append> kept =
          confirmed.stream()
              .filter(it -> it.actor() == wanted)
              .filter(it -> it.answeredMs() <= safeUntilMs || it.sentMs() > wentBackAtMs)
              .sorted(Comparator.comparingInt(it -> it.log().size()))
              .toList();
      for (int i = 1; i < kept.size(); i++) {
        List<Long> shorter = kept.get(i - 1).log();
        if (!kept.get(i).log().subList(0, shorter.size()).equals(shorter)) {
          throw new Violation(
              "OneHistory", kept.get(i - 1) + " is not continued by " + kept.get(i));
        }
      }
    }
  }

  BooleanSupplier confirmedOneMore() {
    int from = confirmed.size();
    return () -> confirmed.size() > from;
  }

  /** Whether, from now on, every region has had an append to every actor confirmed. */
  BooleanSupplier confirmedEverywhere() {
    int from = confirmed.size();
    return () ->
        confirmed.subList(from, confirmed.size()).stream()
                .map(it -> it.region() + it.actor())
                .distinct()
                .count()
            == (long) ACTORS * cluster.regions().size();
  }
}
