package dev.tern.cli;

import dev.tern.cli.project.Project;
import dev.tern.cli.project.WatchedProject;
import dev.tern.cli.recovery.RestoreCommand;
import dev.tern.cli.recovery.RestoreOptions;
import dev.tern.lanternfall.Player;
import dev.tern.local.ClusterSpec;
import dev.tern.local.Credentials;
import dev.tern.local.Geography;
import dev.tern.local.LocalCluster;
import dev.tern.local.LocalClusterException;
import dev.tern.local.MachineResources;
import dev.tern.local.RegionSpec;
import dev.tern.local.TernCommand;
import dev.tern.recovery.Restore;
import dev.tern.server.AppScanner;
import dev.tern.server.config.BadConfig;
import dev.tern.store.postgres.PostgresDatabase;
import dev.tern.store.postgres.PostgresStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;

@Command(
    name = "up",
    description = {
      "Start a local cluster in the background, one process a node.",
      "Returns once it serves. A folder that holds a cluster keeps its data, regions, nodes and ports."
    },
    sortOptions = false)
final class UpCommand extends ClusterCommand implements Runnable {
  @Option(
      names = "--regions",
      paramLabel = "N",
      description = "Regions, 70 to 250 ms apart (default: ${DEFAULT-VALUE}).")
  int regions = 5;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Nodes in each region (default: ${DEFAULT-VALUE}).")
  int nodes = 3;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description =
          "The first HTTP port; the next 99 ports are used too (default: ${DEFAULT-VALUE}).")
  int basePort = ClusterSpec.DEFAULT_BASE_PORT;

  @Option(
      names = "--app",
      paramLabel = "JAR",
      description =
          "Host this jar's actors instead of the Lanternfall sample. A Maven project's folder is built first, and brings its libraries. May be repeated.")
  List<Path> apps = new ArrayList<>();

  @Option(
      names = "--allow-origin",
      paramLabel = "URL",
      description = "Let web pages from here call, as in http://127.0.0.1:8080. May be repeated.")
  List<String> origins = new ArrayList<>();

  @Option(
      names = "--loops",
      paramLabel = "N",
      description = "Host loops in each node (default: by the cores here).")
  @Nullable Integer loops;

  @Option(
      names = "--groups",
      paramLabel = "N",
      description = "Store groups in each region (default: 1).")
  @Nullable Integer groups;

  @Option(
      names = "--heap-mib",
      paramLabel = "MIB",
      description = "The heap of each node (default: by the memory here).")
  @Nullable Integer heapMib;

  // Lets 'tern fault' cut power, and spoil disks and clocks. Off, since it needs Linux and gcc; a
  // synced write took 51 to 56 µs with it, and 49 to 52 without. Turn it on to try those faults.
  // See journal/local-cluster.md.
  @Option(
      names = "--fault-shim",
      description = "Allow faults of power, disk, clock and isolation. Needs Linux and gcc.")
  boolean faultShim;

  @Option(
      names = "--standby",
      negatable = true,
      description =
          "Keep a standby of each region in another, for 'tern promote' (default: with three regions or more).")
  @Nullable Boolean standby;

  @Option(
      names = "--setting",
      paramLabel = "NAME=VALUE",
      description = "One of the game's own settings, as in a node's table [app].")
  Map<String, String> appSettings = new HashMap<>();

  @Mixin SecureOptions security = new SecureOptions();

  @Option(
      names = "--postgres",
      paramLabel = "JDBC_URL",
      description = "Keep the actors in this PostgreSQL database, a schema for each region.")
  @Nullable String postgresUrl;

  @Option(
      names = "--restore",
      paramLabel = "BACKUP",
      description = "Found the cluster from a backup, under a new name. May be repeated.")
  List<Path> backups = new ArrayList<>();

  @Mixin RestoreOptions restoring;

  @Option(
      names = "--watch",
      description =
          "Stay, and deploy the project at --app each time that it is saved. A new cluster then has one node by default.")
  boolean watch;

  @Override
  public void run() {
    if (!watch) {
      start(Project.jarsOf(apps));
      return;
    }
    if (apps.size() != 1 || !Files.isRegularFile(apps.getFirst().resolve("pom.xml"))) {
      throw new ParameterException(
          command.commandLine(), "--watch needs one --app, which is a Maven project's folder.");
    }
    regions = command.commandLine().getParseResult().matchedOptionValue("--regions", 1);
    nodes = command.commandLine().getParseResult().matchedOptionValue("--nodes", 1);
    WatchedProject project = new WatchedProject(apps.getFirst());
    if (LocalCluster.exists(dir)
        && cluster().nodes().stream().allMatch(it -> it.state().holdsProcess())) {
      deploy(project::firstJars);
    } else {
      start(project.firstJars());
    }
    follow(project);
  }

  private void follow(WatchedProject project) {
    // So that the first edit finds the compiler warm.
    var _ = project.compile();
    say("Watching for changes. Ctrl-C ends that, and leaves the cluster running.");
    try {
      while (true) {
        project.awaitChange();
        say("Building ...");
        deploy(project::build);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void deploy(Supplier<List<Path>> build) {
    try {
      UpgradeCommand.upgrade(cluster(), cluster().rollout().nodes(), build.get(), this::say);
    } catch (LocalClusterException | BadConfig e) {
      say(e.getMessage());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void start(List<Path> jars) {
    apps = jars;
    // The cluster says in its own words which jar is not there.
    if (!apps.isEmpty() && apps.stream().allMatch(Files::exists)) {
      AppScanner.requireComplete(apps);
    }
    List<Restore.Source> sources = restoring.verified(backups);
    LocalCluster cluster =
        LocalCluster.exists(dir) ? reopen() : LocalCluster.create(dir, spec(sources));
    say("Starting the cluster in " + cluster.dir() + " ...");
    boolean wasDown = cluster.nodes().stream().noneMatch(node -> node.state().holdsProcess());
    // A restore that was refused has left it running, and may be repeated.
    boolean waits =
        !sources.isEmpty() && cluster.nodes().stream().allMatch(it -> it.state().holdsProcess());
    try {
      if (!waits) {
        cluster.up();
      }
    } catch (LocalClusterException e) {
      if (wasDown) {
        cluster.down();
      }
      throw e;
    }
    if (!sources.isEmpty()) {
      RestoreCommand.restore(cluster, sources, restoring, command.commandLine().getOut());
      cluster.awaitStandbys();
      say("Java clients must name this cluster: " + cluster.spec().settings().get("cluster"));
    }
    StatusCommand.describe(cluster).forEach(this::say);
    if (cluster.credentials() instanceof Credentials credentials) {
      say("Clients trust " + credentials.authority());
      say("Make a token with: %s token --dir %s ana".formatted(TernCommand.NAME, dir));
    }
    say("Its console is at " + cluster.nodes().getFirst().http());
    say("Stop it with: %s down --dir %s".formatted(TernCommand.NAME, dir));
  }

  private LocalCluster reopen() {
    LocalCluster cluster = cluster();
    if (security.wanted() && !cluster.spec().secured()) {
      throw new LocalClusterException(
          dir + " holds a cluster that is not secured. Use a new folder for --secure.");
    }
    if (security.rules != null || !appSettings.isEmpty()) {
      say(
          dir
              + " keeps the rules and settings that it was founded with. Use a new folder for others.");
    }
    if (!apps.isEmpty()) {
      cluster.replaceApps(apps);
    } else if (cluster.spec().apps().stream().allMatch(UpCommand::isBundledSample)) {
      cluster.replaceApps(List.of(ClusterSpec.appOf(Player.class)));
    }
    if (restoring.typesUnchanged()) {
      cluster.sayTypesUnchanged();
    }
    if (command.commandLine().getParseResult().matchedOptions().size() > 1) {
      say(dir + " holds a cluster already. It keeps its data, regions, nodes and ports.");
    }
    return cluster;
  }

  /** The sample as some release of Tern brought it, which only that release is sure to run. */
  private static boolean isBundledSample(Path app) {
    return app.getFileName().toString().startsWith("tern-lanternfall-")
        && !app.resolveSibling("classes").toFile().isDirectory();
  }

  /** For each node. A loop that finds no free connection would wait for one without end. */
  private int mostLoopsOn(String url) {
    int free;
    try {
      free = PostgresDatabase.freeConnections(url);
    } catch (SQLException _) {
      // It may still be starting. If not, the founding says what is wrong.
      return Integer.MAX_VALUE;
    }
    int perLoop = regions * nodes * PostgresStore.MOST_CONNECTIONS;
    long needed = (long) perLoop * (loops != null ? loops : 1);
    if (needed > free) {
      throw new LocalClusterException(
          "The cluster needs up to %d connections to PostgreSQL, which has %d free. Raise its max_connections and any CONNECTION LIMIT, or lower --regions, --nodes or --loops."
              .formatted(needed, free));
    }
    return free / perLoop;
  }

  /** A whole backup's regions come first, and are all there unless --regions says otherwise. */
  private List<String> regionNames(List<Restore.Source> sources) {
    List<String> usual = IntStream.range(0, regions).mapToObj(Geography::name).toList();
    List<String> backedUp =
        sources.isEmpty() || !sources.getLast().manifest().isWholeCut()
            ? List.of()
            : sources.getLast().manifest().regionNames();
    boolean counted = command.commandLine().getParseResult().hasMatchedOption("--regions");
    return Stream.of(usual.stream().filter(backedUp::contains), backedUp.stream(), usual.stream())
        .flatMap(it -> it)
        .distinct()
        .limit(counted ? regions : Math.max(regions, backedUp.size()))
        .toList();
  }

  private ClusterSpec spec(List<Restore.Source> sources) {
    if (regions < 1 || nodes < 1) {
      throw new LocalClusterException("--regions and --nodes must be 1 or more.");
    }
    List<String> names = regionNames(sources);
    regions = names.size();
    MachineResources machine = MachineResources.here();
    int heap = heapMib != null ? heapMib : machine.heapMibForEachOf(regions * nodes);
    Map<String, Object> settings = new HashMap<>();
    settings.put("store.memory_mib", Math.max(64, heap / 4));
    if (!sources.isEmpty()) {
      settings.putAll(RestoreCommand.settingsAfter(sources));
    }
    appSettings.forEach((name, value) -> settings.put("app." + name, value));
    if (!origins.isEmpty()) {
      settings.put("network.allowed_origins", origins);
    }
    if (groups != null) {
      settings.put("store.groups", groups);
    }
    if (standby != null) {
      settings.put("standby.at_founding", standby);
    }
    int loopsEach = loops != null ? loops : machine.loopsForEachOf(regions * nodes, heap);
    if (postgresUrl != null) {
      settings.put("store.postgres_url", postgresUrl);
      loopsEach = Math.min(loopsEach, mostLoopsOn(postgresUrl));
    }
    ClusterSpec.Builder builder = ClusterSpec.builder();
    for (String name : names) {
      builder.region(new RegionSpec(name, nodes, loopsEach, heap, false));
    }
    return builder
        .basePort(basePort)
        .apps(apps.isEmpty() ? List.of(ClusterSpec.appOf(Player.class)) : apps)
        .settings(security.addTo(settings, apps.isEmpty()))
        .faultShim(faultShim)
        .secured(security.wanted())
        .build();
  }
}
