package dev.tern.testkit.backlog;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Update;
import dev.tern.core.port.Loop;
import java.util.ArrayList;
import java.util.List;

/** An actor whose updates are slow on a starved process, where each clock reading takes time. */
@Actor(Instances.MULTI)
public class Oracle {
  static final long READING_NANOS = 10_000;
  static final List<Loop> LOOPS = new ArrayList<>();

  private long answers;

  @Update
  public long ponder(int ms) {
    for (long i = 0; i < ms * 1_000_000L / READING_NANOS; i++) {
      LOOPS.forEach(Loop::nanos);
    }
    return ++answers;
  }
}
