package dev.tern.core.directory;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/**
 * Where a region's logs are shipped, and on whose machines the region runs. Each of those regions
 * keeps a guest store for it, which is told from an earlier one by the term since which it is kept.
 *
 * @param term rises whenever the holders change, or are excused from what they lack. Nothing need
 *     wait for an earlier term, since no promotion can rest on one.
 * @param groups of the region's store, or 0 before it has had a standby
 * @param region the standby, which keeps a whole copy, or 0
 * @param spare the region that keeps what the standby is late to take, or 0
 * @param siteTerm how often the region has been promoted
 * @param site the region on whose machines it has run since, or 0 if it is at home
 */
public record Standby(
    Phase phase,
    long term,
    int groups,
    int region,
    long regionSince,
    int spare,
    long spareSince,
    int siteTerm,
    int site,
    long siteSince,
    Lease lease) {
  public static final Standby NEVER = new Standby(Phase.OFF, 0, 0, 0, 0, 0, 0, 0, 0, 0, Lease.NONE);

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
    long next = term + 1;
    return new Standby(
        Phase.FILLING,
        next,
        storeGroups,
        nextRegion,
        nextRegion == 0 || since(nextRegion) != 0 ? since(nextRegion) : next,
        nextSpare,
        nextSpare == 0 || nextSpare == spare ? since(nextSpare) : next,
        siteTerm,
        site,
        siteSince,
        lease);
  }

  /** The next term, in which the region is to choose its holders. */
  public Standby wanted() {
    return renewed(0, 0, groups);
  }

  public Standby off() {
    return wanted().with(Phase.OFF, Lease.NONE);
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
        groups,
        region,
        regionSince,
        spare,
        spareSince,
        siteTerm,
        site,
        siteSince,
        nextLease);
  }

  /** The region runs where its standby was, and will choose another. */
  public Standby promoted() {
    return new Standby(
        Phase.FILLING, term + 1, groups, 0, 0, 0, 0, siteTerm + 1, region, regionSince, lease);
  }

  /** Since which term a region has been the standby or the spare, or 0 if it is neither. */
  public long since(int holder) {
    if (holder == region) {
      return regionSince;
    }
    return holder == spare ? spareSince : 0;
  }

  /** Whether disks that have so many promotions behind them must serve no more. */
  public boolean retires(int disksSiteTerm) {
    return disksSiteTerm < siteTerm || (disksSiteTerm == siteTerm && phase == Phase.PROMOTING);
  }

  boolean follows(Standby other) {
    return term != other.term ? term > other.term : phase.compareTo(other.phase) > 0;
  }

  static Standby read(Input in) {
    return new Standby(
        in.readEnum(Phase.values()),
        in.readVarLong(),
        in.readVarInt(),
        in.readVarInt(),
        in.readVarLong(),
        in.readVarInt(),
        in.readVarLong(),
        in.readVarInt(),
        in.readVarInt(),
        in.readVarLong(),
        Lease.read(in));
  }

  void write(Output out) {
    out.writeByte(phase.ordinal()).writeVarLong(term).writeVarLong(groups);
    out.writeVarLong(region).writeVarLong(regionSince).writeVarLong(spare).writeVarLong(spareSince);
    out.writeVarLong(siteTerm).writeVarLong(site).writeVarLong(siteSince);
    lease.write(out);
  }
}
