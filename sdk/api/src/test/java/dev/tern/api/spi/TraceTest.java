package dev.tern.api.spi;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class TraceTest {
  private static final String IDS = "4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7";

  @Test
  void aSampledParentIsRead() {
    Trace trace = Objects.requireNonNull(Trace.parse("00-" + IDS + "-01"));

    assertThat(trace.traceId() + "-" + trace.spanId()).isEqualTo(IDS);
    assertThat(Trace.parse("01-" + IDS + "-03-more")).isEqualTo(trace);
  }

  @Test
  void anythingElseMeansNoTrace() {
    List<String> headers =
        List.of(
            "",
            "00-" + IDS + "-00",
            "ff-" + IDS + "-01",
            "00-" + IDS + "-01-more",
            "00-" + IDS.toUpperCase(Locale.ROOT) + "-01",
            "00-" + "0".repeat(32) + "-00f067aa0ba902b7-01",
            "00-" + "1".repeat(32) + "-" + "0".repeat(16) + "-01");

    assertThat(headers).allSatisfy(header -> assertThat(Trace.parse(header)).isNull());
  }
}
