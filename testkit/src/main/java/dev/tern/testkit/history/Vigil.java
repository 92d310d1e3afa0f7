package dev.tern.testkit.history;

import dev.tern.api.View;
import java.util.List;

/** All that one watcher was pushed, in order, through whichever clients it used. */
public record Vigil(Subject subject, View view, List<Pushed> pushes) {
  /** One value, and the region and epoch in which it was evaluated. */
  public record Pushed(Heard heard, String region, long epoch) {}
}
