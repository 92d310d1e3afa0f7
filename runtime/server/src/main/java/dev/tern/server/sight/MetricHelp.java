package dev.tern.server.sight;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.config.MeterFilter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;

/** Gives each of Tern's meters its text from {@code metric-help.properties}. */
final class MetricHelp implements MeterFilter {
  private static final String EVENTS = "tern.host.";

  private final Properties texts = new Properties();

  MetricHelp() {
    try (InputStream in = MetricHelp.class.getResourceAsStream("metric-help.properties")) {
      texts.load(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Meter.Id map(Meter.Id id) {
    String name = id.getName();
    String text = texts.getProperty(name, id.getDescription());
    if (text == null && name.startsWith(EVENTS)) {
      text = "An event in the protocols: " + name.substring(EVENTS.length()).replace('_', ' ');
    }
    return new Meter.Id(name, Tags.of(id.getTags()), id.getBaseUnit(), text, id.getType());
  }
}
