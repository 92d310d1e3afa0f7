package dev.tern.bench.world;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Every session of the run: whose it is, where, and from when to when it calls. */
public final class Sessions {
  static final int FOREVER = Integer.MAX_VALUE;

  private static final int CENSUS_MS = 10;
  private static final int MOST_DRAWS = 1 << 20;

  private final IntArrayList players = new IntArrayList();
  private final IntArrayList regions = new IntArrayList();
  private final IntArrayList startsMs = new IntArrayList();
  private final IntArrayList endsMs = new IntArrayList();
  private final BitSet doubled = new BitSet();
  private final int[][] byRegion;
  private final AliasSampler[] lotteries;
  private final int[][] census;

  Sessions(int regionCount, int runMs) {
    byRegion = new int[regionCount][];
    lotteries = new AliasSampler[regionCount];
    census = new int[regionCount][runMs / CENSUS_MS + 1];
  }

  int add(int player, int region, int startMs, int endMs, boolean doubleLogin) {
    doubled.set(players.size(), doubleLogin);
    players.add(player);
    regions.add(region);
    startsMs.add(startMs);
    endsMs.add(endMs);
    return players.size() - 1;
  }

  void end(int session, int timeMs) {
    endsMs.set(session, timeMs);
  }

  /** Gives each session its weight and counts them over time. No session changes after this. */
  void seal(double activitySigma, SplittableRandom random) {
    for (int region = 0; region < census.length; region++) {
      int here = region;
      byRegion[region] = IntStream.range(0, size()).filter(it -> region(it) == here).toArray();
      double[] weights = new double[byRegion[region].length];
      int[] counts = census[region];
      for (int i = 0; i < weights.length; i++) {
        weights[i] = Math.exp(activitySigma * random.nextGaussian());
        // A session counts only for the slots that it fills, so a count above 0 means a caller.
        int from = Math.ceilDiv(startsMs.getInt(byRegion[region][i]), CENSUS_MS);
        int to = endsMs.getInt(byRegion[region][i]) / CENSUS_MS;
        if (from < Math.min(to, counts.length)) {
          counts[from]++;
          if (to < counts.length) {
            counts[to]--;
          }
        }
      }
      for (int slot = 1; slot < counts.length; slot++) {
        counts[slot] += counts[slot - 1];
      }
      lotteries[region] = new AliasSampler(weights);
    }
  }

  /** How many sessions are calling from the region. */
  public int count(int region, int timeMs) {
    return census[region][timeMs / CENSUS_MS];
  }

  /**
   * Draws a caller by weight. The draw is among all of the region's sessions and is repeated until
   * it finds one that is calling; few callers mean many draws, but as few calls.
   */
  public int draw(int region, int timeMs, RandomGenerator random) {
    for (int i = 0; i < MOST_DRAWS; i++) {
      int session = byRegion[region][lotteries[region].draw(random)];
      if (isCalling(session, timeMs)) {
        return session;
      }
    }
    return IntStream.of(byRegion[region])
        .filter(it -> isCalling(it, timeMs))
        .findFirst()
        .orElseThrow();
  }

  public int player(int session) {
    return players.getInt(session);
  }

  public boolean isDoubleLogin(int session) {
    return doubled.get(session);
  }

  public boolean hasDoubleLogins() {
    return !doubled.isEmpty();
  }

  public int size() {
    return players.size();
  }

  public int region(int session) {
    return regions.getInt(session);
  }

  /** How many sessions of its region come before it. */
  public int rankInRegion(int session) {
    return Arrays.binarySearch(byRegion[region(session)], session);
  }

  public boolean hasEnded(int session, int timeMs) {
    return endsMs.getInt(session) <= timeMs;
  }

  public boolean isCalling(int session, int timeMs) {
    return startsMs.getInt(session) <= timeMs && !hasEnded(session, timeMs);
  }
}
