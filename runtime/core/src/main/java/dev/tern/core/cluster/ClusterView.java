package dev.tern.core.cluster;

import dev.tern.core.directory.Topology;
import java.util.function.Consumer;

/**
 * The latest topology and own-region assignment heard of. Both were durable before anyone was told
 * of them, so they may be taken from anyone, and they only move forward.
 */
final class ClusterView {
  private final Consumer<ViewVersion> changed;
  private Topology topology = Topology.EMPTY;
  private Assignment assignment = Assignment.NONE;
  private long numberKnownAbroad;
  private boolean founder;

  /** The listener is told of each change, with what was known before it. */
  ClusterView(Consumer<ViewVersion> changed) {
    this.changed = changed;
  }

  Topology topology() {
    return topology;
  }

  Assignment assignment() {
    return assignment;
  }

  int region() {
    return assignment.region();
  }

  /**
   * The highest number that anyone is known to have for the region's assignment. It is ahead of the
   * store's if that has been put back, and nobody would heed a lower one.
   */
  long highestNumber() {
    return Math.max(assignment.number(), numberKnownAbroad);
  }

  void knownAbroad(ViewVersion theirs) {
    if (theirs.region() == region()) {
      numberKnownAbroad = Math.max(numberKnownAbroad, theirs.assignment());
    }
  }

  /** Says that this host has found the store blank, and has made the region's token. */
  void found() {
    founder = region() == 0;
  }

  boolean founder() {
    return founder;
  }

  ViewVersion known() {
    return new ViewVersion(region(), assignment.number(), topology.version());
  }

  /** Whether someone who knows this has a later assignment, in which anyone may be replaced. */
  boolean isBehind(ViewVersion theirs) {
    return theirs.region() != region()
        ? theirs.region() > region()
        : theirs.assignment() > assignment.number();
  }

  ViewUpdate newsFor(ViewVersion known) {
    return new ViewUpdate(
        topology.version() > known.topology() ? topology : null,
        assignment.isAfter(known.region(), known.assignment()) ? assignment : null);
  }

  /** Takes an assignment whatever its number. Only for routes, which may be wrong without harm. */
  void replace(Assignment heard) {
    if (heard.region() == region()) {
      ViewVersion before = known();
      assignment = heard;
      changed.accept(before);
    }
  }

  void learn(Topology heard) {
    learn(new ViewUpdate(heard, null));
  }

  void learn(ViewUpdate news) {
    ViewVersion before = known();
    if (news.topology() != null && news.topology().version() > topology.version()) {
      topology = news.topology();
    }
    // An assignment that outran its topology is dropped; it comes again with the next heartbeat.
    // Before a restore, the region's id is that of a former one, whose host would never serve.
    Assignment heard = news.assignment();
    if (heard != null
        && heard.isAfter(region(), assignment.number())
        && topology.region(heard.region()) instanceof Topology.Region own
        && !own.former()) {
      assignment = heard;
    }
    if (!before.equals(known())) {
      changed.accept(before);
    }
  }
}
