package dev.tern.lanternfall;

import dev.tern.api.Rejected;
import java.time.Duration;
import java.util.Map;

/**
 * A service that blocks. It stands in for the company that sells the game's vouchers, which a real
 * game would ask over the web.
 */
public class AppStore {
  private static final Duration ROUND_TRIP = Duration.ofMillis(50);
  private static final Map<String, Long> VOUCHERS = Map.of("WELCOME", 250L);

  /** How much gold a voucher is worth. */
  public long verify(String voucher) throws InterruptedException {
    Thread.sleep(ROUND_TRIP);
    Long worth = VOUCHERS.get(voucher);
    if (worth == null) {
      throw new Rejected("that is no voucher");
    }
    return worth;
  }
}
