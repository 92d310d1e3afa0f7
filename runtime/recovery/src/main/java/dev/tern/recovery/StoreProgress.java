package dev.tern.recovery;

import java.math.BigInteger;
import java.util.Comparator;

/**
 * How far some shards had got when they were read. Each part is a sum, which falls only when an
 * earlier part rises, so of two readings the later is the greater, whatever wall clocks said.
 *
 * @param generations of their actors and pointers
 * @param clockS by their own clocks, which a backup has them save
 */
record StoreProgress(long acceptedLosses, BigInteger generations, long versions, long clockS)
    implements Comparable<StoreProgress> {
  static final StoreProgress NONE = new StoreProgress(0, BigInteger.ZERO, 0, 0);

  private static final Comparator<StoreProgress> ORDER =
      Comparator.comparingLong(StoreProgress::acceptedLosses)
          .thenComparing(StoreProgress::generations)
          .thenComparingLong(StoreProgress::versions)
          .thenComparingLong(StoreProgress::clockS);

  StoreProgress plus(StoreProgress other) {
    return new StoreProgress(
        acceptedLosses + other.acceptedLosses,
        generations.add(other.generations),
        versions + other.versions,
        clockS + other.clockS);
  }

  @Override
  public int compareTo(StoreProgress other) {
    return ORDER.compare(this, other);
  }
}
