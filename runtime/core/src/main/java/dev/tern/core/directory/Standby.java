package dev.tern.core.directory;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.Check;
import dev.tern.core.store.LogVector;

/**
 * Where a region's logs are shipped, and on whose machines the region runs. Each of those regions
 * keeps a guest store for it, which is told from an earlier one by the revision since which it is
 * kept.
 *
 * @param term rises whenever the holders are given up, or are excused from what they lack. Nothing
 *     need wait for an earlier term, since no promotion can rest on one.
 * @param revision the same number as a term begins, and then rises whenever holders are added or
 *     succeeded, which excuses nothing
 * @param groups that the region's store was founded with, or 0 before it has had a standby
 * @param region the standby, which keeps a whole copy, or 0
 * @param spare the region that keeps what the standby is late to take, or 0
 * @param hasSpare whether the spare's guest store has been seen to run. Until then it is sent no
 *     entry, and no promotion needs it.
 * @param successor the region that is to be the standby once it holds all that the two do, or 0. If
 *     it is the standby, only the spare is to go.
 * @param siteTerm how often the region has been promoted
 * @param site the region on whose machines it has run since, or 0 if it is at home
 * @param grownTo how many groups the store may put shards in, or 0 if only those that it was
 *     founded with. It is kept with standbys off too, so that no term begins without one of them.
 */
