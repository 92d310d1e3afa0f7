package dev.tern.core.cluster;

import dev.tern.core.directory.Directory;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;

/**
 * Asks the directory whether a region is as alone as its store says, though its configuration lists
 * another. The store may be from before that one joined, and then names no witness.
 */
final class LoneRegionCheck {
  private static final int RETRY_MS = 200;

  private final Loop loop;
  private final ClusterView view;
  private boolean unanswered;

  LoneRegionCheck(Loop loop, ClusterView view) {
    this.loop = loop;
    this.view = view;
  }

  boolean inDoubt() {
    return unanswered && isAlone();
  }

  void begin(Directory directory) {
    unanswered = true;
    if (view.region() == 0) {
      loop.scheduleMs(RETRY_MS, () -> begin(directory));
    } else if (isAlone()) {
      // A version that is already installed changes nothing, and is answered with the latest.
      directory.propose(view.topology(), result -> take(result, directory));
    } else {
      unanswered = false;
    }
  }

  private void take(Result<Topology> result, Directory directory) {
    if (result instanceof Result.Ok<Topology>(Topology latest)) {
      view.learn(latest);
      unanswered = false;
    } else {
      loop.scheduleMs(RETRY_MS, () -> begin(directory));
    }
  }

  private boolean isAlone() {
    return view.topology().regions().stream().filter(it -> !it.standing().gone()).count() < 2;
  }
}
