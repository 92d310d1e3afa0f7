package dev.tern.bench.explain;

import dev.tern.bench.control.ControlWrites;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** What was gathered in a run only to explain it. */
public record Clues(List<Suspect> suspects, List<ControlWrites> controls) {
  /** Empty lists that any thread may add to. */
  public static Clues none() {
    return new Clues(new CopyOnWriteArrayList<>(), new CopyOnWriteArrayList<>());
  }

  public void add(Clues other) {
    suspects.addAll(other.suspects);
    controls.addAll(other.controls);
  }
}
