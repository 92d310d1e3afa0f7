package dev.tern.cli.bench;

import dev.tern.bench.load.GeneratorShare;
import dev.tern.bench.report.Usage;
import dev.tern.bench.run.BenchJson;
import dev.tern.bench.run.PartResult;
import dev.tern.bench.run.RemoteRun;
import dev.tern.bench.run.ResultMerger;
import dev.tern.bench.run.Schedule;
import dev.tern.bench.run.ServerList;
import dev.tern.bench.workload.BadWorkload;
import dev.tern.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The steps of a run across machines, in the order in which they are taken. */
@SuppressWarnings("NullAway.Init") // picocli fills in the required options.
final class RemoteSteps {
  private static final String SERVERS = "A file with a line for each server: REGION HOST:PORT.";
  private static final String START = "When the first phase begins, in seconds since 1970.";

  private RemoteSteps() {}

  @Command(name = "configure", description = "Write a configuration file for each server.")
  static final class Configure extends BenchStep {
    @Option(names = "--servers", required = true, paramLabel = "LIST", description = SERVERS)
    Path servers;

    @Option(
        names = "--out",
        required = true,
        paramLabel = "D",
        description = "The folder for the files.")
    Path out;

    @Option(
        names = "--data-dir",
        required = true,
        paramLabel = "D",
        description = "Under which folder of its machine each server keeps its data.")
    String dataDir;

    @Mixin NodeSettings settings = new NodeSettings();

    @Override
    boolean run() throws IOException {
      new ServerList(given.workload(), servers, out)
          .configure(given.scaleOnCluster(), dataDir, settings.typed(), settings.defaults)
          .forEach(this::say);
      return true;
    }
  }

  @Command(name = "schedule", description = "Print what must be done to the machines, and when.")
  static final class PrintSchedule extends BenchStep {
    @Override
    boolean run() {
      Schedule.of(given.workload(), given.scaleOnCluster()).forEach(this::say);
      return true;
    }
  }

  /** A step that talks to the servers. */
  abstract static class OnServers extends BenchStep {
    @Option(names = "--servers", required = true, paramLabel = "LIST", description = SERVERS)
    Path servers;

    @Option(
        names = "--conf",
        paramLabel = "D",
        description =
            "What configure wrote, if the workload has sockets (default: ${DEFAULT-VALUE}).")
    Path conf = Path.of("conf");

    @Mixin ClientOptions clients = new ClientOptions();

    RemoteRun remote() throws IOException {
      return new RemoteRun(
          given.workload(),
          given.scaleOnCluster(),
          new ServerList(given.workload(), servers, conf),
          clients.linger(),
          this::say);
    }
  }

  /** A step of one generator. */
  abstract static class OfPart extends OnServers {
    @Option(
        names = "--region",
        required = true,
        paramLabel = "NAME",
        description = "The region that this generator is in.")
    String region;

    @Option(
        names = "--part",
        paramLabel = "I/N",
        description = "Which of the region's generators this is (default: ${DEFAULT-VALUE}).")
    String share = "1/1";

    GeneratorShare part() {
      Workload workload = given.workload();
      if (workload.region(region) < 0 || !share.matches("[0-9]{1,3}/[0-9]{1,3}")) {
        throw new BadWorkload(
            "give a --region of " + workload.regions() + ", and a --part such as 1/2");
      }
      int slash = share.indexOf('/');
      return new GeneratorShare(
          List.of(workload.region(region)),
          Integer.parseInt(share.substring(0, slash)) - 1,
          Integer.parseInt(share.substring(slash + 1)));
    }
  }

  @Command(
      name = "load",
      description = "Found the new cluster, and load one generator's part of the stored actors.")
  static final class Load extends OfPart {
    @Override
    boolean run() throws IOException, InterruptedException {
      remote().load(part());
      return true;
    }
  }

  @Command(
      name = "generate",
      description = "Make one generator's part of the calls, and write what it saw.")
  static final class Generate extends OfPart {
    @Option(
        names = "--start",
        paramLabel = "T",
        description =
            START + " Left out, it is read from standard input once the generator is ready.")
    @Nullable Long startS;

    @Option(
        names = "--result",
        required = true,
        paramLabel = "OUT.json",
        description = "Where to write it.")
    Path result;

    @Override
    boolean run() throws IOException, InterruptedException {
      BenchJson.write(remote().generate(part(), clients.lanes, this::start), result);
      return true;
    }

    private Instant start() {
      if (startS != null) {
        return Instant.ofEpochSecond(startS);
      }
      say("ready; give the start, in seconds since 1970");
      String line = IO.readln();
      if (line == null || !line.strip().matches("[0-9]{1,12}")) {
        throw new BadWorkload(
            "give the start in seconds since 1970, as --start or on standard input");
      }
      return Instant.ofEpochSecond(Long.parseLong(line.strip()));
    }
  }

  @Command(
      name = "meter",
      description = "Measure the CPU and memory of a server on this machine during the run.")
  static final class Measure extends BenchStep {
    @Option(
        names = "--config",
        required = true,
        paramLabel = "FILE",
        description = "The file that the server is started with.")
    Path config;

    @Option(names = "--start", required = true, paramLabel = "T", description = START)
    long startS;

    @Option(
        names = "--usage",
        required = true,
        paramLabel = "OUT.json",
        description = "Where to write what it used.")
    Path usage;

    @Override
    boolean run() throws IOException, InterruptedException {
      RemoteRun.meter(given.workload(), Instant.ofEpochSecond(startS), config, usage, this::say);
      return true;
    }
  }

  @Command(
      name = "read-back",
      description = "After the power cut, read a generator's part of the actors into its result.")
  static final class ReadBack extends OnServers {
    @Option(
        names = "--result",
        required = true,
        paramLabel = "FILE.json",
        description = "What generate wrote.")
    Path result;

    @Override
    boolean run() throws IOException, InterruptedException {
      BenchJson.write(remote().readBack(BenchJson.read(result, PartResult.class)), result);
      return true;
    }
  }

  @Command(
      name = "merge",
      description = "Make one verdict of all results. Exits with 0 only if it passes.")
  static final class MergeResults extends BenchStep {
    @Parameters(
        index = "1..*",
        arity = "1..*",
        paramLabel = "RESULT.json",
        description = "Every generator's result.")
    List<Path> results = new ArrayList<>();

    @Option(
        names = "--usage",
        arity = "1..*",
        paramLabel = "FILE.json",
        description = "What meter wrote, for every server.")
    List<Path> usages = new ArrayList<>();

    @Option(
        names = "--report",
        paramLabel = "OUT.json",
        description = "Where the report goes, with its page beside it.")
    @Nullable Path report;

    @Override
    boolean run() throws IOException {
      return publish(
          ResultMerger.of(
              given.workload(),
              given.scaleOnCluster(),
              read(results, PartResult.class),
              read(usages, Usage.class)),
          report);
    }

    private static <T> List<T> read(List<Path> files, Class<T> type) throws IOException {
      List<T> values = new ArrayList<>();
      for (Path file : files) {
        values.add(BenchJson.read(file, type));
      }
      return values;
    }
  }
}
