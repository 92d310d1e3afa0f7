package dev.tern.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.bench.Samples;
import dev.tern.bench.explain.Explanation;
import dev.tern.bench.report.BenchReport;
import dev.tern.bench.workload.Scale;
import dev.tern.bench.workload.WorkloadReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real processes under load and faults. Only safety is asserted, so a slow machine passes too. */
class LocalRunIT {
  @Test
  void twoRegionsGiveNoWrongAnswerThroughAPowerLossAndAPartition(
      @TempDir Path data, @TempDir Path reports) throws Exception {
    BenchReport report =
        LocalRun.run(Samples.small(), new Scale(1), options(data), System.out::println);

    assertThat(report.rules().subList(0, 5))
        .allSatisfy(rule -> assertThat(rule.misses()).isEmpty());
    assertThat(report.safetyViolations()).isZero();
    assertThat(report.checked().get("views verified")).isPositive();
    assertThat(report.checked().get("read back")).isPositive();
    assertThat(BenchJson.writeReport(report, reports.resolve("small.json")))
        .content()
        .contains("partition east", "<svg");
    assertThat(data).isEmptyDirectory();
  }

  /** No call that waits for a sync of 60 ms can be on time, however fast the machine. */
  @Test
  void slowSyncsAreNamedAndTheControlMissesWithThem(@TempDir Path data) throws Exception {
    String toml =
        Samples.smallToml()
            .replace(
                "sync_ms = { p50 = 1, p99 = 5, max = 25 }",
                "sync_ms = { p50 = 60, p99 = 60, max = 60 }");

    Explanation why =
        LocalRun.run(WorkloadReader.parse(toml), new Scale(1), options(data), System.out::println)
            .explanation();

    assertThat(why.controls())
        .hasSize(2)
        .allSatisfy(it -> assertThat(it.p50Ms()).isGreaterThan(60));
    assertThat(why.windows()).isNotEmpty().allMatch(Explanation.Window::controlMissed);
    assertThat(why.causes()).anyMatch(it -> it.cause().equals("slow sync"));
  }

  private static LocalOptions options(Path data) {
    return new LocalOptions(
        3,
        1,
        512,
        List.of(),
        Map.of(),
        0,
        data,
        1,
        Duration.ZERO,
        Optional.empty(),
        false,
        true,
        false,
        false,
        Optional.empty());
  }
}
