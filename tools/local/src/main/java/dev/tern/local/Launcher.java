package dev.tern.local;

import dev.tern.api.spi.ActorType;
import dev.tern.local.ClusterState.Seat;
import dev.tern.local.shim.Shim;
import dev.tern.local.shim.ShimLibrary;
import dev.tern.local.wan.LinkEmulator;
import dev.tern.server.config.AotCache;
import dev.tern.server.config.JvmOptions;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Starts and ends a cluster's processes. Its callers hold the folder's lock. */
final class Launcher {
  /** The JVM refuses to start with two collectors named. */
  private static final Pattern COLLECTOR = Pattern.compile("-XX:\\+Use\\w+GC");

  private static final List<String> EMULATOR_OPTIONS =
      List.of(
          "--sun-misc-unsafe-memory-access=allow",
          "--enable-native-access=ALL-UNNAMED",
          "-Dio.netty.leakDetection.level=disabled",
          "-XX:+UseSerialGC",
          "-XX:+PerfDisableSharedMem",
          "-Xmx256m",
          "-XX:MaxDirectMemorySize=4g");
  private static final Duration EMULATOR_START_LIMIT = Duration.ofSeconds(60);

  /** Three such nodes weigh as much as the terminal from which they are called. */
  private static final int CROWDED_NICENESS = 5;

  private final ClusterFolder folder;

  Launcher(ClusterFolder folder) {
    this.folder = folder;
  }

  /** Copies the code that the processes will run, so that a rebuild cannot change it under them. */
  void install(ClusterState ledger) {
    requireAll(ledger.spec.apps());
    Path lib = FileTrees.renew(folder.lib());
    Stream<Path> own =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .filter(entry -> !entry.isEmpty())
            .map(Path::of)
            .filter(Files::exists)
            .filter(entry -> ledger.spec.apps().isEmpty() || !holdsActors(entry));
    var copies = new ArrayList<String>();
    List<String> cached = cachedCode(ledger.spec);
    Stream<Path> toCopy = cached.isEmpty() ? own : own.filter(Launcher::holdsActors);
    for (Path entry : Stream.concat(ledger.spec.apps().stream(), toCopy).toList()) {
      Path copy = lib.resolve(copies.size() + "-" + entry.getFileName());
      FileTrees.copy(entry, copy);
      copies.add(copy.toString());
    }
    copies.addAll(ledger.spec.apps().size(), cached);
    ledger.classPath = copies;
    ledger.appEntries = ledger.spec.apps().size();
    if (ledger.spec.faultShim()) {
      compileShim();
    }
  }

  /** An AOT cache fits only the very jars that it was made from, so those are used in place. */
  private static List<String> cachedCode(ClusterSpec spec) {
    return AotCache.ofInstallation()
        .filter(cache -> namesCache(spec) || (!spec.attached() && cache.exists()))
        .map(AotCache::classPath)
        .orElse(List.of());
  }

  private static boolean namesCache(ClusterSpec spec) {
    return spec.jvmOptions().stream().anyMatch(it -> it.startsWith("-XX:AOT"));
  }

  /** Copies other apps beside the code that runs, for the processes that start from now on. */
  void replaceApps(ClusterState ledger, List<Path> apps) {
    requireAll(apps);
    var copies = new ArrayList<String>();
    for (Path app : apps) {
      Path copy = folder.lib().resolve(UUID.randomUUID() + "-" + app.getFileName());
      FileTrees.copy(app, copy);
      copies.add(copy.toString());
    }
    ledger.ternsCode().stream().filter(entry -> !holdsActors(Path.of(entry))).forEach(copies::add);
    ledger.classPath = copies;
    ledger.appEntries = apps.size();
    ledger.spec = ledger.spec.withApps(apps);
  }

  private static void requireAll(List<Path> apps) {
    for (Path app : apps) {
      if (!Files.exists(app)) {
        throw new LocalClusterException(
            "There is no " + app + ". Build it, or name another jar with --app.");
      }
    }
  }

