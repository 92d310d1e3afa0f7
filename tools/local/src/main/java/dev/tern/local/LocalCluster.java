package dev.tern.local;

import dev.tern.core.port.Address;
import dev.tern.local.ClusterState.Seat;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster on this machine, one process a node, kept in a folder.
 *
 * <p>This object holds no state: any thread of any process may use the same folder at once, and the
 * nodes outlive whoever started them. Methods block until they are done, unless they say otherwise.
 */
public final class LocalCluster {
  private static final Duration STOP_LIMIT = Duration.ofSeconds(60);
  private static final Duration STANDBYS_LIMIT = Duration.ofSeconds(60);
  private static final Duration CATCH_UP_LIMIT = Duration.ofSeconds(20);

  /**
   * When all stop together there is nobody to hand over to, and nothing confirmed depends on it.
   */
  private static final Duration DOWN_LIMIT = Duration.ofSeconds(3);

  private final ClusterFolder folder;
  private final Launcher launcher;
  private final LocalLinks links;

  private LocalCluster(Path root) {
    folder = new ClusterFolder(root);
    launcher = new Launcher(folder);
    links = new LocalLinks(folder);
  }

  public static boolean exists(Path dir) {
    return new ClusterFolder(dir).holdsCluster();
  }

  /** Lays out a new cluster in the folder, and starts nothing. */
  public static LocalCluster create(Path dir, ClusterSpec spec) {
    if (exists(dir)) {
      throw new LocalClusterException(
          dir + " already holds a cluster. Open it, or choose another folder.");
    }
    var ledger = new ClusterState(spec.withApps(absolute(spec.apps())));
    ledger.found();
    if (Files.exists(new ClusterFolder(dir).lib())) {
      throw new LocalClusterException(
          dir + " has a 'lib' of its own, which a cluster would replace. Choose an empty folder.");
    }
    var cluster = new LocalCluster(FileTrees.create(dir));
    // Ports are fixed for life, so a cluster must not be born with some that are taken.
    ledger.seats.forEach(seat -> cluster.launcher.requireFreePorts(ledger, seat));
    cluster.launcher.requireFreeEmulatorPorts(ledger);
    cluster.folder.save(ledger);
    return cluster;
  }

  /** Picks up the cluster in the folder, running or not. */
  public static LocalCluster open(Path dir) {
    new ClusterFolder(dir).read();
    return new LocalCluster(FileTrees.create(dir));
  }

  /**
   * Starts whatever is not running, on the data that is there, and waits until the cluster serves.
   */
  public void up() {
    folder.change(
        ledger -> {
          List<Seat> idle =
              ledger.seats.stream()
                  .filter(
                      seat -> !seat.state().holdsProcess() && !ledger.lost.contains(seat.region))
                  .toList();
          if (idle.isEmpty() && ledger.emulator.alive()) {
            throw new LocalClusterException(
                "The cluster in %s is already up. 'tern status' shows it, 'tern upgrade' gives it a new build, and 'tern down' stops it."
                    .formatted(dir()));
          }
          launcher.kill(ledger, idle);
          idle.forEach(seat -> launcher.requireFreePorts(ledger, seat));
          if (ledger.processes().stream().noneMatch(OsProcess::alive)) {
            launcher.install(ledger);
            ledger.cuts.clear();
            ledger.degraded.clear();
            ledger.seats.forEach(seat -> launcher.clearFaults(ledger, seat));
          }
          ledger.up = true;
          if (!ledger.emulator.alive()) {
            launcher.startEmulator(ledger);
          }
          links.publish(ledger);
          idle.forEach(seat -> launcher.start(ledger, seat));
        });
    foundNewRegions(regions());
    awaitServing();
    awaitStandbys();
  }

  public void awaitStandbys() {
    awaitStandbys(expectedToRun().getFirst());
  }

  /** Large ones take longer than it waits, and the cluster serves meanwhile. */
  void awaitStandbys(String seenFrom) {
    if (regions().size() > 1 && !spec().settings().containsKey("store.postgres_url")) {
      Polling.until(STANDBYS_LIMIT, new NodeAdmin(node(seenFrom))::seesStandbysSettled);
    }
  }

