package dev.tern.server;

import ch.qos.logback.classic.LoggerContext;
import dev.tern.api.spi.ActorType;
import dev.tern.core.schema.Catalog;
import dev.tern.server.config.BadConfig;
import dev.tern.server.config.ConfigFile;
import dev.tern.server.config.NodeConfig;
import dev.tern.server.config.SightConfig;
import dev.tern.server.guard.OutOfMemoryExit;
import dev.tern.server.guard.Watchdog;
import dev.tern.server.rehearsal.Rehearsals;
import dev.tern.server.security.NodeAuthentication;
import dev.tern.server.sight.GameMetrics;
import dev.tern.server.sight.JsonLogs;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.Security;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.rocksdb.NativeLibraryLoader;
import org.slf4j.LoggerFactory;

/** Runs one node until the process is told to stop. */
public final class NodeMain {
  /** The exit code when the node cannot run as configured, so that a restart would not help. */
  public static final int BAD_CONFIG = 2;

  /** The exit code when an actor's code holds a thread and nothing else can end it. */
  private static final int STUCK = 4;

  private static final Duration INIT_LIMIT = Duration.ofMinutes(10);
  private static final Duration NOTE_LIMIT = Duration.ofSeconds(2);
  private static final Duration SEEDS_CHECK = Duration.ofSeconds(1);

  /**
   * A node may return under a new IP address, as a pod does, and the JVM would go on dialling the
   * old one for 30 s. The last answer still serves while the name server gives none.
   */
  private static final Map<String, String> NAME_CACHE_S =
      Map.of(
          "networkaddress.cache.ttl", "1",
          "networkaddress.cache.negative.ttl", "1",
          "networkaddress.cache.stale.ttl", "600");

  private NodeMain() {}

  public static void main(String[] arguments) {
    boolean init = arguments.length == 2 && arguments[1].equals("--init");
    if (arguments.length != 1 && !init) {
      System.err.println(
          "Give the node's configuration file, and then --init to found its region.");
      System.exit(BAD_CONFIG);
    }
    System.exit(run(Path.of(arguments[0]), init));
  }

  /**
   * Returns an exit code if the node cannot run. Otherwise it never returns: SIGTERM or Ctrl-C
   * stops the node in good order and ends the process with code 0.
   *
   * @param init whether to {@linkplain TernNode#init found} the region's store
   */
  public static int run(Path configFile, boolean init) {
    System.getProperties().putIfAbsent("logback.configurationFile", "dev/tern/server/logback.xml");
    NAME_CACHE_S.forEach(Security::setProperty);
    // These three take about as long as each other, and a restart is an outage until they are done.
    var rocks = CompletableFuture.runAsync(NodeMain::loadRocksDb, Thread.ofPlatform()::start);
    var logs =
        CompletableFuture.runAsync(LoggerFactory::getILoggerFactory, Thread.ofPlatform()::start);
    try {
      var config = ConfigFile.read(configFile);
      CompletableFuture.allOf(rocks, logs).join();
      if (config.sight().logFormat() == SightConfig.LogFormat.JSON) {
        JsonLogs.start(config);
      }
      OutOfMemoryExit.install();
      GameMetrics.collect();
      Thread rehearsals = Rehearsals.prepare(config);
      TernNode node = TernNode.start(config, AppScanner.loadAllWoven(config));
      Watchdog.whenUnstoppable(node::condemn);
      OutOfMemoryExit.beforeEnding(node::blameLeak);
      Watchdog.whenSuspected(node::suspect);
      Watchdog.whenFreed(node::pardon);
      Watchdog.whenStuck(() -> haltStuck(node));
      Thread hook = new Thread(() -> stop(node), "tern-stop");
      Runtime.getRuntime().addShutdownHook(hook);
      OptimizingCompiler.yieldToCalls();
      Thread.ofPlatform().name("tern-seeds").daemon().start(() -> followSeeds(configFile, node));
      rehearsals.start();
      String reason = awaitRefusal(node, init);
      Runtime.getRuntime().removeShutdownHook(hook);
      node.close();
      System.err.println("The node cannot run: " + reason);
      return BAD_CONFIG;
    } catch (BadConfig e) {
      System.err.println("The node cannot start: " + e.getMessage());
      rocks.join();
      return BAD_CONFIG;
    }
  }

  /**
   * Only {@code store.seeds}, {@code store.directory}, {@code store.rejoins} and {@code
   * standby.http_ports} are read again while the node runs.
   */
  private static void followSeeds(Path configFile, TernNode node) {
    FileTime read = FileTime.fromMillis(0);
    while (true) {
      LockSupport.parkNanos(SEEDS_CHECK.toNanos());
      try {
        FileTime changed = Files.getLastModifiedTime(configFile);
        if (!changed.equals(read)) {
          node.reconfigure(ConfigFile.read(configFile));
          read = changed;
        }
      } catch (IOException | BadConfig e) {
        LoggerFactory.getLogger(NodeMain.class).debug("Cannot read {} again", configFile, e);
      }
    }
  }

  private static String awaitRefusal(TernNode node, boolean init) {
    try {
      if (init) {
        node.init(INIT_LIMIT);
      }
    } catch (BadConfig | IllegalStateException | InterruptedException e) {
      return String.valueOf(e.getMessage());
    }
    return node.refusal().join();
  }

  /**
   * Checks all that a start would check before it touches the data folder or a port: the file, the
   * actors' jars, and any certificates and keys. Returns what the node would be, in words.
   *
   * @throws BadConfig if the node could not start
   */
  public static String check(Path configFile) {
    NodeConfig config = ConfigFile.read(configFile);
    Catalog catalog = AppScanner.loadAllWoven(config);
    new NodeAuthentication(config, catalog).close();
    return "%s is valid: node %s of region %s in cluster %s, hosting %s."
        .formatted(
            configFile,
            config.name(),
            config.region(),
            config.cluster(),
            catalog.types().stream().map(ActorType::name).toList());
  }

  /** Left to itself, RocksDB leaves a copy of its library in the temp folder after each crash. */
  private static void loadRocksDb() {
    try {
      Path folder = Files.createTempDirectory("tern-rocksdb");
      NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
      try (var files = Files.list(folder)) {
        files.map(Path::toFile).forEach(File::delete);
      }
      folder.toFile().delete();
    } catch (IOException e) {
      System.err.println("Cannot unpack RocksDB (" + e + "); check java.io.tmpdir");
    }
  }

  private static void stop(TernNode node) {
    node.close();
    // The JVM would report the signal, and a service manager would take that for a failure.
    halt(0);
  }

  /** The disk may be what the run waits for, so the note gets only a moment. */
  private static void haltStuck(TernNode node) {
    try {
      Thread.ofPlatform().daemon().start(node::noteStuckRuns).join(NOTE_LIMIT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    halt(STUCK);
  }

  private static void halt(int exitCode) {
    if (LoggerFactory.getILoggerFactory() instanceof LoggerContext logs) {
      logs.stop();
    }
    Runtime.getRuntime().halt(exitCode);
  }
}
