package dev.tern.server.sight;

import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import org.jspecify.annotations.Nullable;

/** What a game counts in Micrometer's global registry, for {@code /metrics}. */
public final class GameMetrics {
  /** A name that came twice would have Prometheus refuse the whole page. */
  private static final String NODES_OWN = "(tern|jvm|process|system|disk)[._].*";

  private static @Nullable PrometheusMeterRegistry registry;

  private GameMetrics() {}

  /** Call it before the game's code runs, since what that has counted by then is lost. */
  public static synchronized void collect() {
    if (registry == null) {
      registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
      registry.config().meterFilter(MeterFilter.deny(it -> it.getName().matches(NODES_OWN)));
      Metrics.addRegistry(registry);
    }
  }

  static synchronized String scrape() {
    return registry == null ? "" : registry.scrape();
  }
}
