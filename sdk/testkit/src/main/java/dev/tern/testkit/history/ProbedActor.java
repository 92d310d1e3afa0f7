package dev.tern.testkit.history;

import dev.tern.api.Instances;

/** One probe actor. */
public record ProbedActor(Instances instances, String key) {
  public boolean multi() {
    return instances == Instances.MULTI;
  }

  @Override
  public String toString() {
    return instances + "/" + key;
  }
}
