package dev.tern.lanternfall;

import dev.tern.api.Rejected;
import java.time.Duration;

/**
 * A service that blocks. It stands in for the company that sells the game's vouchers, which a real
 * game would ask over the web.
 */
public class AppStore {
  private static final Duration ROUND_TRIP = Duration.ofMillis(50);

  /** How much gold a voucher such as {@code gold-250-x7k} is worth. */
  public long verify(String voucher) throws InterruptedException {
    Thread.sleep(ROUND_TRIP);
    if (!voucher.matches("gold-\\d{1,4}-\\w+")) {
      throw new Rejected("that is no voucher");
    }
    return Long.parseLong(voucher.substring("gold-".length(), voucher.lastIndexOf('-')));
  }
}
