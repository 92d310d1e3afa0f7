package dev.tern.testkit.world;

/**
 * How often small things go wrong. Each is a probability for one message or store request.
 *
 * @param reset a connection breaks; what it still carried is lost, or arrives behind its
 *     successor's
 * @param stall a message, and all behind it, is held up for as much as a second
 * @param storeFails a request fails and has no effect
 * @param storeHidesSuccess a request takes effect and reports failure
 * @param storeLandsLate a request reports failure and takes effect seconds later
 */
public record FaultRates(
    double drop,
    double duplicate,
    double reset,
    double stall,
    double storeFails,
    double storeHidesSuccess,
    double storeLandsLate) {
  public static final FaultRates NONE = new FaultRates(0, 0, 0, 0, 0, 0, 0);
}