  /**
   * Founds the stores of those of these regions that never had one. The first founds the cluster.
   */
  void foundNewRegions(List<String> regions) {
    ClusterState before = folder.read();
    for (String region : regions.stream().filter(before.unfounded::contains).sorted().toList()) {
      String founder = before.founding(region).founders().getFirst().name;
      new Readiness(this)
          .await(
              Stream.concat(Stream.of(founder), nodes(region).stream().map(LocalNode::name))
                  .toList(),
              node ->
                  !node.node().name().equals(founder)
                      || node.init().filter(NodeAdmin.Progress::done).isPresent());
      folder.change(ledger -> ledger.unfounded.remove(region));
    }
  }

  /** Stops every process and keeps the data. Does nothing to a cluster that is down. */
  public void down() {
    folder.change(
        ledger -> {
          ledger.up = false;
          List<OsProcess> running =
              ledger.seats.stream()
                  .filter(seat -> seat.intended == NodeState.RUNNING)
                  .map(seat -> seat.process)
                  .toList();
          running.forEach(OsProcess::terminate);
          Polling.until(DOWN_LIMIT, () -> running.stream().noneMatch(OsProcess::alive));
          killAll(ledger);
        });
  }

  /**
   * Kills every process and deletes the folder. Safe to repeat, and to call from a shutdown hook.
   */
  public synchronized void destroy() {
    if (folder.holdsCluster()) {
      folder.change(
          ledger -> {
            killAll(ledger);
            FileTrees.delete(dir());
          });
    }
  }

  private void killAll(ClusterState ledger) {
    ledger.up = false;
    OsProcess.kill(ledger.processes());
    ledger.seats.forEach(seat -> seat.intended = NodeState.STOPPED);
  }

  /** Changes the jars that are hosted from the next {@link #up} of a cluster that is down. */
  public void replaceApps(List<Path> apps) {
    folder.change(
        ledger -> {
          ledger.spec = ledger.spec.withApps(absolute(apps));
          ledger.countedDrops = Set.of();
          ledger.typesUnchanged = false;
        });
  }

  /** Sets {@code host.types_unchanged}, until the jars are replaced. */
  public void sayTypesUnchanged() {
    folder.change(ledger -> ledger.typesUnchanged = true);
  }

  private static List<Path> absolute(List<Path> paths) {
    return paths.stream().map(Path::toAbsolutePath).toList();
  }

  /** Starts a node on whatever its data folder now holds, and returns at once. */
  public void start(String node) {
    folder.change(
        ledger -> {
          Seat seat = ledger.seat(node);
          // A node that was sent SIGKILL a moment ago takes a little while to go.
          if (seat.state().holdsProcess() && !seat.process.awaitExit(DOWN_LIMIT)) {
            throw new LocalClusterException(
                "%s is already running, as process %d.".formatted(node, seat.process.pid()));
          }
          launcher.start(ledger, seat);
        });
  }

  /** Sends SIGTERM, and waits for the node to hand over and exit. */
  public void stop(String node) {
    OsProcess process =
        folder.changeAndGet(
            ledger -> {
              Seat seat = ledger.seat(node);
              if (seat.intended == NodeState.RUNNING) {
                seat.intended = NodeState.STOPPED;
                seat.process.terminate();
              } else {
                launcher.kill(ledger, List.of(seat));
              }
              return seat.process;
            });
    if (!process.awaitExit(STOP_LIMIT)) {
      OsProcess.kill(List.of(process));
      throw new LocalClusterException(
          "%s did not stop within %d s of SIGTERM, and was killed. See %s."
              .formatted(node, STOP_LIMIT.toSeconds(), node(node).log()));
    }
  }

  /** Waits until the node's process answers at all, which it does even without a quorum. */
  public void awaitListening(String node) {
    new Readiness(this).await(List.of(node), NodeAdmin::listens);
  }

