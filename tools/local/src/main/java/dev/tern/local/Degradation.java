package dev.tern.local;

/**
 * A worse link between two regions, both ways.
 *
 * @param lossPct replaces the usual packet loss
 * @param mbitS replaces the usual cap; 0 keeps it
 */
public record Degradation(double extraRttMs, double lossPct, double mbitS) {
  public Degradation {
    if (!(extraRttMs >= 0 && lossPct >= 0 && lossPct <= 100 && mbitS >= 0)) {
      throw new LocalClusterException(
          "A degraded link needs a delay and a cap of 0 or more, and a loss of 0 to 100 percent.");
    }
  }
}
