package dev.tern.testkit.cluster;

import dev.tern.core.access.AccessRule;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.cluster.MembershipSettings;
import dev.tern.core.directory.Topology;
import dev.tern.core.host.Host;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.HostThresholds;
import dev.tern.testkit.world.SimDirectory;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimNetwork;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Every region of a simulated world, and what they share. */
public final class SimCluster {
  private static final int PORT = 7000;

  final World world;
  final SimLinks links;
  final SimNetwork internet;
  final SimDirectory directory;
  final Wiring wiring;

  /** Of every host that has ever run. */
  final List<HostStats> stats = new ArrayList<>();

  private final List<SimRegion> regions = new ArrayList<>();

  Catalog catalog;
  boolean checksBuilds = true;
  long digest;
  List<AccessRule> rules = List.of();
  VerifiedToken pass = VerifiedToken.OPEN;
  int formerRegions;
  boolean foundsWithStandbys;
  int silenceMs = MembershipSettings.USUAL_SILENCE_MS;
  private @Nullable SimStandbys standbys;
  HostThresholds thresholds = HostThresholds.DEFAULTS;

  public SimCluster(World world, Catalog catalog, Wiring wiring) {
    this.world = world;
    this.links = new SimLinks(world);
    this.internet = new SimNetwork(world, links);
    this.directory = new SimDirectory(world, links);
    this.catalog = catalog;
    this.wiring = wiring;
  }

  public World world() {
    return world;
  }

  public SimLinks links() {
    return links;
  }

  public SimDirectory directory() {
    return directory;
  }

  public SimNetwork internet() {
    return internet;
  }

  public Catalog catalog() {
    return catalog;
  }

  /** Gives these actor types to every node that starts from now on. */
  public void deploy(Catalog build) {
    deploy(build, 0);
  }

  /** The same, with a digest of its code that tells it from other builds of its schema. */
  public void deploy(Catalog build, long codeDigest) {
    catalog = build;
    digest = codeDigest;
    checksBuilds = true;
  }

  /**
   * The same, but each node takes it for the build that it last served with, and so is admitted
   * whatever it lacks. That is how a node which an upgrade has left behind meets newer data.
   */
  public void deployUnchecked(Catalog build) {
    catalog = build;
    checksBuilds = false;
  }

  /**
   * Gives these rules to every node that starts from now on.
   *
   * @param usual the pass of the clients that are given none
   */
  public void secure(List<AccessRule> allowing, VerifiedToken usual) {
    rules = allowing;
    pass = usual;
  }

  /** Founds the cluster as one into which another, with so many regions, will be restored. */
  public void succeed(int regions) {
    formerRegions = regions;
  }

  /** Gives new ids to the regions that await a backup, as they had at once up to disk format 7. */
  public void joinWaitingRegions() {
    Topology joined = directory.topology().withWaitingJoined();
    directory.install(joined.with(joined.ancestry()));
  }

  /** Sets {@code host.silence_ms} for the nodes that start from now on. */
  public void replaceNodesAfterMs(int ms) {
    silenceMs = ms;
  }

  /**
   * From now on, has the stores obey what the topology says of standbys.
   *
   * @param wanted whether the cluster is founded with them turned on
   */
  public SimStandbys allowStandbys(boolean wanted) {
    foundsWithStandbys = wanted;
    if (standbys == null) {
      standbys = new SimStandbys(this);
      regions().forEach(standbys::watch);
    }
    return standbys;
  }

  /** Gives these thresholds to every node that starts from now on. */
  public void useThresholds(HostThresholds sizes) {
    thresholds = sizes;
  }

  /** Starts a region's nodes, which then ask to join. */
  public SimRegion start(RegionShape shape) {
    return start(shape, PORT);
  }

  /** The same on another port, so that its addresses differ from those of a namesake. */
  public SimRegion start(RegionShape shape, int port) {
    return start(new SimRegion(this, shape, port));
  }

  SimRegion start(SimRegion region) {
    if (world.storesGrow()) {
      allowStandbys(foundsWithStandbys);
    }
    regions.add(region);
    if (standbys != null) {
      standbys.watch(region);
    }
    region.nodes().forEach(SimNode::start);
    return region;
  }

  /** The regions that have not been destroyed. */
  public List<SimRegion> regions() {
    return regions.stream().filter(region -> !region.destroyed()).toList();
  }

  /** The same, with those that have been. */
  public List<SimRegion> everyRegion() {
    return List.copyOf(regions);
  }

  public List<SimNode> nodes() {
    return regions().stream().flatMap(region -> region.nodes().stream()).toList();
  }

  /** Runs until every node is ready, and returns whether they were in time. */
  public boolean awaitReady(long limitMs) {
    for (long waitedMs = 0; !nodes().stream().allMatch(SimNode::ready); waitedMs += 100) {
      if (waitedMs >= limitMs) {
        return false;
      }
      world.runForMs(100);
    }
    return true;
  }

  /** For how long no actor has anything to do. It is 0 while a node is down or a call is open. */
  public long idleForMs() {
    boolean calling =
        regions().stream()
            .flatMap(it -> it.clients().stream())
            .anyMatch(it -> it.caller().outstanding() + it.caller().tentative() > 0);
    return calling || !nodes().stream().allMatch(SimNode::ready)
        ? 0
        : nodes().stream()
            .flatMap(it -> it.hosts().stream())
            .mapToLong(Host::idleForMs)
            .min()
            .orElse(0);
  }

  /** Namesakes share the count, since the clients of one may outlive it. */
  int nextClientNumber(String region) {
    return 1
        + regions.stream()
            .filter(it -> it.name().equals(region))
            .mapToInt(it -> it.clients().size())
            .sum();
  }

  /** How often an event has happened, on all hosts, dead ones included. */
  public long count(HostStats.Event event) {
    return stats.stream().mapToLong(it -> it.count(event)).sum();
  }

  /** How many updates await their verdicts. A host that has died still counts its own. */
  public long backlog() {
    return stats.stream().mapToLong(HostStats::backlog).sum();
  }
}
