package dev.tern.testkit.backlog;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;
import java.util.Arrays;
import java.util.SplittableRandom;

/** A large state, of which each update changes a little. */
@Actor(Instances.MULTI)
public class Mural {
  static final int BYTES = 4_000_000;

  private byte[] wall = new byte[0];
  private long strokes;

  @Update
  public long paint(byte[] brush) {
    wall = wall.length == 0 ? new byte[BYTES] : wall;
    SplittableRandom random = new SplittableRandom(++strokes);
    byte[] stroke = new byte[brush.length];
    random.nextBytes(stroke);
    System.arraycopy(stroke, 0, wall, random.nextInt(BYTES - stroke.length), stroke.length);
    return strokes;
  }

  @Update
  public void repaint() {
    new SplittableRandom(++strokes).nextBytes(wall);
  }

  @Query
  public long digest() {
    return Arrays.hashCode(wall) + strokes;
  }

  @Query
  public long strokes() {
    return strokes;
  }
}
