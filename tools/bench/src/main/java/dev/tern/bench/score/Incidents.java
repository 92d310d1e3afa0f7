package dev.tern.bench.score;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * What happened to the servers during a run, which callers cannot see for themselves.
 *
 * @param mishaps what servers did by themselves: exiting, or running out of memory or disk
 * @param lateJoins joins that did not serve by their end
 * @param botched faults that could not be applied as written, which void the run
 */
public record Incidents(
    List<Downtime> downtimes, List<String> mishaps, List<String> lateJoins, List<String> botched) {
  /** Empty lists that any thread may add to. */
  public static Incidents none() {
    return new Incidents(
        new CopyOnWriteArrayList<>(),
        new CopyOnWriteArrayList<>(),
        new CopyOnWriteArrayList<>(),
        new CopyOnWriteArrayList<>());
  }
}
