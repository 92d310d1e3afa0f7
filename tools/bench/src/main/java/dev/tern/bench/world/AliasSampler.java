package dev.tern.bench.world;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Draws an index in proportion to its weight, in constant time (Vose's alias method). */
final class AliasSampler {
  private final float[] keep;
  private final int[] alias;

  AliasSampler(double[] weights) {
    keep = new float[weights.length];
    alias = new int[weights.length];
    double mean = Arrays.stream(weights).average().orElse(1);
    double[] left = Arrays.stream(weights).map(it -> it / mean).toArray();
    IntArrayList light = new IntArrayList();
    IntArrayList heavy = new IntArrayList();
    for (int i = 0; i < left.length; i++) {
      alias[i] = i;
      (left[i] < 1 ? light : heavy).add(i);
    }
    while (!light.isEmpty() && !heavy.isEmpty()) {
      int small = light.popInt();
      int large = heavy.popInt();
      keep[small] = (float) left[small];
      alias[small] = large;
      left[large] -= 1 - left[small];
      (left[large] < 1 ? light : heavy).add(large);
    }
  }

  int draw(RandomGenerator random) {
    int index = random.nextInt(keep.length);
    return random.nextFloat() < keep[index] ? index : alias[index];
  }
}
