package dev.tern.cli.bench;

import dev.tern.bench.run.LocalOptions;
import dev.tern.bench.run.LocalRun;
import dev.tern.server.config.AotCache;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tern bench}. */
@Command(
    name = "bench",
    description = {
      "Run a workload on a fresh local cluster, and check every answer.",
      "Exits with 0 only if it passes. The commands are the steps of a run across machines."
    },
    sortOptions = false,
    subcommands = {
      RemoteSteps.Configure.class,
      RemoteSteps.PrintSchedule.class,
      RemoteSteps.Load.class,
      RemoteSteps.Generate.class,
      RemoteSteps.Measure.class,
      RemoteSteps.ReadBack.class,
      RemoteSteps.MergeResults.class
    })
public final class BenchCommand extends BenchStep {
  @Option(
      names = "--report",
      paramLabel = "OUT.json",
      description =
          "Where the report goes, with its page beside it (default: bench-results/NAME.json).")
  @Nullable Path report;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Nodes in a region with an even server_share (default: 3, or one a zone).")
  int nodes;

  @Option(
      names = "--loops",
      paramLabel = "N",
      description = "Host loops in each node (default: by the rate).")
  int loops;

  @Option(
      names = "--heap-mib",
      paramLabel = "MIB",
      description = "The heap of each node (default: by the actors).")
  int heapMib;

  @Option(
      names = "--jvm-option",
      paramLabel = "FLAG",
      description = "A flag for every node's JVM, as --jvm-option=-XX:+UseG1GC. May be repeated.")
  List<String> jvmOptions = new ArrayList<>();

  @Mixin NodeSettings settings = new NodeSettings();
  @Mixin ClientOptions clients = new ClientOptions();

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first of the cluster's ports (default: any that are free).")
  int basePort;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description =
          "The cluster's data goes in a folder under this one, until the end (default: ${DEFAULT-VALUE}).")
  Path parent = Path.of("/var/tmp");

  @Option(names = "--logs", paramLabel = "D", description = "Keep the nodes' logs in this folder.")
  @Nullable Path logs;

  // Runs a scale that the estimate refuses; it has no measured gain. Off, since a run that does not
  // fit measures the machine and not Tern. Turn it on if the estimate is too careful. No journal
  // entry is about it; journal/one-machine.md has scales that were run.
  @Option(
      names = "--force",
      description = "Run even if the scale does not seem to fit this machine.")
  boolean force;

  // Gives an actor's cost in heap, which resident memory hides. Off, since its full collections
  // delay the start, by a time that was not measured. Turn it on to size heaps, at two scales for
  // the slope. See journal/hot-lobby.md.
  @Option(
      names = "--measure-heap",
      description = "Measure the live heap for each actor, by full collections before the run.")
  boolean measureHeap;

  // Measures a cluster as it runs in production. Off, so that runs compare with the recorded ones:
  // it costs 18% of the calls a CPU-second. Turn it on to size a secured cluster. See
  // journal/security.md.
  @Option(names = "--secure", description = "Use TLS everywhere, and signed tokens.")
  boolean secure;

  // Saves a minute for each new build. Off, since nodes are installed with the cache, and without
  // it
  // their compilers work for half as long again. Turn it on to try many builds, or to measure an
  // installation that was not trained. See journal/jit.md.
  @Option(names = "--untrained", description = "Start nodes without the cache of 'tern train'.")
  boolean untrained;

  @Override
  boolean run() throws IOException, InterruptedException {
    LocalOptions options =
        new LocalOptions(
            nodes,
            loops,
            heapMib,
            jvmOptions,
            settings.typed(),
            basePort,
            parent,
            clients.lanes,
            clients.linger(),
            Optional.ofNullable(logs),
            measureHeap,
            force,
            settings.defaults,
            secure,
            untrained ? Optional.empty() : AotCache.ofInstallation());
    return publish(
        LocalRun.run(given.workload(), given.scaleOnOneMachine(), options, this::say), report);
  }
}
