package dev.tern.testkit.copies;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Update;
import java.util.Random;

/** A state of 128 KiB, of which each update overwrites a part. */
@Actor(Instances.MULTI)
public class Scoreboard {
  static final int BYTES = 128 << 10;

  private byte[] scores = new byte[BYTES];

  @Update
  public void post(long seed) {
    Random random = new Random(seed);
    byte[] score = new byte[2048];
    random.nextBytes(score);
    System.arraycopy(score, 0, scores, random.nextInt(BYTES - score.length), score.length);
  }
}
