package dev.tern.bench.explain;

import dev.tern.bench.control.ControlWrites;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** What was gathered in a run only to explain it. */
public record StallEvidence(List<LatencyCause> suspects, List<ControlWrites> controls) {
  /** Empty lists that any thread may add to. */
  public static StallEvidence none() {
    return new StallEvidence(new CopyOnWriteArrayList<>(), new CopyOnWriteArrayList<>());
  }

  public void add(StallEvidence other) {
    suspects.addAll(other.suspects);
    controls.addAll(other.controls);
  }
}
