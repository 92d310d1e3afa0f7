package dev.tern.cli.bench;

import dev.tern.bench.report.BenchReport;
import dev.tern.bench.report.TextReport;
import dev.tern.bench.run.BenchJson;
import dev.tern.bench.workload.BadWorkload;
import dev.tern.server.config.BadConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/**
 * What the bench and each of its steps share: a workload, a way to speak, and errors without stack
 * traces.
 */
@SuppressWarnings("NullAway.Init") // picocli fills in the spec.
abstract class BenchStep implements Callable<Integer> {
  @Mixin WorkloadOptions given = new WorkloadOptions();
  @Spec CommandSpec command;

  /** Returns whether it succeeded. */
  abstract boolean run() throws IOException, InterruptedException;

  @Override
  public Integer call() throws InterruptedException {
    try {
      return run() ? ExitCode.OK : ExitCode.SOFTWARE;
    } catch (BadWorkload | BadConfig e) {
      command.commandLine().getErr().println(e.getMessage());
      return ExitCode.USAGE;
    } catch (IOException | UncheckedIOException e) {
      command.commandLine().getErr().println(e.getCause() == null ? e : e.getCause().getMessage());
      return ExitCode.SOFTWARE;
    }
  }

  void say(String line) {
    command.commandLine().getOut().println(line);
  }

  /** Writes the report and its page, prints the table, and returns whether the run passed. */
  boolean publish(BenchReport report, @Nullable Path file) throws IOException {
    Path json =
        file != null
            ? file
            : Path.of("bench-results", report.workload().replaceAll("[^\\w.-]", "_") + ".json");
    try {
      say("wrote " + json + " and " + BenchJson.writeReport(report, json));
    } finally {
      say(TextReport.of(report).stripTrailing());
    }
    return report.passed();
  }
}
