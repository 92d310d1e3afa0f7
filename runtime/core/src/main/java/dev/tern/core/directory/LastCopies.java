package dev.tern.core.directory;

/**
 * What was known, as a region was declared lost, to be perhaps later than its standby. A restore
 * asks for each.
 *
 * @param disks some of its own were left
 * @param spare its spare may hold entries that the standby could not be given
 */
public record LastCopies(boolean disks, boolean spare) {
  public static final LastCopies NONE = new LastCopies(false, false);

  private static final int DISKS = 16;
  private static final int SPARE = 32;

  /** The bits that it adds to a stored standing. Disk format 8 had neither. */
  static final int BITS = DISKS | SPARE;

  public LastCopies and(LastCopies more) {
    return new LastCopies(disks || more.disks, spare || more.spare);
  }

  static LastCopies in(int tag) {
    return new LastCopies((tag & DISKS) != 0, (tag & SPARE) != 0);
  }

  int bits() {
    return (disks ? DISKS : 0) | (spare ? SPARE : 0);
  }
}
