package dev.tern.testkit.history;

import dev.tern.api.View;
import java.util.List;

/** All that one watcher was pushed, in order, through whichever clients it used. */
public record WatchHistory(ProbedActor subject, View view, List<Pushed> pushes) {
  /** One value, and the region and epoch in which it was evaluated. */
  public record Pushed(ObservedAnswer heard, String region, long epoch) {}
}
