package dev.tern.bench.run;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.bench.Samples;
import dev.tern.bench.report.Usage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResultMergerTest {
  private static final int SAMPLES = 33;

  @Test
  void cpuIsReportedOnlyIfEveryZoneWasMeteredToTheEnd() {
    List<Usage> usages = new ArrayList<>();
    for (String node : List.of("east-1", "east-2", "east-3", "west-1", "west-2")) {
      usages.add(usage(node, SAMPLES));
    }
    assertThat(ResultMerger.unmetered(Samples.small(), usages))
        .contains("west has fewer usage files than zones");

    usages.add(usage("west-3", SAMPLES - 1));
    assertThat(ResultMerger.unmetered(Samples.small(), usages))
        .contains("the meter of west-3.toml stopped early");

    usages.set(5, usage("west-3", SAMPLES));
    assertThat(ResultMerger.unmetered(Samples.small(), usages)).isEmpty();
  }

  private static Usage usage(String node, int samples) {
    return new Usage(
        node + ".toml", nCopies(samples, 0.0), nCopies(samples, 0.0), nCopies(samples, 0L));
  }
}
