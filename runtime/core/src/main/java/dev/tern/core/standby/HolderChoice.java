package dev.tern.core.standby;

import dev.tern.core.cluster.MembershipStatus;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * Which regions a region would have as its standby and its spare: those that it has, while they
 * will do, and otherwise the nearest.
 */
record HolderChoice(
    Topology topology,
    Standby plan,
    List<MembershipStatus.Link> links,
    Map<Integer, Long> roundTripMs) {
  /** A standby that is replaced must be filled anew, so a short cut should not cost that. */
  private static final long KEPT_THROUGH_MS = 10_000;

  private static final long ANSWERING_MS = 1500;

  /** Whether a region may go on as a holder, however long it has been silent. */
  boolean eligible(int id) {
    return id != plan.site() && topology.region(id) instanceof Topology.Region it && it.canHold();
  }

  /**
   * A region that is leaving will do while no other answers, since its leave may wait for marked
   * updates.
   *
   * @param shunned a standby that is to be replaced if another answers, or 0
   */
  int standby(int shunned) {
    int present = eligible(plan.region()) ? plan.region() : 0;
    boolean stays = present != shunned && heardWithin(present, KEPT_THROUGH_MS);
    int best = stays || nearestBut(present) == 0 ? present : nearestBut(present);
    return best == 0 ? leaver() : best;
  }

  private int leaver() {
    return links.stream()
        .map(MembershipStatus.Link::region)
        .filter(it -> it != plan.site() && !topology.standby(it).retires(0))
        .filter(it -> topology.is(it, Topology.Standing.LEAVING))
        .findAny()
        .orElse(0);
  }

  int spareBeside(int standby) {
    int present = eligible(plan.spare()) && plan.spare() != standby ? plan.spare() : 0;
    return heardWithin(present, ANSWERING_MS) || nearestBut(standby) == 0
        ? present
        : nearestBut(standby);
  }

  private boolean heardWithin(int id, long ms) {
    return links.stream().anyMatch(it -> it.region() == id && it.silenceMs() < ms);
  }

  boolean allAnswer() {
    return links.stream().filter(it -> eligible(it.region())).allMatch(this::answers);
  }

  private boolean answers(MembershipStatus.Link link) {
    return eligible(link.region()) && link.answeredWithin(ANSWERING_MS);
  }

  /** The nearest that answers, leaving one out; or 0. */
  int nearestBut(int other) {
    return links.stream()
        .filter(it -> it.region() != other && answers(it))
        .min(
            Comparator.comparingLong(it -> roundTripMs.getOrDefault(it.region(), it.roundTripMs())))
        .map(MembershipStatus.Link::region)
        .orElse(0);
  }
}
