package dev.tern.server.sight;

import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.config.MeterFilter;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a game counts in Micrometer's global registry, for {@code /metrics}. */
public final class GameMetrics {
  private static final Logger LOG = LoggerFactory.getLogger(GameMetrics.class);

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

  /** Nothing, if one of them cannot be shown. The node's own must be served all the same. */
  static synchronized String scrape() {
    try {
      return registry == null ? "" : registry.scrape();
    } catch (RuntimeException e) {
      LOG.warn("The game's metrics are left out, since one cannot be shown: {}", e.toString());
      return "";
    }
  }
}