  /**
   * Gives a node time to catch up, unless that may depend on a neighbour that is not running.
   *
   * @return whether it is ready
   */
  public boolean letCatchUp(String node) {
    awaitListening(node);
    String region = node(node).region();
    Polling.until(
        CATCH_UP_LIMIT,
        () ->
            hasCaughtUp(node)
                || nodes(region).stream().anyMatch(other -> other.state() != NodeState.RUNNING));
    return isReady(node);
  }

  /** Its replica of the directory counts too, unless that may be waiting for another region. */
  private boolean hasCaughtUp(String node) {
    boolean whole =
        folder.read().cuts.isEmpty()
            && nodes().stream().allMatch(other -> other.state() == NodeState.RUNNING);
    return whole ? new NodeAdmin(node(node)).strictlyReady() : isReady(node);
  }

  /** Waits until the node says that it has caught up and serves. */
  public void awaitReady(String node) {
    new Readiness(this).await(List.of(node), NodeAdmin::ready);
  }

  /** Waits until every node that should be running is ready. */
  public void awaitServing() {
    new Readiness(this).await(expectedToRun(), NodeAdmin::ready);
  }

  /** Waits until, besides, every replica votes, so that any one node may be restarted. */
  void awaitRestartable() {
    new Readiness(this).await(expectedToRun(), NodeAdmin::strictlyReady);
  }

  boolean isLeaving(String region) {
    return folder.read().leaving.contains(region);
  }

  private List<String> expectedToRun() {
    return nodes().stream()
        .filter(node -> node.state() == NodeState.RUNNING || node.state() == NodeState.CRASHED)
        .map(LocalNode::name)
        .toList();
  }

  public boolean isReady(String node) {
    return new NodeAdmin(node(node)).ready();
  }

  /** Has a node drop its idle actors from memory. One that is slow to answer still does so. */
  public void evictIdle(String node) {
    var _ = new NodeAdmin(node(node)).evictIdle();
  }

  public Path dir() {
    return folder.root();
  }

  public ClusterSpec spec() {
    return folder.read().spec;
  }

  /** Null unless the cluster is secured. */
  public @Nullable Credentials credentials() {
    return folder.credentials(folder.read());
  }

  /** The regions that have nodes, oldest first. */
  public List<String> regions() {
    return folder.read().regions();
  }

  public List<LocalNode> nodes() {
    List<LocalNode> nodes = describeNodes();
    // Such a node may have been killed on purpose since the ledger was read.
    return nodes.stream().anyMatch(it -> it.state() == NodeState.CRASHED) ? describeNodes() : nodes;
  }

  private List<LocalNode> describeNodes() {
    return folder.describeAll(folder.read()).toList();
  }

  public List<LocalNode> nodes(String region) {
    ClusterState ledger = folder.read();
    ledger.requireRegion(region);
    return folder.describeAll(ledger).filter(node -> node.region().equals(region)).toList();
  }

  public LocalNode node(String name) {
    ClusterState ledger = folder.read();
    return folder
        .describeAll(ledger)
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseGet(() -> folder.describe(ledger, ledger.seat(name)));
  }

  /** The nodes that should be running, and are not. */
  public List<LocalNode> crashed() {
    return nodes().stream().filter(node -> node.state() == NodeState.CRASHED).toList();
  }

  /** The configuration file that a node was last started with. */
  public Path configFile(String node) {
    return folder.config(folder.read().seat(node));
  }

  /** Where a client in this region enters the cluster. */
  public List<Address> seeds(String region) {
    return nodes(region).stream().map(LocalNode::address).toList();
  }

  public long emulatorPid() {
    return folder.read().emulator.pid();
  }

  /** What each direction of each link has carried since the cluster came up. */
  public Map<Route, Long> wanBytes() {
    return links.bytes();
  }

  public NodeFaults faults() {
    return new NodeFaults(folder, launcher);
  }

  public LocalLinks links() {
    return links;
  }

  public LocalPromotions promotions() {
    return new LocalPromotions(this, folder);
  }

  public Rollout rollout() {
    return new Rollout(this, folder, launcher);
  }

  public ClusterResizer growth() {
    return new ClusterResizer(this, folder, launcher);
  }
}
