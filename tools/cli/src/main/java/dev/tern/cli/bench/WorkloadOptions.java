package dev.tern.cli.bench;

import dev.tern.bench.workload.BadWorkload;
import dev.tern.bench.workload.Scale;
import dev.tern.bench.workload.Workload;
import dev.tern.bench.workload.WorkloadReader;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Names a workload. Every step of one run must be given the same. */
final class WorkloadOptions {
  @Parameters(
      index = "0",
      arity = "0..1",
      paramLabel = "FILE",
      description = "The workload; see tools/bench/README.md.")
  @Nullable Path file;

  @Option(
      names = "--scale",
      paramLabel = "S",
      description = "Multiplies counts and rates (default: what the file suggests).")
  @Nullable Double factor;

  @Option(names = "--seed", paramLabel = "N", description = "In place of the file's seed.")
  @Nullable Long seed;

  Workload workload() {
    if (file == null) {
      throw new BadWorkload("name a workload file, such as workloads/players.toml");
    }
    Workload workload = WorkloadReader.read(file);
    return seed == null ? workload : workload.withSeed(seed);
  }

  Scale scaleOnOneMachine() {
    return new Scale(factor != null ? factor : workload().scale().oneMachine());
  }

  Scale scaleOnCluster() {
    return new Scale(factor != null ? factor : workload().scale().cluster());
  }
}
