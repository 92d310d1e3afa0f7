package dev.tern.local;

import java.util.List;

/**
 * Where regions are when a spec does not say: five real places, and made-up distances to others.
 */
public final class Geography {
  private static final List<String> PLACES =
      List.of("virginia", "oregon", "frankfurt", "singapore", "sydney");
  private static final int[][] RTT_MS = {
    {0, 70, 95, 220, 200},
    {70, 0, 150, 170, 140},
    {95, 150, 0, 160, 250},
    {220, 170, 160, 0, 90},
    {200, 140, 250, 90, 0},
  };
  private static final int NEAREST_MS = 70;
  private static final int FARTHEST_MS = 250;

  private Geography() {}

  /** The usual name of a cluster's region, counting from 0. */
  public static String name(int index) {
    return index < PLACES.size() ? PLACES.get(index) : "region" + (index + 1);
  }

  /** A round trip of 70 to 250 ms, the same both ways and in every run. */
  static double rttMs(String a, String b) {
    if (PLACES.contains(a) && PLACES.contains(b)) {
      return RTT_MS[PLACES.indexOf(a)][PLACES.indexOf(b)];
    }
    return NEAREST_MS + Math.floorMod(a.hashCode() + b.hashCode(), FARTHEST_MS - NEAREST_MS + 1);
  }
}
