package dev.tern.core.standby;

import dev.tern.core.cluster.MembershipStatus;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.store.DiskRoom;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/**
 * Which regions a region would have as its standby and its spare: those that it has, while they
 * will do, and otherwise the nearest. For a standby, a region counts as further for each other copy
 * that it holds, so that standbys spread over the regions that are near. Where disks are filling,
 * the share of a region's room that its copies would take counts for more than any distance.
 *
 * @param own the region that chooses
 * @param sizes by region. Until all are known, copies are counted and not weighed.
 */
record HolderChoice(
    Topology topology,
    int own,
    Standby plan,
    List<MembershipStatus.Link> links,
    Map<Integer, Long> roundTripMs,
    DiskRoom standbyRoom,
    Map<Integer, RegionSize> sizes) {
  /** A standby that is replaced must be filled anew, so a short cut should not cost that. */
  private static final long KEPT_THROUGH_MS = 10_000;

  private static final long ANSWERING_MS = 1500;
  private static final long LEAST_GAIN_MS = 5;

  /**
   * A region bears up to so much more round trip, to spare another's disks a further copy. More
   * would make its tasks abroad late; see journal/standby-shipping.md.
   */
  private static final long SHARING_MS = 40;

  private static final long CROWDING_MS = 10_000;

  /** Copies that take up to this share of a region's room can still double. */
  private static final double ROOMY_SHARE = 0.5;

  /** No copy joins another beyond this share, and one that is there looks for more room. */
  private static final double CROWDED_SHARE = 0.75;

  /** Logs swing by gigabytes, and each move is another fill. */
  private static final double LEAST_SHARE_GAINED = 0.2;

  /** No healthy link is silent for so long. */
  private static final long SUSPECT_MS = 800;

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
    int other = bestBut(present);
    boolean onlyFull = present != 0 && standbyRoom == DiskRoom.SHORT && !mayTakeCopy(other);
    int best = stays || other == 0 || onlyFull ? present : other;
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

  /** Whether a holder's machines may still be asked, even if it is leaving. */
  boolean remains(int id) {
    return topology.region(id) instanceof Topology.Region it && it.runsAtHome();
  }

  /** Whether a holder is eligible, and has not been silent for long. */
  boolean willDo(int id) {
    return eligible(id) && heardWithin(id, KEPT_THROUGH_MS);
  }

  /** By a tenth, so that two which lie about as far do not take turns. */
  boolean anotherIsBetter() {
    int other = bestBut(plan.region());
    return roundTripMs.get(other) instanceof Long otherMs
        && roundTripMs.get(plan.region()) instanceof Long presentMs
        && otherMs + sharingMs(other) + Math.max(LEAST_GAIN_MS, otherMs / 10)
            < presentMs + sharingMs(plan.region());
  }

  /** Whether the standby's disks are filling, while another region has clearly more room for it. */
  boolean anotherIsRoomier() {
    int present = plan.region();
    boolean filling = plan.successor() != 0 && plan.successor() != present;
    int other = filling ? plan.successor() : bestBut(present);
    // One that is full cannot do without its spare, and is succeeded as one that is away is.
    if (standbyRoom == DiskRoom.SHORT || !mayTakeCopy(other)) {
      return false;
    }
    return knowsSizes()
        ? isCrowded() && shareAt(present) - shareAt(other) > (filling ? 0 : LEAST_SHARE_GAINED)
        : standbyRoom == DiskRoom.TIGHT && otherCopiesAt(present) > 0;
  }

  /** A copy that does not fit would only stop those that are there. */
  boolean mayTakeCopy(int id) {
    if (id == 0) {
      return false;
    }
    boolean holdsNone =
        othersPlans().noneMatch(it -> it.site() == id || it.region() == id || it.successor() == id);
    // Where one holder's disks are filling, others are likely to be.
    return knowsSizes()
        ? shareAt(id) <= (holdsNone ? 1 : CROWDED_SHARE)
        : holdsNone || standbyRoom == DiskRoom.AMPLE;
  }

  /**
   * Whether the standby's disks are filling, or would with all the copies that they are to hold.
   */
  boolean isCrowded() {
    return standbyRoom != DiskRoom.AMPLE
        || (knowsSizes() && plan.region() != 0 && shareAt(plan.region()) > CROWDED_SHARE);
  }

  private boolean knowsSizes() {
    return topology.regions().stream()
        .allMatch(it -> it.standing().gone() || sizes.containsKey(it.id()));
  }

  /** The share of a region's room that this region's copy and the others' there would take. */
  private double shareAt(int holder) {
    long bytes =
        sizeOf(own).copyBytes()
            + othersAt(holder).mapToLong(it -> sizeOf(it.id()).copyBytes()).sum();
    return (double) bytes / Math.max(1, sizeOf(holder).roomBytes());
  }

  private RegionSize sizeOf(int region) {
    return sizes.getOrDefault(region, new RegionSize(0, 0));
  }

  /** Unlike one that is away, such a standby is not likely to go on by itself. */
  boolean standbyIsFull() {
    return standbyRoom == DiskRoom.SHORT && !heardWithin(plan.region(), KEPT_THROUGH_MS);
  }

  private long sharingMs(int holder) {
    if (!knowsSizes()) {
      return (isCrowded() ? CROWDING_MS : SHARING_MS) * otherCopiesAt(holder);
    }
    double share = Math.min(shareAt(holder), Integer.MAX_VALUE);
    return SHARING_MS * otherCopiesAt(holder)
        + (isCrowded() || share > ROOMY_SHARE ? (long) (CROWDING_MS * share) : 0);
  }

  private long otherCopiesAt(int holder) {
    return othersAt(holder).count();
  }

  private Stream<Topology.Region> othersAt(int holder) {
    return others()
        .filter(it -> it.standby().site() == holder || comingStandby(it.standby()) == holder);
  }

  private Stream<Standby> othersPlans() {
    return others().map(Topology.Region::standby);
  }

  private Stream<Topology.Region> others() {
    return topology.regions().stream().filter(it -> it.id() != own && !it.standing().gone());
  }

  private static int comingStandby(Standby of) {
    return of.successor() == 0 ? of.region() : of.successor();
  }

  boolean bothSilent() {
    return !isSound(plan.region()) && !isSound(plan.spare());
  }

  boolean isSound(int id) {
    return heardWithin(id, SUSPECT_MS);
  }

  boolean isHeard(int id) {
    return heardWithin(id, ANSWERING_MS);
  }

  /** Whether any region could succeed the standby, be it only later. */
  boolean hasAlternative() {
    return links.stream().anyMatch(it -> it.region() != plan.region() && eligible(it.region()));
  }

  /** The best that answers and is neither the standby nor the spare; or 0. */
  int third() {
    return first(plan.region(), plan.spare(), this::sharingMs);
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
    return first(other, other, _ -> 0);
  }

  /** The best for a standby that answers, leaving one out; or 0. */
  int bestBut(int other) {
    return first(other, other, this::sharingMs);
  }

  private int first(int one, int other, IntToLongFunction furtherMs) {
    return links.stream()
        .filter(it -> it.region() != one && it.region() != other && answers(it))
        .min(
            Comparator.comparingLong(
                it ->
                    roundTripMs.getOrDefault(it.region(), it.roundTripMs())
                        + furtherMs.applyAsLong(it.region())))
        .map(MembershipStatus.Link::region)
        .orElse(0);
  }
}
