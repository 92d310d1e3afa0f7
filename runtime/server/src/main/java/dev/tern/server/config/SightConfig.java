package dev.tern.server.config;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * The {@code [sight]} table.
 *
 * @param collector where spans go, by OTLP over HTTP, or null for nowhere
 * @param spansASecond the most that the node records
 * @param logEveryStall whether short stalls are logged too
 */
public record SightConfig(
    LogFormat logFormat, @Nullable URI collector, int spansASecond, boolean logEveryStall) {
  /** How a line of the log is written. */
  public enum LogFormat {
    TEXT,
    JSON
  }

  static SightConfig read(SettingsReader settings) {
    return new SightConfig(
        settings.get(
            "sight.log_format", LogFormat.TEXT, it -> ValueParsers.choice(it, LogFormat.values())),
        // Shows where a call's time went, across nodes. Off, since it needs a collector; what a
        // traced call costs was not measured. Set it if you run one. See journal/sight.md.
        settings.optional("sight.otlp_url", SightConfig::collector),
        settings.number("sight.spans_a_second", 1000, 1, 1_000_000),
        // Lets each late call be matched with its stall, however short; the gain has no figure.
        // Off, since a busy node then logs nearly every second: about 300 lines in one run of
        // failover.toml. Turn it on while tracing late calls. See journal/late-calls.md.
        settings.flag("sight.log_every_stall"));
  }

  /**
   * The exporter logs the URL when it fails, so it may hold no secret, and this error quotes none.
   */
  private static URI collector(Object value) {
    if (value instanceof String url && url.matches("https?://[\\w.:\\[\\]-]+/[\\w./-]*")) {
      return URI.create(url);
    }
    throw new BadConfig(
        "sight.otlp_url must be a URL such as \"http://127.0.0.1:4318/v1/traces\", with no password or query");
  }
}