  private static boolean holdsActors(Path entry) {
    try (var loader = new URLClassLoader(new URL[] {entry.toUri().toURL()}, null)) {
      return loader.findResource("META-INF/services/" + ActorType.class.getName()) != null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void compileShim() {
    try {
      ShimLibrary.compile(shimFolder());
    } catch (IOException e) {
      throw new LocalClusterException(
          "Cannot build the fault shim, which needs Linux and gcc: " + e.getMessage(), e);
    } catch (InterruptedException e) {
      throw Polling.interrupted(e);
    }
  }

  void startEmulator(ClusterState ledger) {
    Ports ports = ledger.ports();
    requireFreeEmulatorPorts(ledger);
    // The jars of a release's AOT cache are a node's, and lack this module.
    List<String> code = new ArrayList<>(ledger.ternsCode());
    code.add(ClusterSpec.appOf(LinkEmulator.class).toString());
    List<String> command = java(code, EMULATOR_OPTIONS);
    command.add(LinkEmulator.class.getName());
    command.add(Integer.toString(ports.emulatorProxy()));
    command.add(Integer.toString(ports.emulatorControl()));
    command.add(ledger.spec.faultShim() ? Shim.EMULATOR_SOURCE : Ports.HOST);
    OsProcess emulator =
        OsProcess.start(command, Map.of(), folder.emulatorLog(), ledger.spec.attached());
    ledger.emulator = emulator;
    folder.save(ledger);
    Polling.until(
        EMULATOR_START_LIMIT, () -> LocalLinks.control(ledger).answers() || !emulator.alive());
  }

  void requireFreeEmulatorPorts(ClusterState ledger) {
    Ports.requireFree(ledger.ports().emulatorProxy(), "the link emulator");
    Ports.requireFree(ledger.ports().emulatorControl(), "the link emulator");
  }

  void requireFreePorts(ClusterState ledger, Seat seat) {
    Ports.requireFree(ledger.ports().httpOf(seat.ordinal), seat.name);
    Ports.requireFree(ledger.ports().ternOf(seat.ordinal), seat.name);
  }

  /** Starts the node on whatever its data folder holds, and does not wait for it. */
  void start(ClusterState ledger, Seat seat) {
    ledger.requireUp();
    kill(ledger, List.of(seat));
    requireFreePorts(ledger, seat);
    FileTrees.create(folder.data(seat));
    NodeConfigFile.write(folder, ledger, seat);

    // RocksDB unpacks its library at each start, and a killed node leaves it behind.
    Path scratch = FileTrees.renew(folder.home(seat).resolve("tmp"));
    var options = new ArrayList<>(JvmOptions.recommended());
    if (ledger.spec.jvmOptions().stream().anyMatch(COLLECTOR.asMatchPredicate())) {
      options.removeIf(COLLECTOR.asMatchPredicate());
    }
    options.add("-Xmx" + ledger.spec.region(seat.region).heapMib() + "m");
    // Each JVM would otherwise size its collector and compilers as if the machine were its alone.
    options.add("-XX:ActiveProcessorCount=" + (ledger.spec.region(seat.region).loops() + 2));
    // With less than a core each, nodes would spend their first minutes starved by their compilers.
    if (ledger.seats.size() > Runtime.getRuntime().availableProcessors()) {
      options.add("-XX:TieredStopAtLevel=1");
    }
    options.add("-Djava.io.tmpdir=" + scratch);
    AotCache.ofInstallation()
        .filter(
            cache ->
                !namesCache(ledger.spec)
                    && cache.exists()
                    && ledger.classPath.containsAll(cache.classPath()))
        .ifPresent(cache -> options.add(cache.option()));
    options.addAll(ledger.spec.jvmOptions());
    List<String> command = java(ledger.ternsCode(), options);
    command.addAll(List.of(JvmOptions.MAIN_CLASS, folder.config(seat).toString()));

    seat.process =
        OsProcess.start(
            command, shimEnvironment(ledger, seat), folder.log(seat), ledger.spec.attached());
    seat.intended = NodeState.RUNNING;
    folder.save(ledger);
    // A node that has just started can keep two cores busy.
    if (!ledger.spec.attached()
        && 2 * ledger.seats.size() > Runtime.getRuntime().availableProcessors()) {
      seat.process.yieldToTerminal(CROWDED_NICENESS);
    }
  }

  private Map<String, String> shimEnvironment(ClusterState ledger, Seat seat) {
    if (!ledger.spec.faultShim()) {
      return Map.of();
    }
    return shim(seat)
        .beginRun(ShimLibrary.in(shimFolder()), seat.ordinal, ledger.ports().ternOf(seat.ordinal));
  }

  /** Gives the node a machine with no fault but the spec's usual delay of syncs. */
  void clearFaults(ClusterState ledger, Seat seat) {
    if (ledger.spec.faultShim()) {
      FileTrees.create(folder.home(seat));
      SyncDelay delay = ledger.spec.syncDelay();
      Shim shim = shim(seat);
      shim.delaySyncs(delay.p50Ms(), delay.p99Ms(), delay.maxMs());
      shim.offsetClock(0);
      shim.fillDisk(false);
      shim.isolate(false);
    }
  }

  /** The intent is saved first, because readers take no lock and must not see this as a crash. */
  void kill(ClusterState ledger, List<Seat> seats) {
    seats.forEach(seat -> seat.intended = NodeState.STOPPED);
    folder.save(ledger);
    OsProcess.kill(seats.stream().map(seat -> seat.process).toList());
  }

  Shim shim(Seat seat) {
    return new Shim(folder.home(seat), FileTrees.create(folder.data(seat)));
  }

  private Path shimFolder() {
    return folder.lib().resolve("shim");
  }

  private static List<String> java(List<String> classPath, List<String> options) {
    var command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.net.preferIPv4Stack=true"));
    command.addAll(options);
    command.addAll(List.of("-cp", String.join(File.pathSeparator, classPath)));
    return command;
  }
}
