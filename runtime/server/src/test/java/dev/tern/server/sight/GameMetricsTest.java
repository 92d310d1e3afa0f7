package dev.tern.server.sight;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Metrics;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class GameMetricsTest {
  @Test
  void aCounterBelowZeroFailsNoScrape() {
    GameMetrics.collect();
    AtomicInteger count = new AtomicInteger(-1);
    Meter stock =
        FunctionCounter.builder("game.stock", count, AtomicInteger::get)
            .register(Metrics.globalRegistry);
    try {
      assertThat(GameMetrics.scrape()).doesNotContain("game_stock");

      count.set(2);
      assertThat(GameMetrics.scrape()).contains("game_stock_total 2");
    } finally {
      Metrics.globalRegistry.remove(stock);
    }
  }
}
