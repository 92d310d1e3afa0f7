package dev.tern.bench.world;

import dev.tern.bench.workload.Kind;
import dev.tern.bench.workload.Scale;
import dev.tern.bench.workload.Timeline;
import dev.tern.bench.workload.Workload;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** The stored actors of one kind: numbered region by region, each region's live ones first. */
final class ActorPopulation {
  private final int[] firsts;
  private final int[] live;
  private final Shares homes;
  private final int reshuffleMs;
  private final Pool livePool;
  private final Pool storedPool;

  ActorPopulation(Workload workload, Scale scale, Kind kind, int first) {
    Workload.Stock stock = workload.kinds().of(kind);
    int[] uncapped = new int[workload.regions().size()];
    Arrays.fill(uncapped, Integer.MAX_VALUE);
    homes = new Shares(stock.homeShare());
    int[] stored = homes.split(Math.toIntExact(scale.count(stock.stored())), uncapped);
    live = homes.split((int) scale.count(stock.live()), stored);
    firsts = new int[stored.length + 1];
    firsts[0] = first;
    for (int region = 0; region < stored.length; region++) {
      firsts[region + 1] = Math.addExact(firsts[region], stored[region]);
    }
    reshuffleMs =
        stock.reshuffleS() == 0
            ? Integer.MAX_VALUE
            : Math.max(1, Timeline.millis(stock.reshuffleS()));
    livePool = new Pool(workload, kind, live);
    storedPool = new Pool(workload, kind, stored);
  }

  int first(int region) {
    return firsts[region];
  }

  int end() {
    return firsts[firsts.length - 1];
  }

  int live(int region) {
    return live[region];
  }

  /** Splits a number of the live actors over their homes. */
  int[] splitLive(int count) {
    return homes.split(count, live);
  }

  int home(int actor) {
    int region = 0;
    while (actor >= firsts[region + 1]) {
      region++;
    }
    return region;
  }

  boolean isLive(int actor) {
    int home = home(actor);
    return actor - firsts[home] < live[home];
  }

  int pick(boolean liveOnly, int region, double remoteShare, int timeMs, RandomGenerator random) {
    return (liveOnly ? livePool : storedPool)
        .pick(region, remoteShare, timeMs / reshuffleMs, random);
  }

  /** The first so many actors of each region. */
  private final class Pool {
    private final Popularity[] byHome;
    private int stocked;

    Pool(Workload workload, Kind kind, int[] counts) {
      byHome = new Popularity[counts.length];
      int shuffles = workload.durationMs() / reshuffleMs + 1;
      for (int region = 0; region < counts.length; region++) {
        if (counts[region] > 0) {
          stocked |= 1 << region;
          byHome[region] =
              new Popularity(
                  firsts[region],
                  counts[region],
                  workload.kinds().of(kind).zipf(),
                  shuffles,
                  new RandomStreams(workload.seed()).of("ranks of " + kind, region, 0));
        }
      }
    }

    int pick(int region, double remoteShare, int shuffle, RandomGenerator random) {
      int elsewhere = stocked & ~(1 << region);
      boolean remote =
          elsewhere == stocked || (elsewhere != 0 && random.nextDouble() < remoteShare);
      return byHome[remote ? homes.draw(elsewhere, random) : region].draw(shuffle, random);
    }
  }
}
