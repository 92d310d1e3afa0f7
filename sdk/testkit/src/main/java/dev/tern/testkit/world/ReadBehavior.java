package dev.tern.testkit.world;

/**
 * How far a simulated store goes toward the worst that the store's contract allows a read. Neither
 * is a fault: a healthy replicated store may do both.
 *
 * @param staleShare the share of reads and scans that see nothing newer than their mark, as on a
 *     replica that lags. Such a replica also answers a host that has been deposed.
 * @param pageBytes a scan stops after this much, even if it was asked for more
 */
public record ReadBehavior(double staleShare, int pageBytes) {
  public static final ReadBehavior LATEST = new ReadBehavior(0, Integer.MAX_VALUE);
}
