package dev.tern.core.directory;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/**
 * Where a region's logs are shipped, and on whose machines the region runs.
 *
 * @param term rises whenever the holders change, or are excused from what they lack. Nothing need
 *     wait for an earlier term, since no promotion can rest on one.
 * @param region the standby, which keeps a whole copy, or 0
 * @param spare the region that keeps what the standby is late to take, or 0
 * @param siteTerm how often the region has been promoted
 * @param site the region on whose machines it has run since, or 0 if it is at home
 */
public record Standby(Phase phase, long term, int region, int spare, int siteTerm, int site) {
  public static final Standby NEVER = new Standby(Phase.OFF, 0, 0, 0, 0, 0);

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

  /** The next term, with these holders. */
  public Standby renewed(int nextRegion, int nextSpare) {
    return new Standby(Phase.FILLING, term + 1, nextRegion, nextSpare, siteTerm, site);
  }

  public Standby off() {
    return new Standby(Phase.OFF, term + 1, 0, 0, siteTerm, site);
  }

  public Standby in(Phase next) {
    return new Standby(next, term, region, spare, siteTerm, site);
  }

  /** The region runs where its standby was, and will choose another. */
  public Standby promoted() {
    return new Standby(Phase.FILLING, term + 1, 0, 0, siteTerm + 1, region);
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
        in.readVarInt(),
        in.readVarInt());
  }

  void write(Output out) {
    out.writeByte(phase.ordinal()).writeVarLong(term).writeVarLong(region).writeVarLong(spare);
    out.writeVarLong(siteTerm).writeVarLong(site);
  }
}