public record Standby(
    Phase phase,
    long term,
    long revision,
    int groups,
    int region,
    long regionSince,
    int spare,
    long spareSince,
    boolean hasSpare,
    int successor,
    int siteTerm,
    int site,
    long siteSince,
    Lease lease,
    int grownTo) {
  public static final Standby NEVER =
      new Standby(Phase.OFF, 0, 0, 0, 0, 0, 0, 0, false, 0, 0, 0, 0, Lease.NONE, 0);

  /** Added to a stored phase. Disk format 6 lacks it, and three of the components. */
  private static final int REVISED = 64;

  /** Added to a stored phase if {@link #grownTo} follows. */
  private static final int GROWN = 32;

  /** Within a term it only moves forward. Ordinals are stored. */
  public enum Phase {
    OFF,
    /** A standby is wanted, and is yet to be chosen or to catch up. */
    FILLING,
    /** The standby and the spare hold all that has left the region. */
    READY,
    /** The site is given up for good, and the standby is taking over. */
    PROMOTING
  }

  /**
   * For how long the region goes on confirming once it reaches neither standby nor spare.
   *
   * @param seconds 0 for ever
   * @param boundSeconds the longest that any shard may still go by, which makes it a fence; or 0 if
   *     some may have no lease. It is longer while a shorter lease is being made known.
   */
  public record Lease(int seconds, int boundSeconds) {
    public static final Lease NONE = new Lease(0, 0);

    /** Disk format 6 had only the first two. */
    private enum Binding {
      NONE,
      SAME,
      LONGER
    }

    public boolean bound() {
      return boundSeconds != 0;
    }

    /** Another length, of which no shard need have heard yet. */
    public Lease changedTo(int next) {
      return new Lease(next, next != 0 && bound() ? Math.max(next, boundSeconds) : 0);
    }

    private static Lease read(Input in) {
      int seconds = in.readVarInt();
      return new Lease(
          seconds,
          switch (in.readEnum(Binding.values())) {
            case NONE -> 0;
            case SAME -> seconds;
            case LONGER -> in.readVarInt();
          });
    }

    private void write(Output out) {
      out.writeVarLong(seconds);
      if (boundSeconds > seconds) {
        out.writeByte(Binding.LONGER.ordinal()).writeVarLong(boundSeconds);
      } else {
        out.writeByte((bound() ? Binding.SAME : Binding.NONE).ordinal());
      }
    }
  }

  /** The next term, with these holders. A standby that becomes the spare drops its copy. */
  public Standby renewed(int nextRegion, int nextSpare, int storeGroups) {
    long next = revision + 1;
    return new Standby(
        Phase.FILLING,
        next,
        next,
        storeGroups,
        nextRegion,
        nextRegion == 0 || since(nextRegion) != 0 ? since(nextRegion) : next,
        nextSpare,
        nextSpare == 0 || nextSpare == spare ? since(nextSpare) : next,
        hasSpare && nextSpare == spare,
        0,
        siteTerm,
        site,
        siteSince,
        lease,
        grownTo);
  }

  /** The next revision, with another successor or none. One region keeps only one guest store. */
  public Standby withSuccessor(int next) {
    Check.that(next == 0 || next != spare, "the spare cannot be the successor");
    return revised(region, spare, spareSince, hasSpare, next);
  }

  /** The next revision, in which the successor is the standby, beside a new spare or none. */
  public Standby succeeded(int nextSpare) {
    return revised(successor, nextSpare, nextSpare == 0 ? 0 : revision + 1, false, 0);
  }

  /** The next revision of a plan that has no spare and no successor. */
  public Standby withSpare(int next) {
    Check.that(spare == 0 && successor == 0, "a spare is replaced only by a succession");
    return revised(region, next, revision + 1, false, 0);
  }

  /** The next revision of a plan that has no successor, in which its spare counts. */
  public Standby withSpareRunning() {
    return revised(region, spare, spareSince, true, 0);
  }

  /** The next revision of a plan that has no successor, in which the store has more groups. */
  public Standby withGroups(int count) {
    Check.that(successor == 0 && count > grownTo, "groups are only added, and in no succession");
    return new Standby(
        phase,
        term,
        revision + 1,
        groups,
        region,
        regionSince,
        spare,
        spareSince,
        hasSpare,
        0,
        siteTerm,
        site,
        siteSince,
        lease,
        count);
  }

  /** How many groups a promotion needs, or 0 if that is not known yet. */
  public int allGroups() {
    return Math.max(groups, grownTo);
  }

  private Standby revised(
      int nextRegion, int nextSpare, long nextSpareSince, boolean spareRuns, int nextSuccessor) {
    return new Standby(
        phase,
        term,
        revision + 1,
        groups,
        nextRegion,
        since(nextRegion),
        nextSpare,
        nextSpareSince,
        spareRuns,
        nextSuccessor,
        siteTerm,
        site,
        siteSince,
        lease,
        grownTo);
  }

  /** The vector that needs no entry, and only this revision. */
  public LogVector start() {
    return LogVector.startOf(term, revision);
  }

  /** The next term, in which the region is to choose its holders. */
  public Standby wanted() {
    return renewed(0, 0, groups);
  }

  public Standby off() {
    return wanted().with(Phase.OFF, Lease.NONE);
  }

  /** Whether that was a choice, unlike {@link #NEVER}. */
  public boolean turnedOff() {
    return phase == Phase.OFF && term > 0;
  }

  public Standby in(Phase next) {
    return with(next, lease);
  }

  public Standby with(Lease next) {
    return with(phase, next);
  }

  private Standby with(Phase nextPhase, Lease nextLease) {
    return new Standby(
        nextPhase,
        term,
        revision,
        groups,
        region,
        regionSince,
        spare,
        spareSince,
        hasSpare,
        successor,
        siteTerm,
        site,
        siteSince,
        nextLease,
        grownTo);
  }

  /** The region runs where its standby was, and will choose another. */
  public Standby promoted() {
    return new Standby(
        Phase.FILLING,
        revision + 1,
        revision + 1,
        groups,
        0,
        0,
        0,
        0,
        false,
        0,
        siteTerm + 1,
        region,
        regionSince,
        lease,
        grownTo);
  }

  /** Since which revision a region has been the standby, the spare or the successor, or else 0. */
  public long since(int holder) {
    if (holder == region) {
      return regionSince;
    }
    if (holder == spare) {
      return spareSince;
    }
    return holder != 0 && holder == successor ? revision : 0;
  }

  /** Whether disks that have so many promotions behind them must serve no more. */
  public boolean retires(int disksSiteTerm) {
    return disksSiteTerm < siteTerm || (disksSiteTerm == siteTerm && phase == Phase.PROMOTING);
  }

  boolean follows(Standby other) {
    return revision != other.revision
        ? revision > other.revision
        : phase.compareTo(other.phase) > 0;
  }

  static Standby read(Input in) {
    int tag = in.readByte();
    int phase = tag & ~(REVISED | GROWN);
    if (phase < 0 || phase >= Phase.values().length) {
      throw new Malformed("unknown phase of a standby");
    }
    long term = in.readVarLong();
    long revision = tag == phase ? term : in.readVarLong();
    int groups = in.readVarInt();
    int region = in.readVarInt();
    long regionSince = in.readVarLong();
    int spare = in.readVarInt();
    return new Standby(
        Phase.values()[phase],
        term,
        revision,
        groups,
        region,
        regionSince,
        spare,
        in.readVarLong(),
        tag == phase ? spare != 0 : in.readBoolean(),
        tag == phase ? 0 : in.readVarInt(),
        in.readVarInt(),
        in.readVarInt(),
        in.readVarLong(),
        Lease.read(in),
        (tag & GROWN) == 0 ? 0 : in.readVarInt());
  }

  void write(Output out) {
    out.writeByte(phase.ordinal() + REVISED + (grownTo == 0 ? 0 : GROWN));
    out.writeVarLong(term).writeVarLong(revision);
    out.writeVarLong(groups).writeVarLong(region).writeVarLong(regionSince);
    out.writeVarLong(spare).writeVarLong(spareSince).writeBoolean(hasSpare).writeVarLong(successor);
    out.writeVarLong(siteTerm).writeVarLong(site).writeVarLong(siteSince);
    lease.write(out);
    if (grownTo != 0) {
      out.writeVarLong(grownTo);
    }
  }
}
